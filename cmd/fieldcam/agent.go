package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"example.com/fieldcam/internal/agent"
	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/wire"
)

// minSpoolLimit catches a limit that was typed without its unit.
const minSpoolLimit = 1_000_000

func init() { rootCommand.AddCommand(newAgentCommand()) }

func newAgentCommand() *cobra.Command {
	var config agent.Config
	var keyFile string
	var uploadOnly bool
	command := &cobra.Command{
		Use:   "agent",
		Short: "Stream a camera over its modems, and keep each frame until two nodes have it",
		Example: `  fieldcam agent --key-file camera.key --source rtsp://192.168.1.64/stream --interface wwan0 --interface wwan1
  fieldcam agent --key-file camera.key --source clip.mp4`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !uploadOnly {
				if config.Source = cmp.Or(config.Source, os.Getenv("FIELDCAM_SOURCE")); config.Source == "" {
					return errors.New("give the video's location with --source or FIELDCAM_SOURCE, or use --upload-only")
				}
			}
			if _, err := wire.ParseStreamKey(keyFile); err == nil { // The error of ReadFile would log the key.
				return errors.New("--key-file is a stream key, not a path; save the key in a file and name that file")
			}
			key, err := os.ReadFile(keyFile)
			if err != nil {
				return fmt.Errorf("read the stream key: %w", err)
			}
			config.Key, config.Stdin = string(key), command.InOrStdin()
			config.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			if err := agent.ReduceMemory(); err != nil {
				config.Logger.Warn("cannot release unused pages of the executable", "error", err)
			}
			return agent.Run(command.Context(), config)
		},
	}
	flags := command.Flags()
	flags.StringVar(&keyFile, "key-file", "", "`file` that holds the camera's stream key")
	flags.StringVar(&config.Source, "source", "", "rtsp://, srt:// or udp:// `URL`, an MP4 or MPEG-TS file, or - for MPEG-TS on standard input (default $FIELDCAM_SOURCE)")
	flags.BoolVar(&config.Loop, "loop", false, "repeat a file for ever")
	flags.BoolVar(&uploadOnly, "upload-only", false, "capture nothing; upload the spool's backlog and exit")
	flags.StringSliceVar(&config.Interfaces, "interface", nil, "`name` of a modem's network interface; repeat it for each modem (default: the routing table's choice)")
	flags.StringVar(&config.GPSDAddress, "gpsd", "", "`address` of gpsd, such as localhost:2947, from which to record the position")
	flags.IntVar(&config.MinBitrateKbps, "min-bitrate-kbps", 300, "lowest bitrate target for the encoder")
	flags.IntVar(&config.MaxBitrateKbps, "max-bitrate-kbps", 1500, "highest bitrate target for the encoder")
	flags.Func("spool-limit", "largest `size` of the spool, such as 32GB (default: 90% of the free space)", func(text string) error {
		limit, err := humanize.ParseBytes(text)
		if err != nil || limit < minSpoolLimit {
			return errors.New("expected a size of at least 1MB, such as 32GB")
		}
		config.SpoolLimit = int64(min(limit, math.MaxInt64))
		return nil
	})
	command.PersistentFlags().StringVar(&config.SpoolDirectory, "spool-dir", findDefaultSpoolDirectory(), "`directory` that keeps unacknowledged frames")
	command.PersistentFlags().StringVar(&config.ControlSocket, "control-socket", "", "`path` of the local interface's Unix socket (default agent.sock in the spool directory)")
	cobra.CheckErr(command.MarkFlagRequired("key-file"))
	command.MarkFlagsMutuallyExclusive("source", "upload-only")
	command.AddCommand(newAgentStatusCommand(&config))
	return command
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

func newAgentStatusCommand(config *agent.Config) *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the connection, the modems and the backlog of the agent on this device",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			status, err := control.FetchStatus(command.Context(), config.ControlSocketPath())
			if err != nil {
				return err
			}
			return invocation{Command: command}.printResult(status, func(table textTable) { addAgentStatusRows(table, status) })
		},
	}
	command.Flags().BoolVar(&clientFlags.json, "json", false, "print JSON instead of a table")
	return command
}

func addAgentStatusRows(table textTable, status control.Status) {
	table.addRow("Camera", status.Camera)
	table.addRow("State", joinConditions(
		[]string{"connected", "offline", status.Refusal, "provisional", "no video", "spool full", status.SpoolError},
		status.Connected, !status.Connected, status.Refusal != "", status.Provisional, !status.ReceivingVideo, status.SpoolFull, status.SpoolError != ""))
	table.addRow("Bitrate target", fmt.Sprintf("%d kbit/s", status.BitrateTargetKbps))
	table.addRow("Backlog", fmt.Sprintf("%s in %d frames; %d withheld, %d lost", formatByteCount(int64(status.BacklogBytes)), status.BacklogFrames, status.WithheldFrames, status.LostFrames))
	table.addRow("Spool", formatByteCount(status.SpoolBytes)+" of "+formatByteCount(status.SpoolLimitBytes))
	table.addRow()
	table.addRow("MODEM", "STATE", "RATE KBIT/S", "ESTIMATE KBIT/S", "RTT MS", "LOSS")
	for _, modem := range status.Modems {
		table.addRow(modem.Name, modem.State, modem.RateKbps, modem.EstimateKbps, modem.RTTMs, fmt.Sprintf("%.1f%%", 100*modem.Loss))
	}
}
