package sim

import (
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/history"
)

const (
	progressInterval = 5 * time.Second
	// usageInterval bounds the CPU time and RSS that go unseen when a node crashes.
	usageInterval = 250 * time.Millisecond
)

// runWorkload runs cameras, viewers and events from the start of warm-up until every frame is
// acknowledged and every event has ended, or until the drain times out.
func (r *run) runWorkload(parent context.Context) error {
	ctx, stop := context.WithCancel(parent)
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	startPeriodicTask := func(interval time.Duration, task func()) {
		group.Go(func() error {
			r.clock.runPeriodically(ctx, interval, task)
			return nil
		})
	}
	r.clock, r.history.Origin = clock{media.Now()}, media.NewTimestamp(time.Now())

	group.Go(func() error { return r.emulator.Run(ctx, r.clock.origin) })
	for _, v := range r.viewers {
		group.Go(func() error { return r.runViewer(ctx, v) })
	}
	r.startActions(ctx, group)
	startPeriodicTask(sampleInterval, r.sampleMarks)
	startPeriodicTask(progressInterval, r.printWorkloadProgress)
	for _, n := range r.nodes {
		startPeriodicTask(usageInterval, func() { n.updateUsage() })
		startPeriodicTask(r.getMetricsInterval(), func() { r.sampleMetrics(ctx, n) })
	}

	r.measureCPUTime(ctx)
	r.clock.pollUntil(ctx, r.plan.DrainEnd, drainPollInterval, r.isDrained)
	stop()
	if err := errors.Join(group.Wait(), context.Cause(parent)); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(r.cells)) {
		r.history.Cells = append(r.history.Cells, history.Cell{Name: name, Utilization: r.cells[name].Utilization()})
	}
	for _, index := range r.listRunningNodes() {
		r.sampleMetrics(parent, r.nodes[index])
	}
	return nil
}

// measureCPUTime waits through the measured time, and records the CPU time of each process in it.
func (r *run) measureCPUTime(ctx context.Context) {
	for _, instant := range []media.Instant{r.plan.Measured.Start, r.plan.Measured.End} {
		r.clock.waitUntil(ctx, instant)
		// The first pass stores each total, and the second the difference from it.
		ownTotal, _ := r.ownUsage.update(os.Getpid())
		r.ownCPUTime = ownTotal - r.ownCPUTime
		for _, n := range r.nodes {
			total, _ := n.updateUsage()
			n.record.CPUTime = total - n.record.CPUTime
		}
	}
}

func (r *run) recordLag(scheduled media.Instant, lag time.Duration) {
	if r.plan.Measured.Contains(scheduled) {
		r.lagMutex.Lock()
		defer r.lagMutex.Unlock()
		r.lag.Add(lag)
	}
}

func (r *run) printWorkloadProgress() {
	now, measured := r.clock.now(), r.plan.Measured
	phase, start, end := "warm-up", media.Instant(0), measured.Start
	if now >= measured.End {
		phase, start, end = "drain", measured.End, r.plan.DrainEnd
	} else if now >= measured.Start {
		phase, start, end = "measuring", measured.Start, measured.End
	}
	var openCount, liveCount int
	for _, v := range r.viewers {
		for _, f := range v.feeds {
			if f.record.Start <= now && min(now, measured.End-1) < f.record.End {
				openCount++
				if f.readMark(r.clock).IsLive {
					liveCount++
				}
			}
		}
	}
	r.printProgress("%s %.0f/%.0f s: %d of %d feeds live, %d frames unacknowledged",
		phase, now.Sub(start).Seconds(), end.Sub(start).Seconds(), liveCount, openCount, r.countUnacknowledgedFrames())
}
