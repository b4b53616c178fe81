// Package bondlab runs the bond state machines through a scenario in virtual time, on the
// simulator's link and encoder models. It covers a camera-minute in milliseconds and is
// deterministic, which makes it the place to tune and test the transport.
//
// The cluster is a model: a reorder budget per node, a commit interval and a fixed takeover time.
// The package does no I/O and starts no goroutine. It imports media, wire, bond and sim's models.
package bondlab

import (
	"fmt"
	"time"

	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/scenario"
)

// stepDuration is how far one camera runs ahead of the others that share its node's budget.
const stepDuration = 20 * time.Millisecond

// Run simulates spec and adds its figures to result. It fails if a frame is corrupt, out of order,
// or given too low an age, and for events other than link changes, node faults and viewer activity.
func Run(spec *scenario.Scenario, tuning bond.Tuning, result *Result) error {
	schedule := plan.Build(spec)
	cluster, err := newCluster(schedule)
	if err != nil {
		return err
	}
	cameras := make([]*camera, len(schedule.Cameras))
	for index := range cameras {
		cameras[index] = newCamera(schedule, index, cluster, tuning, result)
	}
	for _, viewer := range schedule.Viewers {
		for _, feed := range viewer.Feeds {
			cameras[feed.Camera].viewer.isWatched = true
		}
	}
	for now, isRunning := media.Instant(0), true; isRunning && now < schedule.DrainEnd; {
		now, isRunning = now.Add(stepDuration), false
		for index, c := range cameras {
			if c.isDrained() {
				continue
			}
			if isRunning = true; c.runUntil(now) != nil {
				return fmt.Errorf("seed %d, camera %d, time %v: %w", spec.Seed, index, time.Duration(c.now), c.err)
			}
		}
	}
	for _, c := range cameras {
		c.addTotals()
	}
	for _, budget := range cluster.budgets {
		result.ReorderPeakBytes = max(result.ReorderPeakBytes, budget.Peak())
	}
	return nil
}
