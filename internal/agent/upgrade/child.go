package upgrade

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/release"
)

const (
	// launcherVariable tells a child that pipeDescriptor leads to its launcher. The child writes a Health there, as a line of JSON, every
	// reportInterval. The first other line is the reason for its exit.
	launcherVariable = "FIELDCAM_LAUNCHER"
	pipeDescriptor   = 3
	reportInterval   = 500 * time.Millisecond
	tickInterval     = 2 * reportInterval
	exitCodeSwitch   = 75
	// exitCodePanic is that of the Go runtime.
	exitCodePanic = 2
	// stopTimeout is how long a child may take to sync its spool before it is killed.
	stopTimeout = 30 * time.Second
	// recordingTimeout ends a trial that loses footage. It covers the start of a source. A lack of connection only fills the spool,
	// and may last as long as the trial.
	recordingTimeout = 20 * time.Second
)

// launcherPipe is the child's end.
type launcherPipe struct{ *os.File }

// openLauncherPipe returns nil unless this process is a child.
func openLauncherPipe() *launcherPipe {
	if os.Getenv(launcherVariable) == "" {
		return nil
	}
	syscall.CloseOnExec(pipeDescriptor)
	return &launcherPipe{os.NewFile(pipeDescriptor, "pipe to the launcher")}
}

func (p *launcherPipe) reportHealth(health Health) {
	_ = json.NewEncoder(p).Encode(health) // If the launcher is gone, the kernel kills this process.
}

func (p *launcherPipe) reportExit(err error) error {
	if errors.Is(err, ErrSwitch) {
		return ExitError{Code: exitCodeSwitch}
	} else if err != nil {
		fmt.Fprintln(p, err)
	}
	return err
}

// childExit is how a child has ended.
type childExit struct {
	// code is valid if signal is 0.
	code   int
	signal syscall.Signal
	reason string
	// symptom says why the launcher has stopped a release on trial.
	symptom string
}

func parseExit(process *os.ProcessState) childExit {
	if status, _ := process.Sys().(syscall.WaitStatus); status.Signaled() {
		return childExit{signal: status.Signal()}
	}
	return childExit{code: process.ExitCode()}
}

// isCrash excludes the signals that come from outside the program.
func (e childExit) isCrash() bool {
	return e.code == exitCodePanic || !slices.Contains([]syscall.Signal{0, syscall.SIGKILL, syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP}, e.signal)
}

func (e childExit) String() string {
	if e.signal != 0 {
		return cmp.Or(e.reason, e.signal.String())
	}
	return cmp.Or(e.reason, fmt.Sprint("exit code ", e.code))
}

// trialClock counts reports and ticks, not elapsed time, so a suspended device neither passes nor fails a trial.
type trialClock struct {
	trial    *trial
	streamed time.Duration
	// The others are the times since the release last streamed, recorded and reported.
	sinceStreaming, sinceRecording, sinceReport time.Duration
	isInUse                                     bool
}

// addReport reports whether the release has passed.
func (c *trialClock) addReport(health Health) bool {
	c.sinceReport, c.isInUse = 0, health.IsStreamInUse
	if !slices.ContainsFunc(health.NotRecording, func(camera media.CameraID) bool { return c.trial.Baseline[camera] == LevelStreaming }) {
		c.sinceRecording = 0
	}
	if !health.Levels.isAtLeast(c.trial.Baseline) {
		return false
	}
	c.streamed, c.sinceStreaming = c.streamed+reportInterval, 0
	return c.streamed >= c.trial.Offer.GetTrialDuration()
}

// addTick returns why the release must stop, or "". It keeps running while someone uses one of its cameras that does stream.
func (c *trialClock) addTick() (symptom string) {
	wasInUse := c.isInUse
	c.isInUse = false
	c.sinceStreaming, c.sinceRecording, c.sinceReport = c.sinceStreaming+tickInterval, c.sinceRecording+tickInterval, c.sinceReport+tickInterval
	switch timeout := max(c.trial.Offer.GetTrialDuration(), recordingTimeout); {
	case wasInUse:
	case c.sinceReport > recordingTimeout:
		return fmt.Sprint("did not respond for ", recordingTimeout)
	case c.sinceRecording > recordingTimeout && !c.isHung():
		return fmt.Sprint("did not record for ", recordingTimeout)
	case c.sinceStreaming > timeout && !c.isHung():
		return fmt.Sprint("did not stream for ", timeout)
	}
	return ""
}

// isHung reports whether the child would probably ignore a request to stop.
func (c *trialClock) isHung() bool { return c.sinceReport > recordingTimeout/2 }

// superviseChild runs a release until it exits, and stops it when ctx ends or its trial does.
func (l *launcher) superviseChild(ctx context.Context, version release.Version) (exit childExit) {
	// The kernel sends Pdeathsig when the thread that started the child ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	ctx, stopChild := context.WithCancel(ctx)
	defer stopChild()
	command, reader, err := l.startChild(ctx, version)
	if err != nil {
		if ctx.Err() != nil {
			return childExit{signal: syscall.SIGTERM}
		}
		return childExit{code: exitCodePanic, reason: err.Error()}
	}
	l.config.ReleaseMemory()
	reports, reason := make(chan Health), ""
	go func() {
		defer close(reports)
		reason = readReports(reader, reports)
	}()
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	clock := trialClock{trial: l.state.Trial}
	var reloadSignals <-chan os.Signal // SIGHUP kills a child that has not started its agent.
	for isRunning := true; isRunning; {
		select {
		case health, isOpen := <-reports:
			if isRunning = isOpen; isOpen {
				reloadSignals = l.config.ReloadSignals
				if l.state.isOnTrial() && ctx.Err() == nil && clock.addReport(health) {
					_ = l.keepRelease() // The next report tries again.
				}
			}
		case signal := <-reloadSignals:
			_ = command.Process.Signal(signal) // The next child reads the configuration anyway.
		case <-ticker.C:
			if !l.state.isOnTrial() || ctx.Err() != nil {
				continue
			}
			if exit.symptom = clock.addTick(); exit.symptom != "" {
				if stopChild(); clock.isHung() {
					_ = command.Process.Kill() // Its spool has what it has written.
				}
			}
		}
	}
	reader.Close()
	_ = command.Wait() // ProcessState has the result.
	status := parseExit(command.ProcessState)
	if exit.code, exit.signal, exit.reason = status.code, status.signal, reason; exit.isCrash() {
		exit.reason = l.config.ReadCrashSummary()
	}
	return exit
}

func (l *launcher) startChild(ctx context.Context, version release.Version) (*exec.Cmd, *os.File, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, nil, err
	}
	defer writer.Close()
	command := exec.CommandContext(ctx, l.store.getPath(version, executableFileName), l.config.Arguments...)
	command.Stdin, command.Stdout, command.Stderr, command.ExtraFiles = os.Stdin, os.Stdout, os.Stderr, []*os.File{writer}
	command.Env = append(os.Environ(), launcherVariable+"="+string(l.config.Version))
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGTERM) }, stopTimeout
	if err := command.Start(); err != nil {
		reader.Close()
		return nil, nil, err
	}
	return command, reader, nil
}

// readReports returns the first line that is no report, once the child has closed the pipe.
func readReports(pipe io.Reader, reports chan<- Health) (reason string) {
	for lines := bufio.NewScanner(pipe); lines.Scan(); {
		var health Health
		if json.Unmarshal(lines.Bytes(), &health) == nil {
			reports <- health
		} else {
			reason = cmp.Or(reason, strings.TrimSpace(lines.Text()))
		}
	}
	_, _ = io.Copy(io.Discard, pipe) // A line that is too long must not block the child.
	return reason
}
