package plan

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/encoder"
	"example.com/fieldcam/internal/sim/link"
	"example.com/fieldcam/internal/sim/scenario"
)

// Camera is the plan of one camera.
type Camera struct {
	Group       string
	Seed        scenario.Seed
	Encoder     encoder.Config
	ClockOffset time.Duration
	// Paths include the link_outage and link_change events.
	Paths []*link.Profile
	// Runs are the times in which the agent is running, in order. The last ends at media.Never.
	Runs []Interval
	// RevokeTime is when the revocation of the camera's key is first requested, or media.Never.
	RevokeTime media.Instant
	// Clones are other devices with this camera's key, each with one run.
	Clones []*Camera

	spec    scenario.CameraGroup
	horizon media.Instant
}

func (p *Plan) addCameras() {
	for _, group := range p.Scenario.Cameras {
		for range group.Count {
			seed := p.Scenario.Seed.Derive("camera", len(p.Cameras))
			start := media.Instant(drawDuration(p.Scenario.Warmup/2, seed.NewRandom("start")))
			p.Cameras = append(p.Cameras, newCamera(group, seed, Interval{start, media.Never}, p.DrainEnd))
		}
	}
}

func newCamera(group scenario.CameraGroup, seed scenario.Seed, run Interval, horizon media.Instant) *Camera {
	camera := &Camera{
		Group:       group.Group,
		Seed:        seed,
		Encoder:     encoder.DrawConfig(group, seed),
		ClockOffset: scenario.Milliseconds(group.ClockOffsetMs.Draw(seed.NewRandom("clock"))),
		Runs:        []Interval{run},
		RevokeTime:  media.Never,
		spec:        group,
		horizon:     horizon,
	}
	for i, path := range group.Paths {
		camera.Paths = append(camera.Paths, link.NewProfile(path, seed.Derive("path", i), horizon))
	}
	return camera
}

func (c *Camera) applyEvent(action Action, random *rand.Rand) {
	end := action.Start.Add(action.Duration.Duration() + drawDuration(action.RecoverWithin, random))
	switch action.Type {
	case scenario.LinkOutage:
		for _, path := range c.selectPaths(action.Paths) {
			path.AddOutage(link.Outage{Start: action.Start, End: end, NewAddress: true})
		}
	case scenario.LinkChange:
		change := link.Change{
			Start: action.Start, End: end,
			ExtraDelay: scenario.Milliseconds(action.ExtraDelayMs), CapacityFactor: action.CapacityFactor,
		}
		if action.Loss != nil {
			change.Loss = new(action.Loss.Draw(random))
		}
		for _, path := range c.selectPaths(action.Paths) {
			path.AddChange(change)
		}
	case scenario.CameraRestart:
		c.removeFromRuns(Interval{action.Start, end})
	case scenario.CameraClone:
		c.Clones = append(c.Clones, newCamera(c.spec, c.Seed.Derive("clone", len(c.Clones)), Interval{action.Start, end}, c.horizon))
	}
}

// selectPaths returns the paths that have one of the given indexes, or all paths for nil.
func (c *Camera) selectPaths(indexes []int) []*link.Profile {
	var selected []*link.Profile
	for i, path := range c.Paths {
		if indexes == nil || slices.Contains(indexes, i) {
			selected = append(selected, path)
		}
	}
	return selected
}

func (c *Camera) removeFromRuns(stopped Interval) {
	var runs []Interval
	for _, run := range c.Runs {
		if run.Start < stopped.Start {
			runs = append(runs, Interval{run.Start, min(run.End, stopped.Start)})
		}
		if run.End > stopped.End {
			runs = append(runs, Interval{max(run.Start, stopped.End), run.End})
		}
	}
	c.Runs = runs
}

// ListNominalFrames returns the frames that the camera captures before end at its nominal bitrate.
func (c *Camera) ListNominalFrames(end media.Instant) []encoder.Frame {
	var frames []encoder.Frame
	source := encoder.New(c.Encoder, 0)
	for _, run := range c.Runs {
		source.Restart(run.Start)
		for source.NextCaptureTime() < min(run.End, end) {
			frames = append(frames, source.NextFrame())
		}
	}
	return frames
}

// ListReconnects returns, in order, the instants after its first start at which the camera gets
// both a running agent and a path: its first path returns, or it restarts.
func (c *Camera) ListReconnects() []media.Instant {
	var instants []media.Instant
	for _, run := range c.Runs[1:] {
		if c.isConnectable(run.Start) {
			instants = append(instants, run.Start)
		}
	}
	for _, path := range c.Paths {
		for _, outage := range path.Outages() {
			if c.isConnectable(outage.End) && !c.isConnectable(outage.End-1) {
				instants = append(instants, outage.End)
			}
		}
	}
	slices.Sort(instants)
	return slices.Compact(instants)
}

func (c *Camera) isConnectable(now media.Instant) bool {
	return slices.ContainsFunc(c.Runs, func(run Interval) bool { return run.Contains(now) }) &&
		slices.ContainsFunc(c.Paths, func(path *link.Profile) bool { return !path.IsDown(now) })
}
