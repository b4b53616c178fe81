//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/fieldcam/internal/agent"
	"example.com/fieldcam/internal/config"
)

func init() { rootCommand.AddCommand(newAgentCommand()) }

type agentFlags struct {
	agent.Config
	vehicleFile, releaseKeyFile     string
	camera                          config.Camera
	interfaces, unmeteredInterfaces []string
	monthlyBudgets                  map[string]string
}

func newAgentCommand() *cobra.Command {
	var values agentFlags
	command := &cobra.Command{
		Use:   "agent",
		Short: "Stream a vehicle's cameras over its modems, and keep each frame until two nodes have it",
		Example: `  fieldcam agent --key-file camera.key --source rtsp://192.168.1.64/stream --interface wwan0 --interface wwan1
  fieldcam agent --key-file camera.key --source clip.mp4
  fieldcam agent --config vehicle.yaml`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			reloadSignals := make(chan os.Signal, 1)
			signal.Notify(reloadSignals, syscall.SIGHUP)
			values.ReloadSignals, values.LoadVehicle = reloadSignals, values.loadVehicle
			values.Stdin, values.Version = command.InOrStdin(), version
			values.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			if err := agent.ReduceMemory(); err != nil {
				values.Logger.Warn("cannot release unused pages of the executable", "error", err)
			}
			return values.runNewestRelease(command.Context())
		},
	}
	flags := command.Flags()
	flags.StringVar(&values.vehicleFile, "config", "", "vehicle `file` that lists several cameras and their modems, instead of flags")
	values.buildVehicleFlags().VisitAll(func(flag *pflag.Flag) {
		flags.AddFlag(flag)
		command.MarkFlagsMutuallyExclusive("config", flag.Name)
	})
	flags.BoolVar(&values.UploadOnly, "upload-only", false, "capture nothing; upload the spool's backlog and exit")
	addSpoolDirectoryFlag(command, &values.SpoolDirectory)
	command.MarkFlagsOneRequired("key-file", "config")
	command.MarkFlagsMutuallyExclusive("source", "upload-only")
	command.AddCommand(newAgentLocalCommands()...)
	addUpgradeFlags(command, &values)
	return command
}

// buildVehicleFlags returns the flags that a vehicle file replaces.
func (f *agentFlags) buildVehicleFlags() *pflag.FlagSet {
	flags, camera := &pflag.FlagSet{}, &f.camera
	flags.StringVar(&camera.KeyFile, "key-file", "", "`file` that holds the camera's stream key")
	flags.StringVar(&camera.Source, "source", "",
		"rtsp, rtmp, srt or udp `URL`, an MP4, MPEG-TS or Annex B file, or - for MPEG-TS or Annex B on standard input (default $FIELDCAM_SOURCE)")
	flags.StringVar(&camera.LowSource, "low-source", "",
		"`location` of the camera's second stream, for weak links (default $FIELDCAM_LOW_SOURCE)")
	flags.TextVar(&camera.SourceDelay, "source-delay", camera.SourceDelay,
		"longest `duration` from the capture of a picture to its arrival from either source")
	flags.BoolVar(&camera.NoAudio, "no-audio", false, "do not record or send the source's sound")
	flags.BoolVar(&camera.Loop, "loop", false, "repeat a file for ever")
	flags.IntVar(&camera.MinBitrateKbps, "min-bitrate-kbps", config.DefaultMinBitrateKbps, "lowest bitrate target for the encoder")
	flags.IntVar(&camera.MaxBitrateKbps, "max-bitrate-kbps", config.DefaultMaxBitrateKbps, "highest bitrate target for the encoder")
	flags.StringVar(&camera.ControlSocket, "control-socket", "",
		"`path` of a Unix socket for the local interface, besides agent.sock in the spool directory")
	flags.StringSliceVar(&f.interfaces, "interface", nil,
		"`name` of a modem's network interface; repeat it for each modem (default: the routing table's choice)")
	flags.StringSliceVar(&f.unmeteredInterfaces, "unmetered", nil, "`name` of an --interface whose data is free, such as station Wi-Fi")
	flags.StringToStringVar(&f.monthlyBudgets, "monthly-budget", nil,
		"`name=size` of an --interface and its data allowance, such as wwan0=20GB (default: the upload policy's)")
	flags.StringVar(&f.GPSDAddress, "gpsd", "", "`address` of gpsd, such as localhost:2947, from which to record the position")
	flags.Func("spool-limit", "largest `size` of the spool, such as 32GB (default: most of the free space)", func(text string) error {
		return f.SpoolLimit.UnmarshalText([]byte(text))
	})
	flags.StringSliceVar(&f.Locked, "locked", nil, "`names` of settings that the cluster cannot change, such as source,no_audio, or all")
	f.DSCP = config.DefaultDSCP
	flags.Func("dscp", "DSCP `number` by which a router can prefer the agent's packets; 0 for none (default 34, AF41)", func(text string) error {
		return f.DSCP.UnmarshalText([]byte(text))
	})
	return flags
}

// loadVehicle reads the vehicle file, or builds a vehicle with one camera from the flags.
func (f *agentFlags) loadVehicle() (config.Vehicle, error) {
	if f.vehicleFile != "" {
		return config.LoadVehicle(f.vehicleFile)
	}
	vehicle := config.Vehicle{Cameras: []config.Camera{f.camera}, GPSDAddress: f.GPSDAddress, SpoolLimit: f.SpoolLimit, DSCP: f.DSCP, Locked: f.Locked}
	if err := config.CheckVehicleLocks(f.Locked); err != nil {
		return vehicle, fmt.Errorf("--locked: %w", err)
	}
	camera := &vehicle.Cameras[0]
	camera.Source = cmp.Or(camera.Source, os.Getenv("FIELDCAM_SOURCE"))
	camera.LowSource = cmp.Or(camera.LowSource, os.Getenv("FIELDCAM_LOW_SOURCE"))
	if camera.Source == "" && !f.UploadOnly {
		return vehicle, errors.New("give the video's location with --source or FIELDCAM_SOURCE, or use --upload-only")
	}
	for _, name := range f.unmeteredInterfaces {
		if !slices.Contains(f.interfaces, name) {
			return vehicle, fmt.Errorf("--unmetered %q is not among the --interface values %q", name, f.interfaces)
		}
	}
	for _, name := range f.interfaces {
		vehicle.Modems = append(vehicle.Modems, config.Modem{Interface: name, IsUnmetered: slices.Contains(f.unmeteredInterfaces, name)})
	}
	for name, size := range f.monthlyBudgets {
		index := slices.Index(f.interfaces, name)
		if index < 0 || vehicle.Modems[index].IsUnmetered {
			return vehicle, fmt.Errorf("--monthly-budget names %q, which is not a metered one of the --interface values %q", name, f.interfaces)
		}
		if err := vehicle.Modems[index].MonthlyBudget.UnmarshalText([]byte(size)); err != nil {
			return vehicle, fmt.Errorf("--monthly-budget %s=%s: %w", name, size, err)
		}
	}
	if err := camera.ReadKeyFile("."); err != nil {
		return vehicle, fmt.Errorf("--key-file: %w", err)
	}
	return vehicle, nil
}

func addSpoolDirectoryFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "spool-dir", findDefaultSpoolDirectory(), "`directory` that keeps unacknowledged frames")
}

// findDefaultSpoolDirectory follows systemd's StateDirectory, and the XDG specification for users.
func findDefaultSpoolDirectory() string {
	const name = "fieldcam-agent"
	parent := "/var/lib"
	if home, err := os.UserHomeDir(); err == nil && os.Geteuid() != 0 {
		parent = cmp.Or(os.Getenv("XDG_STATE_HOME"), filepath.Join(home, ".local", "state"))
	}
	return cmp.Or(os.Getenv("STATE_DIRECTORY"), filepath.Join(parent, name))
}
