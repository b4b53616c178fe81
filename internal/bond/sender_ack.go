package bond

import (
	"bytes"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// HandlePacket processes an authenticated packet of the current session. It keeps no reference to
// the payload. now must not be earlier than the packet's arrival.
func (s *Sender) HandlePacket(now media.Instant, packet wire.Packet) error {
	if !s.hasSession {
		return nil
	}
	if len(packet.Payload) > 0 && packet.Payload[0]&messageFlag != 0 {
		s.incoming = bytes.Clone(packet.Payload[1:])
		return nil
	}
	input := decoder{data: packet.Payload, format: s.format}
	header := input.readAckHeader()
	var outcomes [maxOutcomesPerAck]outcome
	for index := range min(header.outcomeCount, len(outcomes)) {
		outcomes[index] = input.readOutcome()
	}
	if input.failed || header.outcomeCount > len(outcomes) {
		return newMalformedError("ack header", packet)
	}
	s.clock.observeAck(now, header.sentAt)
	if header.sentAt >= s.feedback.sentAt {
		s.feedback = header
	}
	for len(input.data) > 0 {
		s.applyArrivalBlock(&input, header.sentAt)
	}
	wasOffline := s.findFastestPath() == nil
	for _, p := range s.paths {
		s.updatePath(now, p)
	}
	s.divideGoodput(now)
	s.updateCostPenalties(now)
	for _, p := range s.paths {
		s.reinjectSlowPackets(now, p)
	}
	s.updateQueues(now, header.firstOutcomeIndex, outcomes[:header.outcomeCount])
	if wasOffline {
		s.applyDeadlinePolicy(now)
	}
	if input.failed {
		return newMalformedError("arrival block", packet)
	}
	return nil
}

func (s *Sender) applyArrivalBlock(input *decoder, ackTime time.Duration) {
	block, count := input.readBlockHeader()
	p := s.pathsByID[block.path]
	entry := arrival{time: int64(ackTime / timeUnit)}
	for offset := range wire.PacketNumber(count) {
		if entry = input.readArrival(entry.time); input.failed {
			return
		}
		if number := block.first + offset; p != nil && entry.status != statusMissing && number >= p.firstNumber && number < p.nextNumber() {
			p.applyArrival(number, entry.status, time.Duration(entry.time)*timeUnit)
		}
	}
}

func (p *path) applyArrival(number wire.PacketNumber, status arrivalStatus, arrivedAt time.Duration) {
	packets := p.sent.items()
	packet := &packets[number-p.firstNumber]
	if packet.isAcked {
		return
	}
	packet.isAcked = true
	p.modem.log.setFate(packet, fateDelivered)
	if status == statusRefused {
		packet.requeueFragments()
	} else {
		for _, fragment := range packet.fragments[:packet.fragmentCount] {
			fragment.frame.markAcked(fragment.bytes)
		}
	}
	if number < p.ackedEnd {
		p.observeReordered(arrivedAt - packet.overtakenAt)
		return
	}
	for skipped := max(p.ackedEnd, p.firstNumber); skipped < number; skipped++ {
		packets[skipped-p.firstNumber].overtakenAt = arrivedAt
		p.mtu.observeLoss(&packets[skipped-p.firstNumber])
	}
	p.observeAckedPort(packet)
	p.sampleLoss(0)
	p.isStallSpurious = p.isStallSpurious || p.isStalled && number == p.ackedEnd && packet.fragmentCount > 0
	p.lateAllowance -= p.lateAllowance / lateAllowanceDecayPackets
	if isLowered := p.mtu.observeDelivery(packet); isLowered {
		// The packet size explains the losses so far.
		p.lossRatio, p.lossSampleCount, p.queueLimit = 0, 0, newQueueLimiter()
		p.modem.policer = policer{nextIndex: p.modem.log.end()}
	}
	if status != statusReordered {
		p.observeInOrder()
		p.observeArrival(packet, arrivedAt, number == p.sampledEnd, p.modem.log.listRange(p.replayStart, packet.logIndex))
		p.queueLimit.observeDelivery(packet, int(min(p.rate*toSeconds(p.lastDeparture().Sub(packet.sentAt)), maxQueueLimit)))
		if packet.isPortProbe && p.isDown {
			p.holdsProbes = number == p.sampledEnd
		}
		p.sampledEnd = number + 1
	}
	p.ackedEnd, p.hasProgress = number+1, true
	p.replayStart = packet.logIndex + 1
}

// updatePath brings a path's losses, predictions and state up to date after an ack.
func (s *Sender) updatePath(now media.Instant, p *path) {
	if p.hasBase {
		p.limitBaseDelay(s.clock.origin)
		p.delay = max(s.clock.origin.Sub(p.departureOrigin), 0) + p.crossDelay
	}
	p.isUnwatched = !s.feedback.isWatched
	p.predictionError = max(p.baseDelay()+s.clock.ackLag-s.tuning.FreshFeedbackDelay, 0) / 2
	p.detectLosses(s.feedback.sentAt)
	p.modem.policer.observeFates(&p.modem.log, p.tuning)
	p.backfillPacer.observeCrossDelay(now, p.crossDelay, p.baseDelay()+s.tuning.UnwatchedAckDelay, s.tuning.BackfillCrossDelay)
	p.backfillPacer.share = max(p.backfillPacer.share, s.selectMinBackfillShare(p))
	p.updateCosts()
	p.predictDepartures(s.clock.reportedUntil)
	if p.hasProgress {
		if p.isDown {
			p.upSince = now
		}
		p.hasProgress, p.wasAcked, p.isDown = false, true, false
		if p.isStallSpurious {
			p.raiseLateAllowance(now)
		}
		if p.isStalled = p.isStalled && s.findStallTime(p) <= now; p.isStalled {
			p.markStalled(now, now)
		} else {
			p.endSearch(p.port)
		}
	}
}
