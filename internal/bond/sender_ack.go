package bond

import (
	"bytes"
	"time"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/bond/estimate"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// HandlePacket processes an authenticated packet of the current session. It keeps no reference to
// the payload. now must not be earlier than the packet's arrival.
func (s *Sender) HandlePacket(now media.Instant, packet wire.Packet) error {
	if !s.hasSession {
		return nil
	}
	if len(packet.Payload) > 0 && packet.Payload[0]&codec.MessageFlag != 0 {
		s.Incoming = bytes.Clone(packet.Payload[1:])
		return nil
	}
	input := codec.Decoder{Data: packet.Payload}
	header := input.ReadAckHeader()
	var outcomes [codec.MaxOutcomesPerAck]codec.Outcome
	for index := range min(header.OutcomeCount, len(outcomes)) {
		outcomes[index] = input.ReadOutcome()
	}
	if input.Failed || header.OutcomeCount > len(outcomes) {
		return codec.NewMalformedError("ack header", packet)
	}
	s.clock.observeAck(now, header.SentAt)
	if header.SentAt >= s.feedback.SentAt {
		s.feedback = header
	}
	for len(input.Data) > 0 {
		s.applyArrivalBlock(&input, header.SentAt)
	}
	wasOffline := s.findFastestPath() == nil
	s.updateDeferral(now)
	for _, p := range s.presentPaths {
		if !p.isDormant || p.hasProgress {
			s.updatePath(now, p)
		}
	}
	s.divideGoodput(now)
	s.updateCostPenalties(now)
	for _, p := range s.paths {
		s.reinjectSlowPackets(now, p)
	}
	s.updateQueues(now, header.FirstOutcomeIndex, outcomes[:header.OutcomeCount])
	if wasOffline {
		s.applyDeadlinePolicy(now)
	}
	if input.Failed {
		return codec.NewMalformedError("arrival block", packet)
	}
	return nil
}

func (s *Sender) applyArrivalBlock(input *codec.Decoder, ackTime time.Duration) {
	block, count := input.ReadBlockHeader()
	p := s.pathsByID[block.Path]
	entry := codec.Arrival{Time: int64(ackTime / codec.TimeUnit)}
	for offset := range wire.PacketNumber(count) {
		if entry = input.ReadArrival(entry.Time); input.Failed {
			return
		}
		if number := block.First + offset; p != nil && entry.Status != codec.StatusMissing && number >= p.firstNumber && number < p.nextNumber() {
			p.applyArrival(number, entry.Status, time.Duration(entry.Time)*codec.TimeUnit)
		}
	}
}

func (p *path) applyArrival(number wire.PacketNumber, status codec.ArrivalStatus, arrivedAt time.Duration) {
	packets := p.sent.Items()
	packet := &packets[number-p.firstNumber]
	if packet.isAcked {
		return
	}
	packet.isAcked = true
	p.modem.log.SetOutcome(&packet.Packet, estimate.OutcomeDelivered)
	if status == codec.StatusRefused {
		packet.requeueFragments()
	} else {
		for _, fragment := range packet.fragments[:packet.fragmentCount] {
			fragment.frame.markAcked(fragment.bytes)
		}
	}
	if number < p.ackedEnd {
		p.ObserveReordered(arrivedAt - packet.overtakenAt)
		return
	}
	for skipped := max(p.ackedEnd, p.firstNumber); skipped < number; skipped++ {
		packets[skipped-p.firstNumber].overtakenAt = arrivedAt
		p.mtu.ObserveLoss(&packets[skipped-p.firstNumber].Packet)
	}
	p.observeAckedPort(packet)
	p.sampleLoss(0)
	p.isStallSpurious = p.isStallSpurious || p.isStalled && number == p.ackedEnd && packet.fragmentCount > 0
	p.lateAllowance -= p.lateAllowance / lateAllowanceDecayPackets
	p.pauseAllowance -= p.pauseAllowance / lateAllowanceDecayPackets
	if isLowered := p.mtu.ObserveDelivery(&packet.Packet); isLowered {
		p.forgetLosses() // The packet size explains them.
	}
	if status != codec.StatusReordered {
		p.ObserveInOrder()
		p.sampleArrival(packet, arrivedAt, number == p.sampledEnd)
		p.queueLimit.ObserveDelivery(&packet.Packet, int(min(p.Rate*p.LastDeparture().Sub(packet.SentAt).Seconds(), estimate.MaxQueueLimit)))
		if packet.isPortProbe && p.isDown {
			p.holdsProbes = number == p.sampledEnd
		}
		p.sampledEnd, p.sampledLogEnd = number+1, packet.LogIndex+1
	}
	p.ackedEnd, p.hasProgress = number+1, true
	p.replayStart = packet.LogIndex + 1
}

// sampleArrival passes a packet that arrived in order to the estimator. On a path that reorders, two neighbors arrive in
// order mostly when they are far apart, so a sample there also covers the overtaken packets since the previous one.
func (p *path) sampleArrival(packet *sentPacket, arrivedAt time.Duration, isConsecutive bool) {
	start := p.replayStart
	if p.ReorderWindow() > estimate.ReorderMargin && !p.isStalled {
		start, isConsecutive = p.sampledLogEnd, true
	}
	p.ObserveArrival(&packet.Packet, arrivedAt, isConsecutive, p.modem.log.ListRange(start, packet.LogIndex))
}

// updatePath brings a path's losses, predictions and state up to date after an ack.
func (s *Sender) updatePath(now media.Instant, p *path) {
	if p.HasBase {
		p.limitBaseDelay(s.clock.origin)
		p.delay = max(s.clock.origin.Sub(p.DepartureOrigin), 0) + p.CrossDelay
	}
	p.isUnwatched, p.isInShortage = !s.feedback.IsWatched, s.hasLowestLimit(now)
	p.predictionError = max(p.baseDelay()+s.clock.ackLag-s.tuning.FreshFeedbackDelay, 0) / 2
	p.detectLosses(s.feedback.SentAt)
	p.modem.policer.ObserveOutcomes(&p.modem.log, &p.tuning.Estimator)
	p.backfillPacer.observeCrossDelay(now, p.CrossDelay, p.baseDelay()+s.tuning.UnwatchedAckDelay, s.tuning.BackfillCrossDelay)
	p.backfillPacer.share = max(p.backfillPacer.share, s.selectMinBackfillShare(p))
	p.updateCosts()
	p.predictDepartures(s.clock.reportedUntil)
	if p.hasProgress {
		if p.isDown {
			p.upSince = now
		}
		p.hasProgress, p.wasAcked, p.isDown, p.needsAck = false, true, false, false
		if p.isStallSpurious {
			p.raiseLateAllowance(now, s.clock.wasSilentAt(p.stalledAt))
		}
		if p.isStalled = p.isStalled && s.findStallTime(p) <= now; p.isStalled {
			p.markStalled(now, now)
		} else {
			p.endSearch(p.port)
		}
	}
}
