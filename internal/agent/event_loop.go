package agent

import (
	"context"
	"errors"
	"sync"
	"time"

	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
)

const statusInterval = 100 * time.Millisecond

// eventLoop owns the cameras. Other goroutines use only its channels and its config.
type eventLoop struct {
	config Config
	events chan func(now media.Instant)
	// diskJobs carries the completions of the spools' jobs.
	diskJobs        chan func(now media.Instant)
	goroutines      sync.WaitGroup
	runningJobCount int
	// These belong to restartWatchers.
	orphanWatchers, positionWatchers []*task
	watchedGPSDAddress               string
	// modems are the views of the modems that the cameras share.
	modems          []*bond.Modem
	budget          *spool.Budget
	cameras         []*camera
	schedulingDelay schedulingDelay
	management      management
	// remote is nil for a HostedCamera.
	remote *remoteSettings
	// onRefusal is HostedConfig.OnRefusal.
	onRefusal func()
	// err ends the loop.
	err error
}

func (l *eventLoop) postEvent(ctx context.Context, event func(media.Instant)) {
	select {
	case l.events <- event:
	case <-ctx.Done():
	}
}

// callInLoop runs function on the loop's goroutine, unless ctx has ended by then.
func (l *eventLoop) callInLoop(ctx context.Context, function func(media.Instant) error) error {
	result := make(chan error, 1)
	l.postEvent(ctx, func(now media.Instant) {
		if ctx.Err() == nil {
			result <- function(now)
		}
	})
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// runInLoop runs function on the loop's goroutine, also during the shutdown. Only one of l.goroutines may call it.
func (l *eventLoop) runInLoop(function func(media.Instant)) {
	done := make(chan struct{})
	l.events <- func(now media.Instant) {
		function(now)
		close(done)
	}
	<-done
}

func (l *eventLoop) processEvents(ctx context.Context) error {
	l.management.start(ctx)
	timer := time.NewTimer(0)
	defer timer.Stop()
	buffer := make([]byte, core.MaxDatagramSize)
	deadline := readClock()
	for nextStatusAt := media.Instant(0); l.err == nil; {
		event := func(media.Instant) {}
		select {
		case <-ctx.Done():
			for _, c := range l.cameras {
				if count := c.core.PendingFrames(); count > 0 || l.onRefusal == nil {
					c.logger.Info("stopping; unacknowledged frames stay in the spool", "frames", count)
				}
			}
			return nil
		case event = <-l.events:
		case event = <-l.diskJobs:
		case <-timer.C:
		}
		now := readClock()
		l.schedulingDelay.addWakeUp(now, deadline)
		event(now)
		for _, c := range l.cameras {
			c.flushCore(now, buffer)
		}
		if now >= nextStatusAt {
			nextStatusAt = now.Add(statusInterval)
			if isFinished, err := l.updateStatuses(now); isFinished {
				return err
			}
		}
		deadline = nextStatusAt
		for _, c := range l.cameras {
			deadline = min(deadline, max(c.core.Deadline(), now))
		}
		timer.Reset(deadline.Sub(readClock()))
	}
	return l.err
}

// updateStatuses reports whether every camera has finished. Until then one that has failed stays
// connected, so that the cluster shows its error.
func (l *eventLoop) updateStatuses(now media.Instant) (isFinished bool, err error) {
	isFinished = true
	for _, c := range l.cameras {
		c.core.SetWallClock(readClock(), media.NewTimestamp(time.Now()))
		status := c.buildStatus(now)
		c.control.PublishStatus(status)
		c.reporter.logChanges(now, status)
		isCameraFinished, uploadError := c.checkFinished(status)
		isFinished = isCameraFinished && c.flushFinalStatus(now, status) && isFinished
		err = errors.Join(err, nameError(c.config, errors.Join(c.sourceError, uploadError)))
	}
	return isFinished, err
}

// drainEvents applies what the other goroutines post until they and all disk jobs have ended.
func (l *eventLoop) drainEvents() {
	ended := make(chan struct{})
	go func() {
		l.goroutines.Wait()
		close(ended)
	}()
	for waiting := ended; waiting != nil || len(l.events) > 0 || l.runningJobCount > 0; {
		select {
		case event := <-l.events:
			event(readClock())
		case event := <-l.diskJobs:
			event(readClock())
		case <-waiting:
			waiting = nil
		}
	}
}
