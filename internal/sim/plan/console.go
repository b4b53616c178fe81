package plan

import (
	"cmp"
	"math"
	"slices"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/encoder"
)

const consoleAreaSideMeters = 10_000

// Console is the plan of one client that follows camera states, the positions in an area, and alerts.
type Console struct {
	// Index is the console's index in the whole plan, also in a share.
	Index int
	Start media.Instant
	// NodeOrder is a permutation of the node indexes. The console connects to the first.
	NodeOrder []int
	Area      Area
	// Cameras are those of the whole plan whose position is in Area.
	Cameras []*Camera
}

// Area is a range of latitudes and longitudes, in degrees. West is greater than East if it spans the 180th meridian.
type Area struct{ South, West, North, East float64 }

func newArea(center media.Position) Area {
	const distance = consoleAreaSideMeters / 2
	return Area{
		North: OffsetPosition(center, distance, 0).Latitude, East: OffsetPosition(center, distance, math.Pi/2).Longitude,
		South: OffsetPosition(center, distance, math.Pi).Latitude, West: OffsetPosition(center, distance, -math.Pi/2).Longitude,
	}
}

func (a Area) contains(position *media.Position) bool {
	if position.Latitude < a.South || position.Latitude > a.North {
		return false
	}
	if a.West > a.East {
		return position.Longitude >= a.West || position.Longitude <= a.East
	}
	return position.Longitude >= a.West && position.Longitude <= a.East
}

// addConsoles opens the consoles in the third quarter of warm-up, as the viewers. If no camera has a
// position, each area is centered on latitude and longitude 0.
func (p *Plan) addConsoles() {
	spec := p.Scenario
	located := slices.DeleteFunc(slices.Clone(p.Cameras), func(camera *Camera) bool { return camera.Position == nil })
	for index := range spec.Consoles {
		random := spec.Seed.Derive("console", index).NewRandom("area")
		console := &Console{Index: index, NodeOrder: random.Perm(spec.Nodes), Area: newArea(media.Position{})}
		console.Start = media.Instant((spec.Warmup / 2).Duration() + drawDuration(spec.Warmup/4, random))
		if len(located) > 0 {
			console.Area = newArea(*located[random.IntN(len(located))].Position)
		}
		for _, camera := range located {
			if console.Area.contains(camera.Position) {
				console.Cameras = append(console.Cameras, camera)
			}
		}
		p.Consoles = append(p.Consoles, console)
	}
}

// IsConnected reports whether the camera has a running agent, a path and a valid key at now.
func (c *Camera) IsConnected(now media.Instant) bool {
	return now < c.RevokeTime && c.isConnectable(now)
}

// FindPositionCapture returns the capture of a position that is nearest to estimate and not after now.
// It removes the error of the clocks from a capture time that the cluster reports.
func (c *Camera) FindPositionCapture(estimate, now media.Instant) media.Instant {
	latest, capture := min(estimate.Add(encoder.PositionInterval/2), now), c.Runs[0].Start
	for _, run := range c.Runs {
		if run.Start <= latest {
			capture = run.Start.Add(min(latest, run.End-1).Sub(run.Start).Truncate(encoder.PositionInterval))
		}
	}
	return capture
}

// Alert is one press of a camera's button.
type Alert struct {
	// Index is the alert's index in Plan.Alerts.
	Index  int
	Camera *Camera
	Time   media.Instant
}

// GetPressID returns the ID that the alert's marker carries to the consoles.
func (a *Alert) GetPressID() media.PressID {
	return media.PressID(a.Camera.Seed.Derive("alert", a.Index)) | 1
}

func (p *Plan) addAlert(camera *Camera, time media.Instant) {
	alert := &Alert{Index: len(p.Alerts), Camera: camera, Time: time}
	p.Alerts, camera.Alerts = append(p.Alerts, alert), append(camera.Alerts, alert)
}

// delayAlertsToRuns moves each press for which no agent runs to the next start of the agent.
func (p *Plan) delayAlertsToRuns() {
	for _, alert := range p.Alerts {
		runs := alert.Camera.Runs
		alert.Time = max(alert.Time, runs[slices.IndexFunc(runs, func(run Interval) bool { return alert.Time < run.End })].Start)
	}
	for _, camera := range p.Cameras {
		slices.SortFunc(camera.Alerts, func(a, b *Alert) int { return cmp.Compare(a.Time, b.Time) })
	}
}
