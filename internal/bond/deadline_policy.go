package bond

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/media"
)

const (
	// minSkipAge is the age of the oldest live frame below which no decodable frame is skipped.
	minSkipAge = 400 * time.Millisecond
	// maxCatchUpAge is the age of the oldest live frame above which a queued keyframe always wins.
	maxCatchUpAge = codec.LiveDeadline + 500*time.Millisecond
	// maxLiveQueueSize and maxLiveQueueLength bound the live queue when no keyframe comes.
	maxLiveQueueSize        = 12 << 20
	maxLiveQueueLength      = 1024
	maxHandoverDuration     = 4 * time.Second
	keyframeRequestInterval = time.Second
)

// applyDeadlinePolicy decides which of the queued frames are still sent live.
func (s *Sender) applyDeadlinePolicy(now media.Instant) {
	for series := range s.live {
		s.skipLateFrames(now, &s.live[series])
	}
	s.updateHolds(now)
}

// skipLateFrames moves the rest of a GOP to backfill when skipping to the next keyframe puts
// more frames on time than catching up. It decides as late as it can, since capacity may return.
func (s *Sender) skipLateFrames(now media.Instant, q *liveQueue) {
	for q.frames.Len() > 0 {
		frames := q.frames.Items()
		isOverLimit := s.isOverMemoryLimit(q)
		if frames[0].isDecodable && now.Sub(frames[0].CapturedAt) < minSkipAge && !isOverLimit {
			return
		}
		start, end := 0, 1+slices.IndexFunc(frames[1:], (*outgoingFrame).IsKeyframe)
		switch {
		case isOverLimit && end == 0:
			end, q.isDecodable = len(frames), false
		case end == 0:
			s.requestKeyframeIfBehind(now, q)
			return
		case !isOverLimit:
			start = s.findSkipStart(now, q, end)
		}
		if start == end {
			return
		}
		q.hasSkipped = q.hasSkipped || !q.isHeld()
		q.removeFrames(start, end, s.backfill.adoptFrame)
	}
}

// isOverMemoryLimit reports whether the frames of q need more memory than the sender has, or than the
// receiver grants an unwatched camera. As backfill they need none here and little there. Events are
// too small to matter, and may be alerts.
func (s *Sender) isOverMemoryLimit(q *liveQueue) bool {
	frames := q.frames.Items()
	needsCredit := s.hasSession && !s.feedback.IsWatched && !q.isHeld() && q.series != media.SeriesEvent
	lacksCredit := needsCredit && !frames[len(frames)-1].fitsCredit(s.feedback.LiveCredit)
	return lacksCredit || q.size > maxLiveQueueSize || len(frames) > maxLiveQueueLength
}

// findSkipStart returns the index from which to skip the frames before keyframeIndex, or
// keyframeIndex to skip none.
func (s *Sender) findSkipStart(now media.Instant, q *liveQueue, keyframeIndex int) int {
	frames := q.frames.Items()
	if s.isFirstGOPObsolete(now, q, frames[keyframeIndex]) {
		return 0
	}
	// A new session's capacity estimates may be those of the previous owner's slow port.
	if frames[0].CapturedAt >= q.heldFrom || now.Sub(s.sessionStartedAt) < minSkipAge {
		return keyframeIndex
	}
	start := slices.IndexFunc(frames[:keyframeIndex], func(frame *outgoingFrame) bool { return !frame.pending.IsEmpty() })
	if start < 0 {
		return keyframeIndex
	}
	spareBytes := s.computeSpareBytes(now, q, frames[keyframeIndex])
	pendingBytes, onTimeBytes := 0.0, 0.0
	for _, frame := range frames[start:keyframeIndex] {
		if pendingBytes += float64(frame.pending.Size()); pendingBytes > s.forecastBytes(now, q, frame.CapturedAt.Add(codec.LiveDeadline)) {
			continue
		}
		// Frames that are mostly sent are cheaper to finish than any frame of the next GOP.
		if onTimeBytes += float64(frame.EncodedSize()); pendingBytes <= max(spareBytes, onTimeBytes/2) {
			return keyframeIndex
		}
	}
	// Late frames that make no later frame late are sent too, since a skip is a gap.
	if pendingBytes <= spareBytes {
		return keyframeIndex
	}
	return start
}

// isFirstGOPObsolete reports whether no capacity would make the frames of q before keyframe worth sending live.
func (s *Sender) isFirstGOPObsolete(now media.Instant, q *liveQueue, keyframe *outgoingFrame) bool {
	switch first := q.frames.Items()[0]; {
	case !first.isDecodable:
		return true
	case now.Sub(keyframe.CapturedAt) > maxCatchUpAge+s.clock.ackLag:
		// On a round trip of seconds, the next GOP must not wait for the repair of this one.
		return true
	case q.series == media.SeriesLow:
		// Its old frames are sent for the sake of the later ones, which stand in for main frames that are waiting.
		return now.Sub(keyframe.CapturedAt) > codec.LiveDeadline ||
			first.CapturedAt >= q.heldFrom && !s.live[media.SeriesMain].hasPendingBytesBefore(keyframe.CapturedAt)
	default:
		return first.CapturedAt >= q.heldFrom || now.Sub(first.CapturedAt) > maxCatchUpAge+s.clock.ackLag && !first.pending.IsEmpty()
	}
}

// computeSpareBytes returns how many bytes can precede keyframe before it or one of its predicted
// successors is late.
func (s *Sender) computeSpareBytes(now media.Instant, q *liveQueue, keyframe *outgoingFrame) float64 {
	keyframeBytes := float64(keyframe.pending.Size())
	spareBytes := s.forecastGOPBytes(now, q, keyframe.CapturedAt.Add(codec.LiveDeadline)) - keyframeBytes
	// The GOP has to stay on time only until the keyframe after it can take over the links.
	if span := q.stream.gopDuration - codec.LiveDeadline; span > 0 {
		neededBytes := keyframeBytes + q.stream.deltaRate()*span.Seconds()
		spareBytes = min(spareBytes, s.forecastGOPBytes(now, q, keyframe.CapturedAt.Add(span+codec.LiveDeadline))-neededBytes)
	}
	return spareBytes
}

// forecastBytes returns the bytes of q that can still reach the receiver by deadline. While every
// path is stalled it assumes that they all return now, so that a short silence skips nothing.
func (s *Sender) forecastBytes(now media.Instant, q *liveQueue, deadline media.Instant) float64 {
	hasUsablePath := s.findFastestPath() != nil
	deadline = s.toMappedDeadline(deadline)
	total := 0.0
	for _, p := range s.paths {
		if !hasUsablePath || !p.isDown && !s.isIneligibleForLive(p) {
			total += p.forecastBytes(now, deadline.Add(-p.lossPenalty))
		}
	}
	return max(total-s.sumHigherRates(now, q)*max(deadline.Sub(now), 0).Seconds(), 0)
}

// forecastGOPBytes is forecastBytes for a deadline in the next GOP. It leaves a margin for falling
// capacity, which costs nothing in a lasting shortage and therefore grows in one. It counts on
// half of a path that is probably in a handover.
func (s *Sender) forecastGOPBytes(now media.Instant, q *liveQueue, deadline media.Instant) float64 {
	total := s.forecastBytes(now, q, deadline)
	for _, p := range s.paths {
		if p.isDown && p.wasAcked && now.Sub(p.stalledAt) < min(maxHandoverDuration, p.stalledAt.Sub(p.upSince)) {
			total += p.forecastBytes(now, deadline) / 2
		}
	}
	return total * (s.tuning.SkipCapacityFactor - s.tuning.RepeatedSkipDiscount*q.skipRatio)
}

// toMappedDeadline converts the time by which a viewer needs a frame to the mapped time (see
// sessionClock) by which the receiver needs it. It assumes that the fastest path is symmetric.
func (s *Sender) toMappedDeadline(deadline media.Instant) media.Instant {
	lowestDelay := 2 * codec.LiveDeadline
	for _, p := range s.paths {
		lowestDelay = min(lowestDelay, p.baseDelay())
	}
	return deadline.Add(max(lowestDelay-s.clock.ackLag, 0)/2 - s.tuning.DeadlineMargin)
}

// requestKeyframeIfBehind asks for a keyframe when the queued frames are undecodable or too late.
func (s *Sender) requestKeyframeIfBehind(now media.Instant, q *liveQueue) {
	if q.series != media.SeriesMain || q.isHeld() {
		return
	}
	if s.config.OnKeyframeRequest == nil || now < s.nextKeyframeRequest || !s.hasSession || s.findFastestPath() == nil {
		return
	}
	pendingBytes := q.countPendingBytes()
	oldest := q.frames.Items()[0]
	isLate := float64(oldest.pending.Size()) > s.forecastBytes(now, q, oldest.CapturedAt.Add(codec.LiveDeadline)) ||
		float64(pendingBytes) > s.forecastBytes(now, q, now.Add(codec.LiveDeadline))
	if !q.isDecodable || isLate && pendingBytes > 2*q.stream.keyframeSize {
		s.nextKeyframeRequest = now.Add(keyframeRequestInterval)
		s.config.OnKeyframeRequest()
	}
}
