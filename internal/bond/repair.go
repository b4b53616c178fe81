package bond

import (
	"time"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/bond/estimate"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// ackLossAllowance is how long the absence of all acks is attributed to lost acks.
	ackLossAllowance = 80 * time.Millisecond
	// lossBurstLength is the packets of an ordinary loss burst, and lossBurstSize their link bytes.
	lossBurstLength           = 4
	lossBurstSize             = lossBurstLength * (wire.MaxPlaintextSize + codec.LinkOverhead)
	maxLateAllowance          = 800 * time.Millisecond
	lateAllowanceDecayPackets = 200
	// unwatchedLateAllowance keeps most of a fleet from resending when a node is briefly slow, and the rest when the
	// nodes have no room for a second copy.
	unwatchedLateAllowance = 250 * time.Millisecond
	// staleEstimateAge is the silence after which the old estimates say little about the link.
	staleEstimateAge = 2 * time.Second
	// maxStalledPackets bounds the records of a silent path's probes to those whose ack could still arrive.
	maxStalledPackets = int(OldPortLifetime / outageProbeInterval)
)

// requeueFragments returns the packet's bytes to their frames' pending sets, at most once.
func (packet *sentPacket) requeueFragments() {
	if packet.isRedundant {
		return
	}
	packet.isRedundant = true
	for _, fragment := range packet.fragments[:packet.fragmentCount] {
		fragment.frame.markLost(fragment.bytes)
	}
}

// detectLosses declares the packets lost that were overtaken more than the reorder window before
// ackTime. Their records stay for MaxReorderWindow, so that a late arrival widens the window.
func (p *path) detectLosses(ackTime time.Duration) {
	packets := p.sent.Items()
	resolvedCount := 0
	for index := range len(packets) - len(p.packetsInFlight()) {
		packet := &packets[index]
		if !packet.isAcked && !packet.isLost && ackTime-packet.overtakenAt >= p.ReorderWindow()-estimate.ReorderMargin/2 {
			packet.isLost = true
			packet.requeueFragments()
			p.observeLoss(packet)
		}
		if index == resolvedCount && (packet.isAcked || packet.isLost && ackTime-packet.overtakenAt > estimate.MaxReorderWindow) {
			resolvedCount++
		}
	}
	p.dropRecords(resolvedCount)
}

// observeLoss ignores the losses of an outage, of a dead edge and of MTU probes. An outage's losses can be
// detected after its end, since the first ack may only repeat the arrivals from before it.
func (p *path) observeLoss(packet *sentPacket) {
	outcome := estimate.OutcomeIgnored
	if !p.isDown && packet.SentAt >= p.upSince && !p.suspectsDeadEdge(packet) && int(packet.Size) <= p.mtu.PacketSize()+codec.LinkOverhead {
		p.sampleLoss(1)
		p.queueLimit.ObserveLoss(&packet.Packet)
		outcome = estimate.OutcomeLost
	}
	p.modem.log.SetOutcome(&packet.Packet, outcome)
}

// sampleLoss averages over a window that starts short, so that a lossy path is recognized early.
func (p *path) sampleLoss(sample float64) {
	const minWindowPackets, maxWindowPackets = 30, 200
	p.lossSampleCount = min(max(p.lossSampleCount+1, minWindowPackets), maxWindowPackets)
	p.lossRatio += (sample - p.lossRatio) / float64(p.lossSampleCount)
}

func (p *path) dropRecords(count int) {
	if count > 0 {
		p.replayStart = max(p.replayStart, p.sent.Items()[count-1].LogIndex+1)
	}
	p.sent.DropFirst(count)
	p.firstNumber += wire.PacketNumber(count)
}

// reinjectPackets queues the unacknowledged bytes of this path for the others. The records stay,
// so an ack that comes after all still cancels what has not been resent.
func (p *path) reinjectPackets() {
	p.hasLivePackets = false
	packets := p.sent.Items()
	for index := range packets {
		if packet := &packets[index]; !packet.isAcked {
			packet.requeueFragments()
		}
	}
}

// reinjectSlowPackets queues the packets at the end of a modem queue again, if the path has
// slowed down so much that another one would deliver them far sooner. A higher base delay does not
// count, since the scheduler knew it. Backfill is worth a copy only when no other backfill waits.
// With cross traffic the prediction is too uncertain: copies cost more frames than they save.
func (s *Sender) reinjectSlowPackets(now media.Instant, slow *path) {
	if slow.isStalled || slow.HasCrossTraffic || slow.oldestDeparture == media.Never {
		return
	}
	if slow.hasLivePackets && s.isIneligibleForLive(slow) {
		slow.reinjectPackets()
	}
	alternative := media.Never
	for _, p := range s.paths {
		if p != slow && !p.isStalled {
			margin := s.tuning.ReinjectionGain + slow.getRepairAllowance() + slow.Jitter + p.Jitter + max(slow.delay-p.delay, 0)
			alternative = min(alternative, p.predictArrival(now).Add(margin))
		}
	}
	if slow.busyUntil.Add(slow.delay) <= alternative {
		return
	}
	alternative = alternative.Add(time.Duration(float64(s.countPendingLiveBytes()) / s.sumGoodput() * float64(time.Second)))
	packets := slow.packetsInFlight()
	for index := len(packets) - 1; index >= 0 && packets[index].departure.Add(slow.delay) > alternative; index-- {
		if packets[index].isLive || len(s.backfill.backlog) == 0 {
			packets[index].requeueFragments()
		}
	}
}

// findStallTime returns when the oldest packet in flight on p is overdue. An ack on any path proves
// that at once. Without acks the sender also waits out the ack delay and a lost ack.
func (s *Sender) findStallTime(p *path) media.Instant {
	// Probes that trickle out of a long queue are each on schedule, but data behind them is not.
	if p.HasBase && p.LastDeparture().Sub(p.LastSentAt) > codec.LiveDeadline+p.Jitter+p.predictionError && len(p.packetsInFlight()) > 0 {
		return estimate.DistantPast
	}
	if p.oldestDeparture == media.Never {
		return media.Never
	}
	// The packets queued behind a loss burst expose it by arriving, with no need for a stall.
	burstTime := min(p.busyUntil.Sub(p.oldestDeparture), p.PredictServiceTime(lossBurstSize))
	overdueAt := p.oldestDeparture.Add(p.delay + p.Jitter + s.tuning.OverdueThreshold + burstTime)
	if provenAt := overdueAt.Add(p.getRepairAllowance()); provenAt <= s.clock.reportedUntil {
		return provenAt
	}
	return overdueAt.Add(p.getLateAllowance() + s.getAckTimeout())
}

// getAckTimeout returns how long after an arrival, in mapped time, some ack should have reported it.
func (s *Sender) getAckTimeout() time.Duration {
	return s.clock.ackLag + s.maxAckDelay() + ackLossAllowance
}

// getLateAllowance returns the extra time for which a packet may be missing while no ack comes.
func (p *path) getLateAllowance() time.Duration { return max(p.lateAllowance, p.getRepairAllowance()) }

// getRepairAllowance returns the extra time for which a packet may be missing from acks. Those show that the owner has not paused.
func (p *path) getRepairAllowance() time.Duration {
	allowance := max(p.predictionError, p.getRetransmissionAllowance())
	if p.isUnwatched || p.isInShortage {
		return max(allowance, p.lateAllowance, unwatchedLateAllowance)
	}
	return max(allowance, p.lateAllowance-p.pauseAllowance)
}

// raiseLateAllowance keeps an overloaded node, which reads packets late, from getting them twice.
func (p *path) raiseLateAllowance(now media.Instant, wasOwnerSilent bool) {
	step := min(now.Sub(p.stalledAt)+p.tuning.OverdueThreshold, maxLateAllowance/2) / 2
	repairAllowance := p.lateAllowance - p.pauseAllowance
	if !wasOwnerSilent || p.HasCrossTraffic { // Other flows delay the acks too.
		repairAllowance += step
	}
	p.lateAllowance, p.isStallSpurious = min(p.lateAllowance+step, maxLateAllowance), false
	p.pauseAllowance = max(p.lateAllowance-repairAllowance, 0)
}

func (p *path) markStalled(now, silentSince media.Instant) {
	p.isStalled, p.stalledAt, p.rebindCount, p.hasMissedHandshake, p.isAbandoned = true, now, 0, false, false
	p.nextRebind = silentSince.Add(p.rebindInterval())
}

// checkPathTimers stalls a path whose packets are overdue, and rebinds one that stays silent.
func (s *Sender) checkPathTimers(now media.Instant, p *path) {
	if !p.isStalled {
		if stallTime := s.findStallTime(p); now < stallTime {
			s.lowerDeadline(stallTime)
			return
		}
		p.markStalled(now, now.Add(-p.rebindInterval()/3))
		p.reinjectPackets()
	}
	s.checkRebindTimer(now, p)
}
