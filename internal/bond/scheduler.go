package bond

import (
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
	for _, p := range s.paths {
		s.checkPathTimers(now, p)
		if s.isProbeDue(now, p) {
			return s.buildProbe(now, p, buffer), true
		}
	}
	s.parity.closeBlockIfDue(now, s.tuning.ParityRatio)
	if p, frame, skipBytes := s.scheduleLive(now); frame != nil {
		return s.buildDataPacket(now, p, buffer, frame, func() *outgoingFrame {
			return s.live.findPending(skipBytes, s.feedback.liveCredit)
		}), true
	}
	if len(s.outgoing) > 0 {
		if p := s.findFastestPath(); p != nil {
			return s.buildMessagePacket(now, p, buffer), true
		}
	}
	if p, shard := s.scheduleParity(now); p != nil {
		return s.buildParityPacket(now, p, buffer, shard), true
	}
	if p, frame := s.scheduleBackfill(now); frame != nil {
		return s.buildDataPacket(now, p, buffer, frame, func() *outgoingFrame {
			return s.backfill.findPending(now, p, s.feedback.backfillCredit)
		}), true
	}
	for _, p := range s.paths {
		if size := s.takePaddingSize(now, p); size > 0 {
			return s.buildPaddingPacket(now, p, buffer, size), true
		}
	}
	return wire.Packet{}, false
}

// scheduleLive picks the path with the earliest predicted arrival among those with room in their
// queue. That path skips the bytes that the other paths will deliver sooner once they have room, so
// a slow path takes only the tail of a long backlog and all bytes arrive nearly in order.
func (s *Sender) scheduleLive(now media.Instant) (selected *path, frame *outgoingFrame, skipBytes int) {
	if frame = s.live.findPending(0, s.feedback.liveCredit); frame == nil {
		return nil, nil, 0
	}
	earliestArrival := media.Never
	var fullPaths pathMask
	for _, p := range s.paths {
		if sendTime := p.findSendTime(now, s.tuning.QueueTarget); sendTime == media.Never || s.isTooSlowForLive(p) {
			continue
		} else if sendTime > now {
			fullPaths |= 1 << p.id
			s.lowerDeadline(sendTime)
		} else if arrival := p.predictArrival(now); arrival < earliestArrival {
			selected, earliestArrival = p, arrival
		}
	}
	if selected == nil {
		return nil, nil, 0
	}
	for _, p := range s.paths {
		if fullPaths.contains(p.id) {
			skipBytes += int(min(p.forecastBytes(now, earliestArrival.Add(-p.lossPenalty)), maxLiveQueueSize))
		}
	}
	if skipBytes == 0 {
		return selected, frame, 0
	}
	if frame = s.live.findPending(skipBytes, s.feedback.liveCredit); frame == nil || s.isTooRisky(now, selected, frame) {
		return nil, nil, 0
	}
	return selected, frame, skipBytes
}

// scheduleBackfill fills paths that live data leaves idle, up to a queue that barely delays the
// next live frame.
func (s *Sender) scheduleBackfill(now media.Instant) (*path, *outgoingFrame) {
	if s.backfill.isEmpty() {
		return nil, nil
	}
	for _, p := range s.paths {
		if sendTime := p.findSendTime(now, s.tuning.BackfillQueueTarget); sendTime > now {
			s.lowerDeadline(sendTime)
		} else if frame := s.backfill.findPending(now, p, s.feedback.backfillCredit); frame != nil {
			return p, frame
		}
	}
	return nil, nil
}

// isTooSlowForLive reports whether p would put frames at risk that a far better path can carry.
func (s *Sender) isTooSlowForLive(p *path) bool {
	const maxLiveDelay = LiveDeadline * 4 / 5
	const negligibleRateDivisor = 5
	fastest := s.findFastestPath()
	return p.worstDelay > 2*fastest.worstDelay &&
		(p.worstDelay > maxLiveDelay || p.worstDelay > maxLiveDelay/2 && p.goodput < fastest.goodput/negligibleRateDivisor)
}

// isTooRisky reports whether p is much worse than the fastest path, and could make frame late.
func (s *Sender) isTooRisky(now media.Instant, p *path, frame *outgoingFrame) bool {
	fastest := s.findFastestPath()
	return p.worstDelay > 3*fastest.worstDelay && max(now, p.busyUntil).Add(p.worstDelay+fastest.delay) > frame.CapturedAt.Add(LiveDeadline)
}

// findFastestPath returns the usable path with the lowest delay, or nil.
func (s *Sender) findFastestPath() *path {
	var fastest *path
	for _, p := range s.paths {
		if !p.isStalled && (fastest == nil || p.worstDelay < fastest.worstDelay) {
			fastest = p
		}
	}
	return fastest
}
