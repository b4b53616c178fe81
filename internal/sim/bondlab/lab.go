// Package bondlab runs the bond state machines through a scenario in virtual time, on the
// simulator's link and encoder models. It covers a camera-minute in milliseconds and is
// deterministic, which makes it the place to tune and test the transport.
//
// The cluster is a model: a reorder budget per node, a commit interval and a fixed takeover time.
// The package does no I/O and starts no goroutine. It imports media, wire, bond and sim's models.
package bondlab

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/scenario"
)

// stepDuration is how far one camera runs ahead of the others that share its node's budget.
const stepDuration = 20 * time.Millisecond

// Options are the optional parameters of Run.
type Options struct {
	// Tuning replaces the senders' default if it is not nil.
	Tuning *bond.Tuning
	// HostPause is how long every node freezes, once per PauseInterval, while packets wait for it.
	HostPause, PauseInterval time.Duration
	CrossTraffic             CrossTraffic
	// UnmeteredPaths are the indexes of each vehicle's unmetered interfaces.
	UnmeteredPaths []int
	// SpoolBytes is the spool size that the senders are told, or zero for 16 GiB. No frame is lost beyond it.
	SpoolBytes int64
	// DisablesLimits runs no shortage controller, as a baseline for its effects.
	DisablesLimits bool
	// OnSample gets the state of each camera every 100 ms of the measured time.
	OnSample func(Sample)
}

// Run simulates spec and adds its figures to result. It fails if a frame is corrupt, out of order,
// or given too low an age, and for events other than link changes, node faults and viewer activity.
func Run(spec *scenario.Scenario, options Options, result *Result) error {
	schedule := plan.Build(spec)
	cluster, err := newCluster(schedule)
	if err != nil {
		return err
	}
	cluster.hostPause, cluster.pauseInterval = options.HostPause, options.PauseInterval
	cluster.spoolBytes = cmp.Or(options.SpoolBytes, 16<<30)
	if options.DisablesLimits {
		cluster.controllers = nil
	}
	cameras := make([]*camera, len(schedule.Cameras))
	for index := range cameras {
		cameras[index] = newCamera(schedule, index, cluster, options.Tuning, result)
	}
	groups := connectCameras(schedule, cameras, options)
	if err := runSteps(schedule, cluster, groups, options.OnSample); err != nil {
		return fmt.Errorf("seed %d, %w", spec.Seed, err)
	}
	for _, group := range groups {
		group.addTotals(schedule, &result.LinkResult)
	}
	cluster.site.addTotals(&result.SiteUsage)
	for _, c := range cameras {
		c.addTotals()
	}
	for _, budget := range cluster.budgets {
		result.ReorderPeakBytes = max(result.ReorderPeakBytes, budget.Peak())
	}
	return nil
}

func runSteps(schedule *plan.Plan, cluster *cluster, groups []*linkGroup, onSample func(Sample)) error {
	cameras := cluster.cameras
	isRunning := func(c *camera) bool { return !c.isDrained() }
	for now := media.Instant(0); now < schedule.DrainEnd && slices.ContainsFunc(cameras, isRunning); {
		if err := cluster.updateControllers(now); err != nil {
			return err
		}
		now = now.Add(stepDuration)
		cluster.site.passDatagrams(now)
		for _, group := range groups {
			if err := group.runUntil(now); err != nil {
				return err
			}
		}
		if onSample != nil && schedule.Measured.Contains(now) && time.Duration(now)%sampleInterval == 0 {
			for index, c := range cameras {
				onSample(c.takeSample(now, index))
			}
		}
	}
	return nil
}
