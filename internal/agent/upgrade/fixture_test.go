package upgrade

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"aead.dev/minisign"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/release"
	"example.com/fieldcam/internal/wait"
)

// The test binary is also the agent of a device. A release is a script that runs it with a version and a defect.
const (
	deviceVariable  = "UPGRADE_TEST_DEVICE"
	versionVariable = "UPGRADE_TEST_VERSION"
	defectVariable  = "UPGRADE_TEST_DEFECT"

	packageVersion = "1.0.0"
	pollInterval   = 50 * time.Millisecond
	waitTimeout    = 3 * time.Minute
)

func TestMain(m *testing.M) {
	if directory := os.Getenv(deviceVariable); directory != "" {
		os.Exit(fakeAgent{directory, release.Version(os.Getenv(versionVariable)), os.Getenv(defectVariable)}.runProcess())
	}
	os.Exit(m.Run())
}

// conditions is what a test sets for the agent, in conditions.json.
type conditions struct {
	Offer                                                    []byte
	IsOffline, IsWatched, IsMetered, IsCameraOff, HasBadFile bool
	// AvailableBytes, unless 0, is the offset at which a download waits.
	AvailableBytes int64
}

// fakeAgent appends what it does to events.log.
type fakeAgent struct {
	directory string
	version   release.Version
	defect    string
}

func (a fakeAgent) runProcess() int {
	if len(os.Args) == 3 && os.Args[2] == DescribeCommand {
		description := Description{Version: a.version, SpoolFormat: 3}
		if a.defect == "newer-spool" {
			description.SpoolFormat++
		}
		_ = json.NewEncoder(os.Stdout).Encode(description) // The reader checks it.
		return 0
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	reloadSignals := make(chan os.Signal, 1)
	signal.Notify(reloadSignals, syscall.SIGHUP)
	err := Run(ctx, Config{
		SpoolDirectory: a.directory, KeyFile: filepath.Join(a.directory, "release.pub"), Version: a.version, NewestReadableSpoolFormat: 3,
		Arguments: os.Args[1:], ReloadSignals: reloadSignals, Logger: slog.Default(),
		ReleaseMemory: func() {}, ReadCrashSummary: func() string { return "panic: a defect" },
	}, func(upgrader *Upgrader) error { return a.runAgent(ctx, upgrader, reloadSignals) })
	if exit, ok := errors.AsType[ExitError](err); ok {
		return exit.Code
	} else if err != nil {
		return 1
	}
	return 0
}

func (a fakeAgent) runAgent(ctx context.Context, upgrader *Upgrader, reloadSignals <-chan os.Signal) error {
	a.logEvent("start %s pid %d", a.version, os.Getpid())
	if a.defect == "exit" {
		return errors.New("unknown setting")
	}
	result := make(chan error)
	go func() { result <- upgrader.Run(ctx, a) }()
	for {
		if _, err := os.Stat(filepath.Join(a.directory, "crash-"+string(a.version))); err == nil {
			panic("a defect")
		}
		upgrader.SetOffer(release.ParseOffer(a.readConditions().Offer))
		select {
		case <-time.After(pollInterval):
		case <-reloadSignals:
			a.logEvent("reload %s", a.version)
		case err := <-result:
			if a.logEvent("stop %s", a.version); ctx.Err() != nil {
				return nil
			}
			return err
		}
	}
}

func (a fakeAgent) logEvent(format string, arguments ...any) {
	if file, err := os.OpenFile(filepath.Join(a.directory, "events.log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600); err == nil {
		fmt.Fprintf(file, format+"\n", arguments...)
		file.Close()
	}
}

func (a fakeAgent) readConditions() (current conditions) {
	data, _ := os.ReadFile(filepath.Join(a.directory, "conditions.json")) // The file is replaced atomically.
	_ = json.Unmarshal(data, &current)
	return current
}

func (a fakeAgent) ReadHealth(ctx context.Context) (Health, error) {
	current := a.readConditions()
	health := Health{Levels: Levels{1: LevelStreaming, 2: LevelConnected}, NotRecording: []media.CameraID{2},
		IsInUse: current.IsWatched, HasUnmeteredLink: !current.IsMetered}
	switch {
	case a.defect == "hang":
		_ = syscall.Kill(os.Getpid(), syscall.SIGSTOP) // Only SIGKILL ends it then.
	case current.IsOffline:
		health.Levels = Levels{1: LevelOffline, 2: LevelOffline}
	case a.defect == "no-video" || current.IsCameraOff:
		health.Levels[1], health.NotRecording = LevelConnected, []media.CameraID{1, 2}
	case a.defect == "no-acks":
		health.Levels[1] = LevelConnected
	}
	return health, ctx.Err()
}

func (a fakeAgent) CheckRestartable(context.Context) error { return nil }

func (a fakeAgent) CheckConfiguration(context.Context) error {
	if a.readConditions().HasBadFile {
		return errors.New("the file is bad")
	}
	return nil
}

func (a fakeAgent) Download(ctx context.Context, version release.Version, offset int64, allowsMetered bool, output io.Writer) error {
	a.logEvent("download from %d", offset)
	data, err := os.ReadFile(filepath.Join(a.directory, release.FormatFileName(version, release.LocalPlatform)))
	for err == nil && offset < int64(len(data)) {
		current, end := a.readConditions(), int64(len(data))
		if current.AvailableBytes != 0 {
			end = max(current.AvailableBytes, offset)
		}
		if allowsMetered || !current.IsMetered {
			_, err = output.Write(data[offset:end])
			offset = end
		}
		err = errors.Join(err, wait.Sleep(ctx, pollInterval))
	}
	return err
}

func (a fakeAgent) ReportProgress(_ context.Context, progress release.Progress) {
	a.logEvent("%s reports %s %s %d%% %s", a.version, progress.Version, progress.Phase, progress.Percent, progress.Detail)
}

// device is the test's handle of a fakeAgent's processes.
type device struct {
	fakeAgent
	t          *testing.T
	key        minisign.PrivateKey
	conditions conditions
	launcher   *exec.Cmd
	// readOffset is the end of the last event that waitForEvent has returned.
	readOffset int
}

func startDevice(t *testing.T) *device {
	public, private, err := minisign.GenerateKey(nil)
	require.NoError(t, err)
	d := &device{fakeAgent: fakeAgent{directory: t.TempDir()}, t: t, key: private}
	d.writeFile("release.pub", []byte(public.String()))
	t.Cleanup(func() {
		if d.stopLauncher(syscall.SIGTERM); t.Failed() {
			t.Log(d.readEvents())
		}
	})
	d.startLauncher(packageVersion)
	return d
}

func (d *device) writeFile(name string, data []byte) {
	require.NoError(d.t, writeFile(filepath.Join(d.directory, name), data))
}

func (d *device) startLauncher(version string) {
	d.launcher = exec.Command(os.Args[0], "agent")
	d.launcher.Env = append(os.Environ(), deviceVariable+"="+d.directory, versionVariable+"="+version, "GORACE=atexit_sleep_ms=0")
	d.launcher.Stderr = d.t.Output()
	require.NoError(d.t, d.launcher.Start())
}

// stopLauncher returns once the child has ended too, since that holds the same standard error.
func (d *device) stopLauncher(signal syscall.Signal) {
	require.NoError(d.t, d.launcher.Process.Signal(signal))
	if err := d.launcher.Wait(); signal == syscall.SIGTERM {
		require.NoError(d.t, err)
	}
}

func (d *device) restartLauncher(signal syscall.Signal, version string) {
	d.stopLauncher(signal)
	d.readOffset = len(d.readEvents())
	d.startLauncher(version)
}

func (d *device) changeConditions(change func(*conditions)) {
	change(&d.conditions)
	data, err := json.Marshal(d.conditions)
	require.NoError(d.t, err)
	d.writeFile("conditions.json", data)
}

// buildRelease returns a file whose payload has about 10,000 bytes.
func (d *device) buildRelease(version release.Version, defect string) []byte {
	padding := make([]byte, 10000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(padding) // It never fails.
	executable, err := os.Executable()
	require.NoError(d.t, err)
	script := fmt.Appendf(nil, "#!/bin/sh\n%s=%s %s=%s exec '%s' \"$@\"\n#%x\n", versionVariable, version, defectVariable, defect, executable, padding)
	return d.signRelease(script, version, release.LocalPlatform)
}

func (d *device) signRelease(executable []byte, version release.Version, platform string) []byte {
	file, err := release.Build(executable, version, platform, d.key)
	require.NoError(d.t, err)
	return file
}

// offerFile offers file as version, under a new attempt.
func (d *device) offerFile(version release.Version, file []byte) {
	header, err := release.ParseHeader(file)
	require.NoError(d.t, err)
	d.writeFile(release.FormatFileName(version, release.LocalPlatform), file)
	d.changeConditions(func(c *conditions) {
		c.Offer = release.Offer{Version: version, Attempt: release.ParseOffer(c.Offer).Attempt + 1, Headers: [][]byte{header.Encoded}}.Encode()
	})
}

func (d *device) offerRelease(version release.Version, defect string) {
	d.offerFile(version, d.buildRelease(version, defect))
}

func (d *device) installRelease(version release.Version) {
	d.offerRelease(version, "")
	d.waitForEvent(fmt.Sprintf("%s reports %[1]s upgraded", version))
}

func (d *device) readEvents() string {
	data, _ := os.ReadFile(filepath.Join(d.directory, "events.log")) // It does not exist before the first event.
	return string(data[:bytes.LastIndexByte(data, '\n')+1])
}

// waitForEvent returns the rest of the next event that contains text.
func (d *device) waitForEvent(text string) (rest string) {
	d.t.Helper()
	require.EventuallyWithT(d.t, func(t *assert.CollectT) {
		events := d.readEvents()
		_, after, isFound := strings.Cut(events[d.readOffset:], text)
		require.True(t, isFound, "no event has %q", text)
		rest, after, _ = strings.Cut(after, "\n")
		d.readOffset = len(events) - len(after)
	}, waitTimeout, pollInterval)
	return rest
}

// waitForStart returns the process ID of the next agent, which must be of version.
func (d *device) waitForStart(version string) int {
	d.t.Helper()
	actual, digits, _ := strings.Cut(d.waitForEvent("start "), " pid ")
	require.Equal(d.t, version, actual)
	processID, err := strconv.Atoi(digits)
	require.NoError(d.t, err)
	return processID
}

func (d *device) requireReleases(expected ...string) {
	d.t.Helper()
	require.EventuallyWithT(d.t, func(t *assert.CollectT) {
		entries, err := os.ReadDir(filepath.Join(d.directory, DirectoryName))
		require.NoError(t, err)
		var names []string
		for _, entry := range entries {
			names = append(names, entry.Name())
		}
		require.Equal(t, append(expected, stateFileName), names)
	}, waitTimeout, pollInterval)
}
