package plan

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/sim/link"
	"example.com/fieldcam/internal/sim/scenario"
)

// Share is one of Count parts of a plan. Index counts from 0.
type Share struct{ Index, Count int }

// SelectShare returns the part of p that one load host runs: some vehicles, and every feed and action
// of their cameras, and some consoles. One clock therefore times all that concerns a camera. Vehicles in cells affect
// each other, so the first share has them all.
func (p *Plan) SelectShare(share Share) *Plan {
	part := &Plan{Scenario: p.Scenario, Measured: p.Measured, DrainEnd: p.DrainEnd, Alerts: p.Alerts}
	part.RegisteredCameraCount = (p.RegisteredCameraCount + share.Count - 1 - share.Index) / share.Count
	for index := share.Index; index < len(p.Consoles); index += share.Count {
		part.Consoles = append(part.Consoles, p.Consoles[index])
	}
	indexes := map[*Camera]int{}
	for index, vehicle := range p.Vehicles {
		if slices.ContainsFunc(vehicle.Paths, func(path *link.Profile) bool { return path.Cell() != "" }) {
			index = 0
		}
		if index%share.Count != share.Index {
			continue
		}
		part.Vehicles = append(part.Vehicles, vehicle)
		for _, camera := range vehicle.Cameras {
			indexes[camera] = len(part.Cameras)
			part.Cameras = append(part.Cameras, camera)
		}
	}
	findCamera := func(index int) (int, bool) {
		index, isSelected := indexes[p.Cameras[index]]
		return index, isSelected
	}
	for _, viewer := range p.Viewers {
		if selected := viewer.selectFeeds(findCamera); len(selected.Feeds) > 0 {
			part.Viewers = append(part.Viewers, selected)
		}
	}
	for _, action := range p.Actions {
		if selected := action.selectCameras(findCamera); len(selected.Cameras) > 0 || action.Type.NeedsHostAccess() {
			part.Actions = append(part.Actions, selected)
		}
	}
	return part
}

// cameraFinder converts a camera's index in the whole plan to that in a share.
type cameraFinder func(index int) (shareIndex int, isSelected bool)

// selectFeeds divides the downlink in proportion to the time for which feeds are open.
func (v *Viewer) selectFeeds(findCamera cameraFinder) *Viewer {
	selected := &Viewer{Group: v.Group, NodeOrder: v.NodeOrder}
	var totalTime, selectedTime time.Duration
	for _, feed := range v.Feeds {
		totalTime += feed.End.Sub(feed.Start)
		if index, isSelected := findCamera(feed.Camera); isSelected {
			selectedTime += feed.End.Sub(feed.Start)
			selected.Feeds = append(selected.Feeds, Feed{feed.Interval, index})
		}
	}
	selected.DownlinkKbps = v.DownlinkKbps * float64(selectedTime) / float64(max(totalTime, 1))
	return selected
}

func (a Action) selectCameras(findCamera cameraFinder) Action {
	selected := Action{Event: a.Event, Start: a.Start}
	if a.Type == scenario.KeyRevoke {
		selected.NodeOrders = a.NodeOrders
	}
	for i, camera := range a.Cameras {
		if index, isSelected := findCamera(camera); isSelected {
			selected.Cameras = append(selected.Cameras, index)
			if a.Type != scenario.KeyRevoke {
				selected.NodeOrders = append(selected.NodeOrders, a.NodeOrders[i])
			}
		}
	}
	return selected
}
