package audit

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"example.com/fieldcam/internal/wait"
)

// writeEvents returns nil when ctx has ended and the queue is written, and an error when the database fails.
func (l *Log) writeEvents(ctx context.Context) error {
	err := l.rewindQueue()
	if err != nil {
		return err
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	workerContext, stopWorkers := context.WithCancel(context.WithoutCancel(ctx))
	defer stopWorkers()
	ctx, stopWriting := context.WithCancel(ctx)
	defer stopWriting()
	workers.Go(func() { l.syncEvents(workerContext) })
	workers.Go(func() { l.mergeOtherCopies(workerContext) })
	workers.Go(func() { l.runIncidentBackfill(workerContext) })
	workers.Go(func() { l.database.runScrubber(workerContext) })
	workers.Go(func() { l.sendHeartbeats(workerContext) })
	workers.Go(func() {
		select {
		case <-l.database.monitor.Failed():
			stopWriting()
		case <-ctx.Done():
		}
	})
	for isRunning := true; isRunning && err == nil; {
		isRunning = l.waitForProgress(ctx, func(p progress) bool { return p.queued > p.written })
		err = l.writeQueue()
	}
	if err == nil {
		l.WaitUntilDurable(workerContext)
	}
	return err
}

// rewindQueue has the unsynced events written again. If the database has lost synced ones, the queue
// continues under a new origin, since an origin's indexes have no gaps.
func (l *Log) rewindQueue() error {
	counts, err := l.database.getCounts(nil)
	if err != nil {
		return err
	}
	l.updateProgress(func(p *progress) {
		if p.originStart+counts[l.origin] < p.synced {
			start := max(p.replicated, p.synced)
			l.queue, p.synced, p.replicated, p.released = l.queue[start-p.synced:], start, start, start
			l.startOrigin(start)
		}
		p.written = p.synced
	})
	return nil
}

// writeQueue makes the queued events visible to searches without waiting for a sync.
func (l *Log) writeQueue() error {
	l.mutex.Lock()
	start := l.progress
	batch := eventBatch{Origin: l.origin, FirstIndex: start.written - start.originStart, Events: l.queue[start.written-start.synced:]}
	l.mutex.Unlock()
	if _, err := l.database.insertBatch(batch); err != nil {
		return fmt.Errorf("write %d audit events: %w", len(batch.Events), err)
	}
	l.updateProgress(func(p *progress) { p.written = start.queued })
	return nil
}

func (l *Log) syncEvents(ctx context.Context) {
	for l.waitForProgress(ctx, func(p progress) bool { return p.written > p.synced }) {
		start, _ := l.getProgress()
		if err := l.database.sync(); err != nil {
			l.database.monitor.ReportFailure(err)
			return
		}
		l.updateProgress(func(p *progress) { l.queue, p.synced = slices.Clone(l.queue[start.written-p.synced:]), start.written })
		_ = wait.Sleep(ctx, coalescingInterval)
	}
}
