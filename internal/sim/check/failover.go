package check

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/sim/history"
)

const failoverWindow = 10 * time.Second

// measureFailovers adds the peak picture age after each node fault before which the subscription had a picture.
func (c *cameraChecker) measureFailovers(subscription *history.Subscription, view *view) {
	for _, fault := range c.faults {
		end := min(fault.Start.Add(failoverWindow), subscription.End, c.revokeRequested)
		if view.findFirstPicture() > fault.Start || fault.Start >= end {
			continue
		}
		peakAge := view.findPeakAge(fault.Start, end)
		c.FailoverPictureAge.Add(peakAge)
		if session := c.camera.Devices[0].FindSession(fault.Start); session != nil && slices.Contains(fault.Nodes, session.OwnerNode) {
			c.OwnerPictureAge.Add(peakAge)
		}
	}
}
