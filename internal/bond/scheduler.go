package bond

import (
	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// NextPacket returns the next packet to send, if one is due. Its payload is built in buffer[:0],
// whose capacity should be wire.MaxPlaintextSize.
func (s *Sender) NextPacket(now media.Instant, buffer []byte) (wire.Packet, bool) {
	s.deadline = media.Never
	if !s.hasSession {
		return wire.Packet{}, false
	}
	if s.deferral.rules != (UploadRules{}) {
		s.updateDeferral(now) // A stall changes the paths that the rules allow.
	}
	s.checkAckTimeout(now)
	for _, p := range s.paths {
		p.claim.class = classNone
		s.checkPathTimers(now, p)
		if s.isProbeDue(now, p) {
			return s.buildProbe(now, p, buffer), true
		}
	}
	if len(s.urgentMessages) > 0 {
		if p := s.findFastestPath(); p != nil {
			message := s.urgentMessages[0]
			s.urgentMessages = s.urgentMessages[1:]
			return s.buildSoleMessagePacket(now, p, buffer, message), true
		}
	}
	s.parity.closeBlockIfDue(now, s.tuning.ParityRatio)
	if p, frame, query := s.scheduleLive(now); frame != nil {
		return s.buildDataPacket(now, p, buffer, frame, func() *outgoingFrame {
			return s.findLiveFrame(query)
		}), true
	}
	if p, message := s.scheduleControlMessage(); p != nil {
		return s.buildSoleMessagePacket(now, p, buffer, message), true
	}
	if len(s.Outgoing) > 0 {
		if p := s.findFastestPath(); p != nil {
			return s.buildMessagePacket(now, p, buffer), true
		}
	}
	if p, symbol := s.scheduleParity(now); p != nil {
		return s.buildParityPacket(now, p, buffer, symbol), true
	}
	if p, message := s.scheduleBulkMessage(now); p != nil {
		return s.buildSoleMessagePacket(now, p, buffer, message), true
	}
	if p, frame := s.scheduleBackground(now); frame != nil {
		return s.buildDataPacket(now, p, buffer, frame, func() *outgoingFrame {
			return s.findBackgroundFrame(now, p)
		}), true
	}
	for _, p := range s.paths {
		if size := s.takePaddingSize(now, p); size > 0 {
			return s.buildPaddingPacket(now, p, buffer, size), true
		}
	}
	return s.buildKeepalive(now, buffer)
}

// scheduleLive picks the path with the earliest predicted arrival among those with room in their
// queue. That path skips the bytes that the other paths will deliver sooner once they have room, so
// a slow path takes only the tail of a long backlog and all bytes arrive nearly in order.
func (s *Sender) scheduleLive(now media.Instant) (selected *path, frame *outgoingFrame, query pendingQuery) {
	query = pendingQuery{credit: s.feedback.LiveCredit}
	first := s.findLiveFrame(query)
	if first == nil && s.duplicateResends(now) {
		first = s.findLiveFrame(query)
	}
	if first == nil || s.isWaitingToFillPacket(now, first) {
		return nil, nil, query
	}
	hasLossyPath := s.hasLossyLivePath()
	if hasLossyPath && first.pending.FirstOffset() < int(first.sentEnd) {
		if p := s.selectResendPath(now); p != nil {
			return p, first, query
		}
	}
	earliestArrival := media.Never
	var fullPaths codec.PathMask
	for _, p := range s.paths {
		if p.isStalled || s.isIneligibleForLive(p) {
			continue
		}
		if sendTime := p.claimSendTime(now, s.liveClass(), p.selectLiveQueueTarget(hasLossyPath)); sendTime == media.Never {
			continue
		} else if sendTime > now {
			fullPaths |= 1 << p.id
			s.lowerDeadline(sendTime)
		} else if arrival := p.predictArrival(now); arrival < earliestArrival {
			selected, earliestArrival = p, arrival
		}
	}
	if selected == nil {
		return nil, nil, query
	}
	for _, p := range s.paths {
		if fullPaths.Contains(p.id) {
			// A lossy path leaves no bytes to the others, since its repairs need the time.
			query.skipBytes += int(min(p.forecastBytes(now, earliestArrival.Add(-p.lossPenalty-selected.lossPenalty-p.costPenalty)), maxLiveQueueSize))
		}
	}
	return selected, s.findLiveFrame(query), query
}

// scheduleBackground fills paths that live data leaves idle, up to a queue that barely delays the
// next live frame. Requested frames yield only to watched live data.
func (s *Sender) scheduleBackground(now media.Instant) (*path, *outgoingFrame) {
	if s.deferral.isIdle || s.backfill.isEmpty() && s.findStandbyFrame() == nil {
		return nil, nil
	}
	class, queueTarget := classBackfill, s.tuning.BackfillQueueTarget
	if s.deferral.hasRequestedBacklog {
		if class = classRequested; !s.deferral.isAwake {
			queueTarget = s.tuning.QueueTarget
		}
	}
	for _, p := range s.paths {
		if p.isStalled || s.isIneligibleForBackfill(now, p) {
			continue
		}
		sendTime := p.backfillPacer.findSendTime()
		if sendTime <= now || class == classRequested {
			sendTime = p.claimSendTime(now, class, queueTarget)
		}
		if sendTime > now {
			s.lowerDeadline(sendTime)
		} else if frame := s.findBackgroundFrame(now, p); frame != nil {
			return p, frame
		}
	}
	return nil, nil
}

// findBackgroundFrame returns the frame to send in the capacity of p that live data leaves idle, or nil.
func (s *Sender) findBackgroundFrame(now media.Instant, p *path) *outgoingFrame {
	if frame := s.findStandbyFrame(); frame != nil && !s.isIneligibleForLive(p) {
		return frame
	}
	if s.isTooLossy(p) || s.isBackfillWindowFull(p) {
		return nil
	}
	return s.findBackfillFrame(now, p)
}
