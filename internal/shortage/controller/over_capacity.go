package controller

import "time"

// Limits keep a node that is too slow for its cameras responsive, so its peers do not find it degraded, while the spools fill. It
// therefore asks for fewer cameras by itself. See journal/saturated-disks.md.
const (
	// A node is over capacity after lastingDeficit, of which time without a deficit cancels half as much. maxDeficit bounds how long
	// that outlasts the deficit.
	lastingDeficit, maxDeficit = 5 * time.Second, 6 * time.Second
	// If over 1/shortNodeDivisor of the nodes have limits, moves would only add to the shortage.
	shortNodeDivisor = 3
)

// IsOverCapacity reports whether this node lastingly takes less than its cameras capture, while most nodes have room.
func (c *Controller) IsOverCapacity() bool { return c.deficitTime >= lastingDeficit }

// updateDeficit takes the merged summaries of this update.
func (c *Controller) updateDeficit(summaries map[Scope]*summary) {
	shortNodes := map[NodeID]bool{}
	for scope, state := range c.scopes {
		if state.isLimiting && (scope.Kind == KindNode || scope.Kind == KindDisk) {
			shortNodes[scope.Node] = true
		}
	}
	hasDeficit, own := c.disk.hasDeficit, Scope{Kind: KindNode, Node: c.self}
	if state := c.scopes[own]; state != nil && state.isLimiting {
		hasDeficit = hasDeficit || state.limitKbps*float64(summaries[own].CameraCount) < float64(summaries[own].CaptureKbps)
	}
	if hasDeficit && shortNodeDivisor*len(shortNodes) <= len(c.reports) {
		c.deficitTime = min(c.deficitTime+Interval, maxDeficit)
	} else {
		c.deficitTime = max(c.deficitTime-Interval/2, 0)
	}
}
