package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"example.com/fieldcam/internal/release"
	"example.com/fieldcam/internal/wait"
)

const (
	// maxInterruptionCount ends a trial that may itself be the cause of the kills or reboots.
	maxInterruptionCount = 5
	// An installed release is dropped after maxCrashCount consecutive runs that crashed within stableRunDuration.
	maxCrashCount     = 3
	stableRunDuration = 10 * time.Minute
	restartDelay      = 200 * time.Millisecond
)

// ErrSwitch is the result of an agent that has stopped so that another release can start.
var ErrSwitch = errors.New("the agent has stopped for the trial of another release")

// Config configures Run.
type Config struct {
	SpoolDirectory string
	// KeyFile has the public keys of the publishers. It is read at each use.
	KeyFile string
	Version release.Version
	// NewestReadableSpoolFormat is that of this executable.
	NewestReadableSpoolFormat int
	// Arguments are those of this process, without the program's name.
	Arguments []string
	// ReloadSignals are passed on to a child.
	ReloadSignals <-chan os.Signal
	// ReadCrashSummary says why the latest run of the agent crashed, or returns "".
	ReadCrashSummary func() string
	// ReleaseMemory is called when a child has started, since the launcher may then wait for months.
	ReleaseMemory func()
	Logger        *slog.Logger
}

// ExitError says that this process must exit with Code. Its reason has already been printed.
type ExitError struct{ Code int }

func (e ExitError) Error() string { return fmt.Sprint("exit code ", e.Code) }

// Run runs the agent until ctx ends or the agent exits: a downloaded release as a child, or else runAgent, which returns
// ErrSwitch if the Run of its Upgrader has.
func Run(ctx context.Context, config Config, runAgent func(*Upgrader) error) error {
	files := &store{directory: filepath.Join(config.SpoolDirectory, DirectoryName), keyFile: config.KeyFile}
	if pipe := openLauncherPipe(); pipe != nil {
		files.isChild = true
		return pipe.reportExit(runAgent(newUpgrader(config, files, pipe)))
	}
	defer files.releaseLock()
	l := &launcher{config: config, store: files}
	for ctx.Err() == nil {
		var err error
		if version := l.selectRelease(); version != "" {
			err = l.runRelease(ctx, version)
		} else {
			err = runAgent(newUpgrader(config, files, nil))
		}
		if !errors.Is(err, ErrSwitch) {
			return err
		}
	}
	return nil
}

type launcher struct {
	config Config
	store  *store
	state  state
	// dropped has the releases that this process runs no more, even if the state file cannot be written.
	dropped    []release.Version
	crashCount int
}

func (l *launcher) saveState() error {
	err := l.store.writeState(l.state)
	if err != nil {
		l.config.Logger.Error("cannot save the state of the releases", "error", err)
	}
	return err
}

// selectRelease returns the verified release to run, or "" for this executable.
func (l *launcher) selectRelease() release.Version {
	err := l.store.acquireLock()
	if err == nil {
		l.state, err = l.store.readState()
	}
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			l.config.Logger.Error("the downloaded releases are not used", "error", err)
		}
		return ""
	}
	l.dropSuperseded()
	if l.state.isOnTrial() && l.startTrial() {
		return l.state.Trial.Offer.Version
	}
	for _, version := range slices.Backward(l.state.Installed) {
		if slices.Contains(l.dropped, version) {
			continue
		}
		// The release stays listed: the error may be that of a key file which is being replaced.
		if err := l.store.verifyExecutable(version); err != nil {
			l.config.Logger.Error("a downloaded release is not used", "version", version, "error", err)
			continue
		}
		return version
	}
	return ""
}

// dropSuperseded deletes the releases that a newer package has overtaken.
func (l *launcher) dropSuperseded() {
	isSuperseded := func(version release.Version) bool { return !version.IsNewerThan(l.config.Version) }
	hasSupersededTrial := l.state.Trial != nil && isSuperseded(l.state.Trial.Offer.Version)
	if !hasSupersededTrial && !slices.ContainsFunc(l.state.Installed, isSuperseded) {
		return
	}
	if l.state.Installed = slices.DeleteFunc(l.state.Installed, isSuperseded); hasSupersededTrial {
		l.state.Trial = nil
	}
	l.config.Logger.Info("the installed package replaces the downloaded releases that are not newer", "version", l.config.Version)
	if l.saveState() == nil {
		l.removeUnused()
	}
}

func (l *launcher) removeUnused() {
	if err := l.store.removeUnused(l.state); err != nil {
		l.config.Logger.Warn("cannot delete an unused release", "error", err)
	}
}

// startTrial reports whether the release on trial may run. Its run is counted first, so that it ends even if it takes the device down.
func (l *launcher) startTrial() bool {
	current := l.state.Trial
	if err := l.store.verifyExecutable(current.Offer.Version); err != nil {
		l.failRelease(current.Offer, fmt.Sprint("the downloaded release cannot be verified: ", err))
		return false
	}
	if current.InterruptionCount >= maxInterruptionCount {
		l.suspendTrial(fmt.Sprintf("was killed, or the device lost power, %d times", current.InterruptionCount))
		return false
	}
	current.InterruptionCount++
	if current.IsActive = l.saveState() == nil; !current.IsActive {
		l.state.Trial = nil
	}
	return current.IsActive
}

// suspendTrial returns to the previous release, whose Upgrader finds out whether the symptom is the release's fault.
func (l *launcher) suspendTrial(symptom string) {
	l.config.Logger.Warn("returning to the previous release, to compare the two", "version", l.state.Trial.Offer.Version, "symptom", symptom)
	l.state.Trial.IsActive, l.state.Trial.Symptom = false, symptom
	_ = l.saveState() // A trial does not start again before a save has succeeded.
}

func (l *launcher) failRelease(offer release.Offer, reason string) {
	l.config.Logger.Error("a release has failed; returning to the previous one", "version", offer.Version, "reason", reason)
	l.state.Installed = slices.DeleteFunc(l.state.Installed, func(version release.Version) bool { return version == offer.Version })
	l.state.finish(offer, release.PhaseFailed, reason)
	l.removeUnused() // This comes first, since it makes room on a full disk.
	if l.saveState() != nil {
		l.dropped = append(l.dropped, offer.Version)
	}
}

// keepRelease ends a trial while its release goes on running. If it fails, the trial goes on.
func (l *launcher) keepRelease() error {
	next, offer := l.state, l.state.Trial.Offer
	next.Installed = append(slices.DeleteFunc(slices.Clone(next.Installed), func(version release.Version) bool {
		return !offer.Version.IsNewerThan(version)
	}), offer.Version)
	next.Installed = next.Installed[max(len(next.Installed)-keptReleaseCount, 0):]
	next.finish(offer, release.PhaseUpgraded, "")
	if err := l.store.writeState(next); err != nil {
		return err
	}
	l.state = next
	l.config.Logger.Info("the release has passed its trial", "version", offer.Version)
	l.removeUnused()
	return nil
}

// runRelease returns ErrSwitch if the launcher must select a release again.
func (l *launcher) runRelease(ctx context.Context, version release.Version) error {
	l.config.Logger.Info("starting a downloaded release", "version", version, "on_trial", l.state.isOnTrial())
	start := time.Now()
	exit := l.superviseChild(ctx, version)
	switch {
	case l.state.isOnTrial():
		l.endTrialRun(exit, ctx.Err() != nil)
	case exit.code == exitCodeSwitch:
		l.crashCount = 0
	case ctx.Err() == nil && exit.isCrash():
		if l.crashCount++; time.Since(start) >= stableRunDuration {
			l.crashCount = 0
		} else if l.crashCount >= maxCrashCount {
			l.failInstalled(version, fmt.Sprintf("crashed %d times in a row after its trial: %s", l.crashCount, exit))
		}
	case exit.signal == 0 && exit.code != 0:
		return ExitError{Code: exit.code}
	case exit.signal == 0:
		return nil
	}
	if exit.signal == syscall.SIGKILL || exit.isCrash() {
		_ = wait.Sleep(ctx, restartDelay) // Run checks ctx.
	}
	return ErrSwitch
}

func (l *launcher) failInstalled(version release.Version, reason string) {
	l.state, _ = l.store.readState() // The child may have changed it. An unreadable state names no release.
	offer := release.Offer{Version: version}
	if l.crashCount = 0; l.state.Outcome.Version == version {
		offer.Attempt = l.state.Outcome.Attempt
	}
	l.failRelease(offer, reason)
}

func (l *launcher) endTrialRun(exit childExit, isStopping bool) {
	switch current := l.state.Trial; {
	case exit.symptom != "":
		l.suspendTrial(exit.symptom)
	case exit.isCrash():
		l.failRelease(current.Offer, fmt.Sprint("crashed: ", exit))
	case isStopping:
		current.InterruptionCount = 0
		_ = l.saveState() // The run then counts as interrupted.
	case exit.code != 0:
		l.suspendTrial(fmt.Sprint("exited: ", exit))
	}
}
