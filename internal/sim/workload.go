package sim

import (
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/emulator"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/report"
)

const progressInterval = 5 * time.Second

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
	r.lagMutex.Lock()
	r.clock, r.history.Origin = clock{media.Now()}, media.NewTimestamp(time.Now())
	r.lagMutex.Unlock()

	group.Go(func() error { return r.emulator.Run(ctx, r.clock.origin) })
	if r.viewerLinks != nil {
		group.Go(func() error {
			r.viewerLinks.Run(ctx, r.clock.origin, func(scheduled media.Instant, lag time.Duration) { r.recordProxyLag(r.clock.origin+scheduled, lag) })
			return nil
		})
	}
	for _, v := range r.viewers {
		group.Go(func() error { return r.runViewer(ctx, v) })
	}
	for _, c := range r.consoles {
		group.Go(func() error { return r.runConsole(ctx, c) })
	}
	group.Go(func() error { return r.probeTimelines(ctx) })
	group.Go(func() error { return r.target.monitorNodes(ctx) })
	group.Go(func() error {
		r.endOnDemandPolicy(ctx)
		return nil
	})
	if r.profilesNodes {
		r.pendingActionCount.Add(1)
		group.Go(func() error {
			defer r.pendingActionCount.Add(-1)
			r.profileNodes(ctx, r.listPeriods()...)
			return nil
		})
	}
	startPeriodicTask(positionSampleInterval, r.samplePositions)
	r.startActions(ctx, group)
	startPeriodicTask(sampleInterval, r.sampleMarks)
	startPeriodicTask(progressInterval, r.printWorkloadProgress)
	for _, n := range r.nodes {
		if n.isObserved {
			startPeriodicTask(r.getMetricsInterval(), func() { r.sampleMetrics(ctx, n) })
		}
	}

	r.ownCPUTime = r.measureCPUTime(ctx, r.plan.Measured, func() (time.Duration, int64) { return r.ownUsage.update(os.Getpid()) })
	r.clock.pollUntil(ctx, r.plan.DrainEnd, drainPollInterval, r.isDrained)
	r.clock.waitUntil(ctx, r.clock.now().Add(emulator.MaxBatchDelay+r.idleTime))
	r.endConsoles(ctx)
	stop()
	if err := errors.Join(group.Wait(), context.Cause(parent)); err != nil {
		return err
	}
	r.history.End = r.clock.now()
	r.recordRequestBounds()
	r.recordBottleneck(r.site.MeasureUsage(r.history.End))
	for _, name := range slices.Sorted(maps.Keys(r.cells)) {
		r.history.Cells = append(r.history.Cells, history.Cell{Name: name, Utilization: r.cells[name].Utilization()})
	}
	var samplers sync.WaitGroup
	for _, index := range r.target.listRunningNodes(parent) {
		if n := r.nodes[index]; n.isObserved {
			samplers.Go(func() { r.sampleMetrics(parent, n) })
		}
	}
	samplers.Wait()
	return nil
}

// measureCPUTime waits through window, and returns the CPU time that a process used in it.
func (r *run) measureCPUTime(ctx context.Context, window plan.Interval, readUsage func() (cpuTime time.Duration, peakRSSBytes int64)) time.Duration {
	r.clock.waitUntil(ctx, window.Start)
	start, _ := readUsage()
	r.clock.waitUntil(ctx, window.End)
	end, _ := readUsage()
	return end - start
}

func (r *run) recordLag(scheduled media.Instant, lag time.Duration) {
	if r.plan.Measured.Contains(scheduled) {
		r.lagMutex.Lock()
		defer r.lagMutex.Unlock()
		r.lag.Add(lag)
	}
}

// recordProxyLag takes a reading of media.Now, since the proxies also run during set-up.
func (r *run) recordProxyLag(now media.Instant, lag time.Duration) {
	r.lagMutex.Lock()
	defer r.lagMutex.Unlock()
	if r.history.Origin != 0 && r.plan.Measured.Contains(now-r.clock.origin) {
		r.proxyLag.Add(lag)
	}
}

// summarizeLag returns the lag of the cameras' event loops or of the proxies, whichever is worse.
func (r *run) summarizeLag() *report.Percentiles {
	r.lagMutex.Lock()
	defer r.lagMutex.Unlock()
	return report.SelectWorse(r.lag.Summarize(), r.proxyLag.Summarize())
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
