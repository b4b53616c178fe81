package bondlab

import (
	"time"

	"example.com/fieldcam/internal/cellshare"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func (c *camera) countBacklogBytes() uint64 { return uint64(c.spooledBytes - c.durableBytes) }

// sendStatus sends the fields that the cell controller reads, padded to the size of a whole status.
func (c *camera) sendStatus() {
	c.nextStatus = c.now.Add(time.Second)
	backlogBytes := int64(c.countBacklogBytes())
	c.sender.SetSpoolUsage(c.now, backlogBytes, c.network.cluster.spoolBytes-backlogBytes)
	stats := c.sender.UplinkStats(c.now)
	status := wire.AgentStatus{
		BacklogBytes:  c.countBacklogBytes(),
		CaptureKbps:   uint32(stats.CaptureRate / 1000),
		CapacityKbps:  uint32(stats.Capacity / 1000),
		RateLimitKbps: uint32(stats.RateLimit / 1000),
	}
	if c.plan.Position != nil {
		status.Fix = &wire.Fix{Position: c.plan.Position.Append(nil)}
	}
	encoded := status.Encode()
	c.sender.SendMessage(append(encoded, controlMessage[len(encoded):]...))
}

func (c *camera) handleNotice(message []byte) {
	notice, err := wire.ParseNotice(message)
	if c.recordError(err); notice.RateLimit != nil {
		c.sender.SetRateLimit(c.now, *notice.RateLimit)
	}
}

func (o *owner) handleStatus(message []byte) {
	status, err := wire.ParseAgentStatus(message)
	o.camera.recordError(err)
	o.status = status
}

// limitRates runs the cell controller, if it is due, on the statuses that have reached the owners.
func (c *cluster) limitRates(now media.Instant) {
	if now < c.nextRateLimits {
		return
	}
	c.nextRateLimits = now.Add(cellshare.Interval)
	// Deciding first gives every report the delay that it has at worst on another node.
	for index, limit := range c.controller.Update(now) {
		c.cameras[index].owner.receiver.SendMessage(wire.Notice{RateLimit: &limit}.Encode())
	}
	for index, camera := range c.cameras {
		if report, ok := cellshare.NewReport(0, media.CameraID(index), &camera.owner.status, camera.viewer.findDemand(now)); ok {
			c.controller.AddReports(now, []cellshare.Report{report})
		}
	}
}
