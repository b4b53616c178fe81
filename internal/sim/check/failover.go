package check

import (
	"cmp"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/scenario"
)

const failoverWindow = 10 * time.Second

// nodeFault is one node event, with the indexes of all nodes that it hit.
type nodeFault struct {
	start     media.Instant
	eventType string
	nodes     []int
}

// listNodeFaults returns the node events in order of time.
func listNodeFaults(h *history.History) (faults []nodeFault) {
	for nodeIndex, node := range h.Nodes {
		for _, fault := range node.Faults {
			if fault.Type == string(scenario.NodeAdd) {
				continue
			}
			index := slices.IndexFunc(faults, func(other nodeFault) bool { return other.start == fault.Start && other.eventType == fault.Type })
			if index < 0 {
				index, faults = len(faults), append(faults, nodeFault{start: fault.Start, eventType: fault.Type})
			}
			faults[index].nodes = append(faults[index].nodes, nodeIndex)
		}
	}
	slices.SortStableFunc(faults, func(a, b nodeFault) int { return cmp.Compare(a.start, b.start) })
	return faults
}

// findSession returns the camera's latest session that began at or before instant, or nil.
func (c *cameraChecker) findSession(instant media.Instant) *history.Session {
	sessions := c.camera.Devices[0].Sessions
	for index := range slices.Backward(sessions) {
		if sessions[index].Time <= instant {
			return &sessions[index]
		}
	}
	return nil
}

// wasOwnerHit reports whether fault hit the node that owned the camera at its start.
func (c *cameraChecker) wasOwnerHit(fault nodeFault) bool {
	session := c.findSession(fault.start)
	return session != nil && slices.Contains(fault.nodes, session.OwnerNode)
}

// measureFailovers adds the peak picture age after each node fault before which the subscription had a picture.
func (c *cameraChecker) measureFailovers(subscription *history.Subscription, view *view) {
	for _, fault := range c.faults {
		end := min(fault.start.Add(failoverWindow), subscription.End, c.revokeRequested)
		if view.findFirstPicture() > fault.start || fault.start >= end {
			continue
		}
		peakAge := view.findPeakAge(fault.start, end)
		c.FailoverPictureAge.Add(peakAge)
		if c.wasOwnerHit(fault) {
			c.OwnerPictureAge.Add(peakAge)
		}
	}
}
