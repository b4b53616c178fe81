package bondlab

import (
	"time"

	"example.com/fieldcam/internal/wire"
)

func (c *camera) countBacklogBytes() uint64 { return uint64(c.spooledBytes - c.durableBytes) }

// sendStatus sends the fields that the shortage controller reads, padded to the size of a whole status.
func (c *camera) sendStatus() {
	c.nextStatus = c.now.Add(time.Second)
	backlogBytes := int64(c.countBacklogBytes())
	c.sender.SetSpoolUsage(c.now, backlogBytes, c.network.cluster.spoolBytes-backlogBytes)
	stats := c.sender.UplinkStats(c.now)
	status := wire.AgentStatus{
		BacklogBytes:    c.countBacklogBytes(),
		CaptureKbps:     uint32(stats.CaptureRate / 1000),
		CapacityKbps:    uint32(stats.Capacity / 1000),
		RateLimitKbps:   uint32(stats.RateLimit / 1000),
		LowKbps:         uint32(stats.LowRate / 1000),
		LowRate:         stats.IsLowRate,
		ShortOfCapacity: stats.IsLowRate || stats.Capacity < stats.CaptureRate,
		BacklogUrgent:   stats.IsBacklogUrgent,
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
