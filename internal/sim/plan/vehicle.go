package plan

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/link"
	"example.com/fieldcam/internal/sim/scenario"
)

const metersPerDegree = 111_320

// Vehicle is the plan of one agent process and its modems.
type Vehicle struct {
	// Cameras are consecutive in Plan.Cameras.
	Cameras     []*Camera
	ClockOffset time.Duration
	// Position is nil for a vehicle with no GPS.
	Position *media.Position
	// Paths include the link_outage and link_change events.
	Paths []*link.Profile
	// Runs are the times in which the agent is running, in order. The last ends at media.Never.
	Runs []Interval
}

func newVehicle(group scenario.CameraGroup, seed scenario.Seed, run Interval, horizon media.Instant) *Vehicle {
	vehicle := &Vehicle{ClockOffset: scenario.Milliseconds(group.ClockOffsetMs.Draw(seed.NewRandom("clock"))), Runs: []Interval{run}}
	if location := group.Location; location != nil {
		random := seed.NewRandom("position")
		center := media.Position{Latitude: location.Latitude, Longitude: location.Longitude}
		vehicle.Position = new(OffsetPosition(center, location.RadiusM*math.Sqrt(random.Float64()), 2*math.Pi*random.Float64()))
	}
	for i, path := range group.Paths {
		vehicle.Paths = append(vehicle.Paths, link.NewProfile(path, seed.Derive("path", i), horizon))
	}
	return vehicle
}

// OffsetPosition returns position, moved by meters along a bearing in radians.
func OffsetPosition(position media.Position, meters, bearing float64) media.Position {
	degreesEast := meters * math.Sin(bearing) / (metersPerDegree * math.Cos(position.Latitude*math.Pi/180))
	position.Longitude = math.Remainder(position.Longitude+degreesEast, 360)
	position.Latitude += meters * math.Cos(bearing) / metersPerDegree
	return position
}

// applyEvent applies a link_outage, link_change or camera_restart.
func (v *Vehicle) applyEvent(action Action, random *rand.Rand) {
	interval := action.drawInterval(random)
	switch action.Type {
	case scenario.LinkOutage:
		for _, path := range v.selectPaths(action.Paths) {
			path.AddOutage(link.Outage{Start: interval.Start, End: interval.End, NewAddress: true})
		}
	case scenario.LinkChange:
		change := link.Change{
			Start: interval.Start, End: interval.End,
			ExtraDelay: scenario.Milliseconds(action.ExtraDelayMs), CapacityFactor: action.CapacityFactor,
		}
		if action.Loss != nil {
			change.Loss = new(action.Loss.Draw(random))
		}
		for _, path := range v.selectPaths(action.Paths) {
			path.AddChange(change)
		}
	case scenario.CameraRestart:
		v.removeFromRuns(interval)
	}
}

// selectPaths returns the paths that have one of the given indexes, or all paths for nil.
func (v *Vehicle) selectPaths(indexes []int) []*link.Profile {
	var selected []*link.Profile
	for i, path := range v.Paths {
		if indexes == nil || slices.Contains(indexes, i) {
			selected = append(selected, path)
		}
	}
	return selected
}

func (v *Vehicle) removeFromRuns(stopped Interval) {
	var runs []Interval
	for _, run := range v.Runs {
		if run.Start < stopped.Start {
			runs = append(runs, Interval{run.Start, min(run.End, stopped.Start)})
		}
		if run.End > stopped.End {
			runs = append(runs, Interval{max(run.Start, stopped.End), run.End})
		}
	}
	v.Runs = runs
}

// ListReconnects returns, in order, the instants after its first start at which the vehicle gets
// both a running agent and a path: its first path returns, or it restarts.
func (v *Vehicle) ListReconnects() []media.Instant {
	var instants []media.Instant
	for _, run := range v.Runs[1:] {
		if v.isConnectable(run.Start) {
			instants = append(instants, run.Start)
		}
	}
	for _, path := range v.Paths {
		for _, outage := range path.Outages() {
			if v.isConnectable(outage.End) && !v.isConnectable(outage.End-1) {
				instants = append(instants, outage.End)
			}
		}
	}
	slices.Sort(instants)
	return slices.Compact(instants)
}

func (v *Vehicle) isConnectable(now media.Instant) bool {
	return slices.ContainsFunc(v.Runs, func(run Interval) bool { return run.Contains(now) }) &&
		slices.ContainsFunc(v.Paths, func(path *link.Profile) bool { return !path.IsDown(now) })
}

// GetLiveRate returns the nominal bytes per second that the vehicle's cameras send live at now. An on_demand camera
// does so only while it is watched or has an alert.
func (p *Plan) GetLiveRate(vehicle *Vehicle, now media.Instant) (total float64) {
	for _, camera := range vehicle.Cameras {
		isWatched := func(viewer *Viewer) bool {
			return slices.ContainsFunc(viewer.Feeds, func(feed Feed) bool { return p.Cameras[feed.Camera] == camera && feed.Contains(now) })
		}
		hasAlert := len(camera.Alerts) > 0 && camera.Alerts[0].Time <= now
		if now < p.Measured.End && (!camera.IsOnDemand() || hasAlert || slices.ContainsFunc(p.Viewers, isWatched)) {
			total += camera.GetNominalRate()
		}
	}
	return total
}
