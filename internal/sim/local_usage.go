package sim

import (
	"context"
	"sync"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/report"
)

// measureIdleCores returns the mean CPU use of a running node in the idleWindow that starts idleDelay after start.
func (r *localRun) measureIdleCores(ctx context.Context, start media.Instant) *float64 {
	r.printProgress("measuring the idle nodes")
	indexes := r.listRunningNodes(ctx)
	readCPUTime := func(instant media.Instant) (total time.Duration, now media.Instant) {
		r.clock.waitUntil(ctx, instant)
		for _, index := range indexes {
			cpuTime, _ := r.processes[index].updateUsage()
			total += cpuTime
		}
		return total, r.clock.now()
	}
	first, firstTime := readCPUTime(start.Add(idleDelay))
	last, lastTime := readCPUTime(firstTime.Add(idleWindow))
	if r.profilesNodes { // This follows the measurement, since a profile costs CPU time.
		r.profileNodes(ctx, period{"idle", plan.Interval{Start: lastTime, End: lastTime.Add(idleWindow + profileMargin)}})
	}
	return report.Divide((last - first).Seconds(), lastTime.Sub(firstTime).Seconds()*float64(len(indexes)))
}

func (r *localRun) monitorNodes(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	for _, n := range r.processes {
		group.Go(func() { r.clock.runPeriodically(ctx, usageInterval, func() { n.updateUsage() }) })
		group.Go(func() { n.record.CPUTime = r.measureCPUTime(ctx, r.plan.Measured, n.updateUsage) })
		group.Go(func() {
			window := plan.Interval{Start: max(r.plan.Measured.Start, r.plan.Measured.End.Add(-history.FinalWindow)), End: r.plan.Measured.End}
			if cpuTime := r.measureCPUTime(ctx, window, n.updateUsage); n.isRunning() {
				n.record.FinalCPUTime = cpuTime
			}
		})
	}
	if r.plan.Scenario.Sites != nil {
		group.Go(func() { r.measureSiteTraffic(ctx) })
	}
	if !r.clock.waitUntil(ctx, r.plan.Measured.Start) {
		return nil
	}
	if err := r.snapshotDisksOnce(); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

// recordFinalNodeStates records peak memory and crashes, including those during verification.
func (r *localRun) recordFinalNodeStates() {
	for _, n := range r.processes {
		_, n.record.PeakRSSBytes = n.updateUsage()
	}
	for _, exit := range r.cluster.UnexpectedExits() {
		record := r.nodes[exit.Index].record
		record.Crashes = append(record.Crashes, history.Crash{Reason: exit.Status})
		r.printProgress("node %d ended with %s. The end of its log:\n%s", exit.Index, exit.Status, exit.LogTail)
	}
}
