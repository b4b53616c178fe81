package bond

import (
	"time"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/bond/estimate"
	"example.com/fieldcam/internal/media"
)

const (
	// fastProbeInterval applies early in a stall, and while a step in delay is unconfirmed.
	fastProbeInterval = 30 * time.Millisecond
	fastProbeDuration = time.Second
	// probeShareDivisor keeps fast probes to that fraction of a narrow link.
	probeShareDivisor = 8
	// outageProbeInterval applies until a stall has lasted outageProbeDuration, and for a watched camera until it ends.
	outageProbeInterval = 55 * time.Millisecond
	outageProbeDuration = 30 * time.Second
	// probeTimerSlack lets a probe wait for a poll that a frame or an ack causes anyway.
	probeTimerSlack = 35 * time.Millisecond
	// capacityProbeLength is the number of back-to-back packets that measure an idle path.
	capacityProbeLength = 2
)

func (p *path) selectProbeInterval(now media.Instant) time.Duration {
	switch stallDuration := now.Sub(p.stalledAt); {
	case p.isStalled && stallDuration < fastProbeDuration, !p.isStalled && p.SuspectsDelayStep():
		return min(max(fastProbeInterval, p.PredictServiceTime(probeShareDivisor*codec.ProbeSize)), outageProbeInterval)
	case p.isStalled && (stallDuration < outageProbeDuration || !p.isUnwatched) && !p.holdsProbes:
		return outageProbeInterval
	}
	return codec.ProbeInterval
}

// isProbeDue places probes after a pause in sending, where they are likely to find the queue empty.
func (s *Sender) isProbeDue(now media.Instant, p *path) bool {
	if p.burstProbeCount > 0 || p.needsProbe {
		return true
	}
	dueAt := max(p.lastProbeAt.Add(p.selectProbeInterval(now)), p.lastPacketAt.Add(estimate.MinIdleGap*3/2))
	if s.deferral.isIdle {
		dueAt = p.lastPacketAt.Add(p.selectIdleProbeInterval(now))
	}
	s.lowerDeadline(dueAt.Add(probeTimerSlack))
	return now >= dueAt
}

// takePaddingSize returns the size of a padding packet that p should send now, or zero. Padding
// tests a larger MTU, or measures a path that the scheduler has left idle while video flows.
func (s *Sender) takePaddingSize(now media.Instant, p *path) int {
	if p.isStalled || s.findOldestLiveCapture() == media.Never {
		return 0
	}
	if size := p.mtu.TakeProbeSize(now); size > 0 {
		return size
	}
	if now.Sub(p.lastDataAt) >= s.tuning.CapacityProbeInterval && p.busyUntil <= now && s.needsMoreCapacity(p) {
		p.lastDataAt, p.pendingPaddingCount = now, capacityProbeLength
	}
	if p.pendingPaddingCount == 0 {
		return 0
	}
	p.pendingPaddingCount--
	return p.mtu.PacketSize()
}

// needsMoreCapacity reports whether the paths other than idle have little headroom over the video.
func (s *Sender) needsMoreCapacity(idle *path) bool {
	const headroomFactor = 2.5
	return s.sumGoodput()-idle.goodput < headroomFactor*s.estimateMainRate()
}
