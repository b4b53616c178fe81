package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"reflect"
	"sync"
	"time"

	"example.com/fieldcam/internal/release"
	"example.com/fieldcam/internal/wait"
)

const (
	// quietDuration is how long nothing must stand against a switch. It lets the cluster withdraw the offer to an agent that has
	// just reconnected, and a viewer return from a reload.
	quietDuration = 3 * time.Second
	// The previous release does better if it streams within comparisonTimeout of its return, and maxWorseCount such results in a
	// row fail the new one. A gap in coverage would have to end at that moment each time.
	comparisonTimeout = 15 * time.Second
	maxWorseCount     = 2
	// retryInterval follows a failure that the release has not caused, such as a full disk or a missing key.
	retryInterval = 10 * time.Second
)

// Agent is the running agent. Its methods return when ctx ends.
type Agent interface {
	ReadHealth(ctx context.Context) (Health, error)
	// CheckRestartable returns an error if another process could not continue this agent's sources.
	CheckRestartable(ctx context.Context) error
	// CheckConfiguration returns an error unless a new process would find the files from which this one has started.
	CheckConfiguration(ctx context.Context) error
	// Download writes this platform's release file of version, from offset to its end, and waits through outages.
	Download(ctx context.Context, version release.Version, offset int64, allowsMetered bool, output io.Writer) error
	ReportProgress(ctx context.Context, progress release.Progress)
}

// Upgrader follows the cluster's offers during one run of the agent.
type Upgrader struct {
	config Config
	store  *store
	// pipe is nil in the launcher's own process.
	pipe    *launcherPipe
	changed chan struct{}

	mutex sync.Mutex // A leaf lock.
	offer release.Offer
	// cancelOffer ends the work on offer.
	cancelOffer context.CancelFunc

	// The rest belongs to Run.
	agent Agent
	// sendProgress is not interrupted by a new offer, which would leave it unknown what the cluster has.
	sendProgress func(release.Progress)
	state        state
	reported     release.Progress
}

func newUpgrader(config Config, files *store, pipe *launcherPipe) *Upgrader {
	return &Upgrader{config: config, store: files, pipe: pipe, changed: make(chan struct{}, 1), cancelOffer: func() {}}
}

// SetLogger replaces Config.Logger by that of the agent, whose log the cluster can read. It precedes Run.
func (u *Upgrader) SetLogger(logger *slog.Logger) { u.config.Logger = logger }

// SetOffer replaces the offer. The zero value withdraws it, which ends no trial. It does not block.
func (u *Upgrader) SetOffer(offer release.Offer) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if !reflect.DeepEqual(offer, u.offer) {
		u.offer = offer
		u.cancelOffer()
		wait.Notify(u.changed)
	}
}

func (u *Upgrader) takeOffer(ctx context.Context) (context.Context, release.Offer) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.cancelOffer()
	ctx, u.cancelOffer = context.WithCancel(ctx)
	return ctx, u.offer
}

// Run returns ErrSwitch when the agent must stop at once, and otherwise the error of ctx.
func (u *Upgrader) Run(ctx context.Context, agent Agent) error {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	u.sendProgress = func(progress release.Progress) { agent.ReportProgress(ctx, progress) }
	if u.agent = agent; u.pipe != nil {
		group.Go(func() { u.reportHealth(ctx) })
	}
	u.waitUntilTrialEnds(ctx)
	if current := u.state.Trial; current != nil && current.Symptom != "" {
		u.compareReleases(ctx, current)
	}
	for ctx.Err() == nil {
		var retry <-chan time.Time
		offerContext, offer := u.takeOffer(ctx)
		if err := u.followOffer(offerContext, offer); errors.Is(err, ErrSwitch) {
			return err
		} else if err != nil && offerContext.Err() == nil {
			u.reportError(ctx, offer, err)
			retry = time.After(retryInterval)
		}
		select {
		case <-ctx.Done():
		case <-u.changed:
		case <-retry:
		}
	}
	return ctx.Err()
}

// reportHealth does no disk I/O, so that the launcher sees the agent and not its disk.
func (u *Upgrader) reportHealth(ctx context.Context) {
	for {
		health, err := u.agent.ReadHealth(ctx)
		if err != nil {
			return
		}
		if u.pipe.reportHealth(health); wait.Sleep(ctx, reportInterval) != nil {
			return
		}
	}
}

func (u *Upgrader) reportProgress(ctx context.Context, progress release.Progress) {
	if progress == u.reported || ctx.Err() != nil {
		return
	}
	if progress.Phase != "" && (progress.Phase != u.reported.Phase || progress.Detail != u.reported.Detail) {
		u.config.Logger.Info("upgrade", "version", progress.Version, "phase", progress.Phase, "detail", progress.Detail)
	}
	u.sendProgress(progress)
	u.reported = progress
}

func (u *Upgrader) reportPhase(ctx context.Context, offer release.Offer, phase release.Phase, percent uint8, detail string) {
	u.reportProgress(ctx, release.Progress{Version: offer.Version, Attempt: offer.Attempt, Phase: phase, Percent: percent, Detail: detail})
}

// outcomeError gives the phase that an error leads to. Any other error only delays the upgrade.
type outcomeError struct {
	error
	phase release.Phase
}

func skipOffer(format string, arguments ...any) error {
	return outcomeError{fmt.Errorf(format, arguments...), release.PhaseSkipped}
}

func failOffer(format string, arguments ...any) error {
	return outcomeError{fmt.Errorf(format, arguments...), release.PhaseFailed}
}

func (u *Upgrader) reportError(ctx context.Context, offer release.Offer, err error) {
	phase := release.PhaseWaiting
	if outcome, ok := errors.AsType[outcomeError](err); ok {
		phase = outcome.phase
	}
	if phase == release.PhaseFailed {
		u.state.finish(offer, phase, err.Error())
		if err := errors.Join(u.store.writeState(u.state), u.store.removeUnused(u.state)); err != nil {
			u.config.Logger.Error("cannot save the state of the releases", "error", err)
		}
	}
	u.reportPhase(ctx, offer, phase, 0, err.Error())
}

// waitUntilTrialEnds loads the state. If this release is on trial, it returns once the launcher has kept it.
func (u *Upgrader) waitUntilTrialEnds(ctx context.Context) {
	for {
		current, err := u.store.readState()
		if err == nil {
			u.state = current
		}
		// A child must not write a state that it has not read. The launcher's own process has no release to lose.
		isOnTrial := u.state.isOnTrial() && u.state.Trial.Offer.Version == u.config.Version
		if isOnTrial {
			u.reportPhase(ctx, u.state.Trial.Offer, release.PhaseTrial, 100, "")
		}
		if u.pipe == nil || err == nil && !isOnTrial || wait.Sleep(ctx, reportInterval) != nil {
			return
		}
	}
}

// compareReleases follows the return from a trial that did not stream, which only this release can tell from a lack of coverage.
func (u *Upgrader) compareReleases(ctx context.Context, current *trial) {
	symptom, isBetter := current.Symptom, false
	u.reportPhase(ctx, current.Offer, release.PhaseTrial, 100, "the previous release runs for comparison; the new one "+symptom)
	for elapsed := time.Duration(0); elapsed < comparisonTimeout && !isBetter; elapsed += reportInterval {
		health, err := u.agent.ReadHealth(ctx)
		if isBetter = health.Levels.isAtLeast(current.Baseline); err != nil || wait.Sleep(ctx, reportInterval) != nil {
			return
		}
	}
	if current.Symptom, current.WorseCount = "", current.WorseCount+1; !isBetter {
		current.WorseCount = 0
	}
	if current.WorseCount >= maxWorseCount {
		u.reportError(ctx, current.Offer, failOffer("%s; the previous release streamed at once, %d times in a row", symptom, current.WorseCount))
	} else if err := u.store.writeState(u.state); err != nil {
		u.config.Logger.Error("cannot save the state of the releases", "error", err)
	}
}

// followOffer returns nil if nothing is left to do until the offer changes.
func (u *Upgrader) followOffer(ctx context.Context, offer release.Offer) error {
	switch outcome := u.state.Outcome; {
	case offer.Version == "" || outcome.Phase == release.PhaseFailed && outcome.Version == offer.Version && outcome.Attempt == offer.Attempt:
		u.reportProgress(ctx, outcome)
		return nil
	case offer.Version.Compare(u.config.Version) == 0:
		u.reportPhase(ctx, offer, release.PhaseUpgraded, 0, "")
		return nil
	case !offer.Version.IsNewerThan(u.config.Version):
		u.reportPhase(ctx, offer, release.PhaseSkipped, 0, fmt.Sprint("refused, because the agent runs the newer release ", u.config.Version))
		return nil
	}
	if err := u.prepareRelease(ctx, offer); err != nil {
		return err
	}
	// Neither release could stream after a switch with a bad file. The first check keeps the report steady between retries.
	if err := u.agent.CheckConfiguration(ctx); err != nil {
		return err
	}
	baseline, err := u.waitUntilQuiet(ctx, offer)
	if err == nil {
		err = u.agent.CheckConfiguration(ctx)
	}
	if err != nil {
		return err
	}
	return u.switchRelease(ctx, offer, baseline)
}

// waitUntilQuiet returns the levels of the cameras once they have been constant, with no obstacle, for quietDuration.
func (u *Upgrader) waitUntilQuiet(ctx context.Context, offer release.Offer) (Levels, error) {
	var previous Levels
	for quiet := time.Duration(0); quiet < quietDuration; quiet += reportInterval {
		health, err := u.agent.ReadHealth(ctx)
		if err != nil {
			return nil, err
		}
		// A camera that has just connected, or has just lost its video, would set too low a baseline.
		obstacle := health.describeObstacle()
		if obstacle != "" || !reflect.DeepEqual(health.Levels, previous) {
			quiet = 0
		}
		previous = health.Levels
		if u.reportPhase(ctx, offer, release.PhaseWaiting, 100, cmp.Or(obstacle, "about to switch")); wait.Sleep(ctx, reportInterval) != nil {
			return nil, ctx.Err()
		}
	}
	return previous, nil
}

func (u *Upgrader) switchRelease(ctx context.Context, offer release.Offer, baseline Levels) error {
	next := u.state
	next.Trial = &trial{Offer: offer, Baseline: baseline, IsActive: true}
	if last := u.state.Trial; last != nil && last.Offer.Version == offer.Version && last.Offer.Attempt == offer.Attempt {
		next.Trial.WorseCount = last.WorseCount
	}
	err := u.store.writeState(next)
	if err == nil { // A viewer may have joined while the disk was busy.
		var health Health
		if health, err = u.agent.ReadHealth(ctx); err == nil && health.describeObstacle() != "" {
			err = errors.New(health.describeObstacle())
		}
	}
	if err != nil {
		return errors.Join(err, u.store.writeState(u.state))
	}
	u.config.Logger.Info("stopping for the trial of a new release", "version", offer.Version)
	return ErrSwitch
}
