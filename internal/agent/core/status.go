package core

import (
	"math"
	"strconv"
	"time"

	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	statusInterval = time.Second
	// statusTimerSlack lets a status wait for a poll that a frame or an ack causes anyway.
	statusTimerSlack = 100 * time.Millisecond
	// modemAbsent is the state of a path whose interface is missing or has no address.
	modemAbsent = "absent"
)

// Status is a Core's current state.
type Status struct {
	// AgentStatus is what the owner is told every second.
	wire.AgentStatus
	Camera    media.CameraID
	Connected bool
	// Session describes the latest session.
	Session SessionInfo
	// Refusal is why the latest handshake failed, or nil.
	Refusal error
	// FrameRefusal is why the owner refused the latest of RefusedFrames.
	FrameRefusal media.FrameRefusal
	Spool        spool.Status
}

// Status returns the connection's state, the modems' figures and the backlog.
func (c *Core) Status(now media.Instant) Status {
	backlog, uplink := c.spool.Status(), c.sender.UplinkStats(now)
	return Status{
		AgentStatus: wire.AgentStatus{
			SentAt:            now,
			Epoch:             c.info.Epoch,
			Modems:            c.listModems(),
			BitrateTargetKbps: uint32(c.BitrateTarget() / 1000),
			BacklogBytes:      uint64(backlog.PendingBytes),
			BacklogFrames:     uint64(backlog.PendingFrames),
			Pending:           c.spool.PendingTimes(wire.MaxRanges),
			SpoolFull:         backlog.Full,
			LostFrames:        uint64(backlog.LostFrames + c.report.discardedCount),
			RefusedFrames:     uint64(backlog.RefusedFrames),
			CaptureAgeSeconds: uint32(max(now.Sub(c.report.videoCapturedAt), 0) / time.Second),
			CaptureKbps:       uint32(uplink.CaptureRate / 1000),
			CapacityKbps:      uint32(uplink.Capacity / 1000),
			ShortOfCapacity:   uplink.IsLowRate || !uplink.IsDeferred && uplink.Capacity < uplink.CaptureRate,
			LowRate:           uplink.IsLowRate,
			RateLimitKbps:     uint32(uplink.RateLimit / 1000),
			LowKbps:           uint32(uplink.LowRate / 1000),
			BacklogUrgent:     uplink.IsBacklogUrgent,
			SpoolFreeMiB:      c.estimateSpoolFreeMiB(backlog.PendingBytes),
			Fix:               c.buildFix(),
			Details:           c.buildDetails(backlog.DiskError),
			Upload:            c.buildUploadStatus(uplink),
			HasSourceEnded:    c.report.hasSourceEnded,
		},
		Camera:       c.key.Camera,
		Connected:    now < c.onlineUntil && c.info.Epoch != 0,
		Session:      c.info,
		Refusal:      c.handshake.refusal,
		FrameRefusal: c.frameRefusal,
		Spool:        backlog,
	}
}

// estimateSpoolFreeMiB divides the vehicle's free space among its cameras in proportion to their backlogs.
func (c *Core) estimateSpoolFreeMiB(ownBacklogBytes int64) uint32 {
	backlogBytes, freeBytes := c.spool.SumSharedUsage()
	return uint32(math.Ceil(float64(freeBytes) / (1 << 20) * float64(ownBacklogBytes+1) / float64(backlogBytes+1)))
}

func (c *Core) getPathName(index int) string {
	if index < len(c.config.PathNames) {
		return c.config.PathNames[index]
	}
	return "modem" + strconv.Itoa(index)
}

func (c *Core) listModems() []wire.ModemStatus {
	modems := make([]wire.ModemStatus, len(c.paths))
	for i := range modems {
		modems[i] = wire.ModemStatus{Name: c.getPathName(i), State: modemAbsent, Transport: c.GetRoute(i).GetTransport()}
	}
	for _, stats := range c.sender.AppendPathStats(make([]bond.PathStats, 0, wire.MaxPaths)) {
		modem := &modems[stats.Path]
		modem.State, modem.Loss, modem.RTTMs = string(stats.State), float32(stats.Loss), uint32(stats.RTT.Milliseconds())
		modem.RateKbps, modem.EstimateKbps = uint32(stats.SendRate/1000), uint32(stats.Capacity/1000)
	}
	return modems
}

func (c *Core) sendStatus(now media.Instant) {
	c.scheduleNextStatus(now)
	// A loss that goes on is reported once in a detailsPeriod. Offline, the spool's state keeps it.
	if (c.report.statusCount%detailsPeriod == 0 || c.sender.IsIdle()) && now < c.onlineUntil {
		c.spool.ReportGaps(func(event media.Frame) (uint32, error) { return c.submitFrame(event, now) })
	}
	status := c.Status(now)
	if !c.sendHeartbeat(now, &status.AgentStatus) {
		if !c.report.advanceStatusCount() && !status.Upload.IsIdle {
			status.Details = nil
		}
		c.sender.SendMessage(status.Encode())
	}
	if c.session.NeedsRekey() {
		c.requestHandshake(now)
	}
}

// FlushStatus sends a status early, unless one has been sent after since. It reports whether the owner has such a status.
func (c *Core) FlushStatus(since media.Instant) bool {
	if c.heartbeat.statusAt <= since {
		c.requestStatus(max(c.now, since+1))
	}
	return c.answeredStatusAt > since
}

func (c *Core) handleNotice(now media.Instant, message []byte) {
	notice, err := wire.ParseNotice(message)
	if err != nil {
		return
	}
	if notice.ClusterTime != 0 {
		c.spool.ReleaseMissingFrames()
		c.answeredStatusAt = max(c.answeredStatusAt, notice.StatusSentAt)
		c.clock.addMeasurement(notice.StatusSentAt, now, notice.ClusterTime, notice.TimeUncertainty)
	}
	if notice.Epoch > c.info.Epoch {
		c.info.Epoch = notice.Epoch
		c.RaiseHighestEpoch(notice.Epoch)
		c.reportSession(now)
	}
	if notice.Epoch != 0 { // The owner repeats it until a status has it.
		c.requestStatus(now)
	}
	if notice.Upload != nil {
		c.applyDirective(now, notice.Upload)
	}
	if notice.NoQuorum {
		c.probeOtherNodes(now)
	}
	if limit := notice.RateLimit; limit != nil {
		c.sender.SetRateLimit(now, *limit)
	}
	c.saveAddresses(&notice)
	c.followSuccessor(now)
}
