// Package plan makes every seeded choice of a scenario in advance: each camera's encoder and paths,
// each viewer's feeds, and the targets of events.
//
// It does no I/O and starts no goroutine. Instant 0 is the start of warm-up. A Plan is read-only.
// It imports media, scenario, link and encoder.
package plan

import (
	"math/rand/v2"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/scenario"
)

// Interval is the half-open time [Start, End).
type Interval struct{ Start, End media.Instant }

// Contains reports whether instant is in i.
func (i Interval) Contains(instant media.Instant) bool { return i.Start <= instant && instant < i.End }

// Plan is a scenario with all of its random values drawn.
type Plan struct {
	Scenario *scenario.Scenario
	// Measured runs from the end of warm-up to the end of capture.
	Measured Interval
	// DrainEnd is the latest end of the drain.
	DrainEnd media.Instant
	Cameras  []*Camera
	// Vehicles does not include those of clones.
	Vehicles []*Vehicle
	Viewers  []*Viewer
	Consoles []*Console
	// Alerts are those of the whole scenario, also in a share, whose consoles show them all.
	Alerts []*Alert
	// RegisteredCameraCount is the number of further cameras, which never connect.
	RegisteredCameraCount int
	// Actions are the events that act on the cluster. All other events are part of Cameras and Viewers.
	Actions []Action
}

// Action is an event that a client or the operator performs on the cluster.
type Action struct {
	scenario.Event
	Start media.Instant
	// Seed is for the values that are drawn during the run.
	Seed scenario.Seed
	// Cameras holds the index of each camera to revoke, or of each replay client's camera.
	Cameras []int
	// NodeOrders holds, for each client of the action, the order in which it tries the nodes.
	NodeOrders [][]int
}

func (a Action) drawInterval(random *rand.Rand) Interval {
	return Interval{a.Start, a.Start.Add(a.Duration.Duration() + drawDuration(a.RecoverWithin, random))}
}

// Build draws the plan of a valid scenario from its seed.
func Build(spec *scenario.Scenario) *Plan {
	p := &Plan{
		Scenario: spec,
		Measured: Interval{media.Instant(spec.Warmup.Duration()), media.Instant(spec.CaptureEnd())},
		DrainEnd: media.Instant(spec.CaptureEnd() + spec.Drain.Duration()),

		RegisteredCameraCount: spec.RegisteredCameras,
	}
	p.addCameras()
	p.addViewers()
	for i, event := range spec.Events {
		p.addEvent(event, spec.Seed.Derive("event", i))
	}
	p.delayAlertsToRuns()
	p.addConsoles()
	return p
}

func (p *Plan) addEvent(event scenario.Event, seed scenario.Seed) {
	random := seed.NewRandom("targets")
	action := Action{Event: event, Seed: seed, Start: p.Measured.Start.Add(event.At.Duration())}
	candidates := p.shuffleCameras(event.Group, random)
	switch event.Type {
	case scenario.SiteLimit: // It is part of link.Site.
	case scenario.NodeKill, scenario.NodeStop, scenario.NodePause, scenario.NodePartition, scenario.NodeDegrade, scenario.NodeAdd,
		scenario.SiteLink, scenario.ArchiveOutage:
		p.Actions = append(p.Actions, action)
	case scenario.Alert:
		for _, index := range limitCount(candidates, event.Count) {
			p.addAlert(p.Cameras[index], action.Start.Add(drawDuration(event.Within, random)))
		}
	case scenario.FootageRequest, scenario.SettingsChange:
		for _, index := range limitCount(candidates, event.Count) {
			action.Cameras, action.NodeOrders = append(action.Cameras, index), append(action.NodeOrders, random.Perm(p.Scenario.Nodes))
		}
		p.Actions = append(p.Actions, action)
	case scenario.Replay:
		for range event.Count {
			action.Cameras = append(action.Cameras, candidates[random.IntN(len(candidates))])
			action.NodeOrders = append(action.NodeOrders, random.Perm(p.Scenario.Nodes))
		}
		p.Actions = append(p.Actions, action)
	case scenario.ViewerJoin:
		p.addJoiningViewers(action, candidates[0], random)
	case scenario.KeyRevoke:
		action.Cameras, action.NodeOrders = limitCount(candidates, event.Count), [][]int{random.Perm(p.Scenario.Nodes)}
		for _, index := range action.Cameras {
			p.Cameras[index].RevokeTime = min(p.Cameras[index].RevokeTime, action.Start)
		}
		p.Actions = append(p.Actions, action)
	case scenario.LinkOutage, scenario.LinkChange, scenario.CameraRestart:
		isApplied := map[*Vehicle]bool{}
		for _, index := range limitCount(candidates, event.Count) {
			if vehicle := p.Cameras[index].Vehicle; !isApplied[vehicle] {
				isApplied[vehicle] = true
				vehicle.applyEvent(action, random)
			}
		}
	case scenario.CameraClone:
		for _, index := range limitCount(candidates, event.Count) {
			p.Cameras[index].addClone(action.drawInterval(random), p.DrainEnd)
		}
	}
}

// shuffleCameras returns the indexes of the cameras of group, or of all cameras, in random order.
func (p *Plan) shuffleCameras(group string, random *rand.Rand) []int {
	var indexes []int
	for _, index := range random.Perm(len(p.Cameras)) {
		if group == "" || p.Cameras[index].Group == group {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func limitCount(indexes []int, count int) []int {
	if count == 0 {
		return indexes
	}
	return indexes[:min(count, len(indexes))]
}

func drawDuration(limit scenario.Seconds, random *rand.Rand) time.Duration {
	return (limit * scenario.Seconds(random.Float64())).Duration()
}
