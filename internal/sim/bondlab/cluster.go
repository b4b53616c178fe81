package bondlab

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/fieldcam/internal/bond/receiver"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/shortage/controller"
	"example.com/fieldcam/internal/sim/link"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/scenario"
)

const (
	defaultBudgetMiB = 128
	// takeoverTime is from a member's failure until the next epoch answers packets.
	takeoverTime = 300 * time.Millisecond
	// balancerDelay is how long new source addresses still reach a failed node.
	balancerDelay = 2 * time.Second
)

// nodeFault is a time in which a node does nothing. Kills, pauses and partitions are alike here.
type nodeFault struct {
	plan.Interval
	node int
}

type cluster struct {
	budgets                  []*receiver.Budget
	faults                   []nodeFault
	hostPause, pauseInterval time.Duration
	cameras                  []*camera
	controllers              []*controller.Controller
	// updateTimes holds the time of each controller's next update.
	updateTimes []media.Instant
	site        site
	spoolBytes  int64
}

func newCluster(schedule *plan.Plan) (*cluster, error) {
	spec := schedule.Scenario
	for _, event := range spec.Events {
		if event.Type == scenario.CameraRestart || event.Type == scenario.CameraClone || event.Type == scenario.KeyRevoke {
			return nil, fmt.Errorf("scenario %q: event type %q is not modeled in virtual time", spec.Name, event.Type)
		}
	}
	c := &cluster{site: site{link: link.NewSite(spec)}}
	random := spec.Seed.NewRandom("controller phases")
	for node := range spec.Nodes {
		// Real nodes start at different times, so one limits a cell up to a second before another takes its baselines.
		c.updateTimes = append(c.updateTimes, media.Instant(random.Int64N(int64(time.Second))))
		c.controllers = append(c.controllers, controller.New(0, toNodeID(node)))
		c.budgets = append(c.budgets, receiver.NewBudget(int64(cmp.Or(spec.ReorderBudgetMiB, defaultBudgetMiB))<<20))
	}
	for _, action := range schedule.Actions {
		if action.Type == scenario.Replay {
			continue
		}
		fault := nodeFault{plan.Interval{Start: action.Start, End: media.Never}, len(c.faults) % spec.Nodes}
		if action.Duration != nil {
			fault.End = action.Start.Add(action.Duration.Duration())
		}
		c.faults = append(c.faults, fault)
	}
	return c, nil
}

// findReadTime returns when node reads a packet that arrives at arrival. The pauses of
// different nodes overlap in part.
func (c *cluster) findReadTime(arrival media.Instant, node int) media.Instant {
	if c.pauseInterval <= 0 {
		return arrival
	}
	offset := time.Duration(node) * c.hostPause / 3
	return arrival.Add(max(c.hostPause-(time.Duration(arrival)+offset)%c.pauseInterval, 0))
}

// findDowntime returns how long node has been down at now.
func (c *cluster) findDowntime(now media.Instant, node int) (downtime time.Duration, isDown bool) {
	for _, fault := range c.faults {
		if fault.node == node && fault.Contains(now) {
			return now.Sub(fault.Start), true
		}
	}
	return 0, false
}

// drawNode returns a random node, avoiding those that have been down for detectionDelay.
func (c *cluster) drawNode(now media.Instant, detectionDelay time.Duration, random *rand.Rand) int {
	for _, node := range random.Perm(len(c.budgets)) {
		if downtime, isDown := c.findDowntime(now, node); !isDown || downtime < detectionDelay {
			return node
		}
	}
	return 0
}

// findEpochEnd returns the first failure after now of owner or of the next node, its replica.
func (c *cluster) findEpochEnd(now media.Instant, owner int) media.Instant {
	end := media.Never - media.Instant(takeoverTime)
	for _, fault := range c.faults {
		if fault.Start > now && (fault.node == owner || fault.node == (owner+1)%len(c.budgets)) {
			end = min(end, fault.Start)
		}
	}
	return end
}
