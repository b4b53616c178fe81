package bond

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// minSkipAge is the age of the oldest live frame below which no decodable frame is skipped.
	minSkipAge = 400 * time.Millisecond
	// maxCatchUpAge is the age of the oldest live frame above which a queued keyframe always wins.
	maxCatchUpAge = LiveDeadline + 500*time.Millisecond
	// maxLiveQueueSize and maxLiveQueueLength bound the live queue when no keyframe comes.
	maxLiveQueueSize        = 12 << 20
	maxLiveQueueLength      = 1024
	maxHandoverDuration     = 4 * time.Second
	keyframeRequestInterval = time.Second
)

// streamModel predicts the encoder's next frames from its previous ones.
type streamModel struct {
	lastSequence                 media.Sequence
	lastFrameAt, lastKeyframeAt  media.Instant
	frameInterval, gopDuration   time.Duration
	deltaFrameSize, keyframeSize int
}

func (m *streamModel) observeFrame(frame *LiveFrame) {
	m.lastSequence = frame.Sequence
	if frame.Track != media.TrackVideo {
		return
	}
	if m.keyframeSize > 0 {
		m.frameInterval += (min(frame.CapturedAt.Sub(m.lastFrameAt), time.Second) - m.frameInterval) / 16
	}
	m.lastFrameAt = frame.CapturedAt
	if !frame.IsKeyframe() {
		m.deltaFrameSize += (frame.EncodedSize() - m.deltaFrameSize) / 16
		return
	}
	if m.keyframeSize > 0 {
		m.gopDuration = frame.CapturedAt.Sub(m.lastKeyframeAt)
	}
	m.lastKeyframeAt, m.keyframeSize = frame.CapturedAt, frame.EncodedSize()
}

// deltaRate returns the bytes per second that the encoder produces between keyframes.
func (m *streamModel) deltaRate() float64 {
	return float64(m.deltaFrameSize) / max(m.frameInterval, time.Millisecond).Seconds()
}

// applyDeadlinePolicy moves the rest of a GOP to backfill when skipping to the next keyframe puts
// more frames on time than catching up. It decides as late as it can, since capacity may return.
func (s *Sender) applyDeadlinePolicy(now media.Instant) {
	for s.live.frames.len() > 0 {
		frames := s.live.frames.items()
		isOverLimit := s.isOverMemoryLimit()
		if frames[0].isDecodable && now.Sub(frames[0].CapturedAt) < minSkipAge && !isOverLimit {
			return
		}
		start, end := 0, 1+slices.IndexFunc(frames[1:], (*outgoingFrame).IsKeyframe)
		switch {
		case isOverLimit && end == 0:
			end, s.live.isDecodable = len(frames), false
		case end == 0:
			s.requestKeyframeIfBehind(now)
			return
		case !isOverLimit:
			start = s.findSkipStart(now, end)
		}
		if start == end {
			return
		}
		s.live.hasSkipped = true
		s.live.removeFrames(start, end, s.backfill.adoptFrame)
	}
}

// isOverMemoryLimit reports whether live frames need more memory than the sender has, or than the
// receiver grants an unwatched camera. As backfill they need none here and little there.
func (s *Sender) isOverMemoryLimit() bool {
	frames := s.live.frames.items()
	lacksCredit := s.hasSession && !s.feedback.isWatched && !frames[len(frames)-1].fitsCredit(s.feedback.liveCredit)
	return lacksCredit || s.live.size > maxLiveQueueSize || len(frames) > maxLiveQueueLength
}

// findSkipStart returns the index from which to skip the frames before keyframeIndex, or
// keyframeIndex to skip none.
func (s *Sender) findSkipStart(now media.Instant, keyframeIndex int) int {
	frames := s.live.frames.items()
	if !frames[0].isDecodable || now.Sub(frames[0].CapturedAt) > maxCatchUpAge+s.clock.ackLag && !frames[0].pending.isEmpty() {
		return 0
	}
	start := slices.IndexFunc(frames[:keyframeIndex], func(frame *outgoingFrame) bool { return !frame.pending.isEmpty() })
	if start < 0 {
		return keyframeIndex
	}
	spareBytes := s.computeSpareBytes(now, frames[keyframeIndex:])
	pendingBytes, onTimeBytes := 0.0, 0.0
	for _, frame := range frames[start:keyframeIndex] {
		if pendingBytes += float64(frame.pending.size()); pendingBytes > s.forecastBytes(now, frame.CapturedAt.Add(LiveDeadline)) {
			continue
		}
		// Frames that are mostly sent are cheaper to finish than any frame of the next GOP.
		if onTimeBytes += float64(frame.EncodedSize()); pendingBytes <= max(spareBytes, onTimeBytes/2) {
			return keyframeIndex
		}
	}
	return start
}

// computeSpareBytes returns how many bytes can precede frames, which start with a keyframe, before
// one of them or of their predicted successors is late.
func (s *Sender) computeSpareBytes(now media.Instant, frames []*outgoingFrame) float64 {
	keyframe := frames[0]
	keyframeBytes := float64(keyframe.pending.size())
	spareBytes := s.forecastGOPBytes(now, keyframe.CapturedAt.Add(LiveDeadline)) - keyframeBytes
	// The GOP has to stay on time only until the keyframe after it can take over the links.
	if span := s.live.stream.gopDuration - LiveDeadline; span > 0 {
		neededBytes := keyframeBytes + s.live.stream.deltaRate()*span.Seconds()
		spareBytes = min(spareBytes, s.forecastGOPBytes(now, keyframe.CapturedAt.Add(span+LiveDeadline))-neededBytes)
	}
	return spareBytes
}

// forecastBytes returns the frame bytes that can still reach the receiver by deadline. While every
// path is stalled it assumes that they all return now, so that a short silence skips nothing.
func (s *Sender) forecastBytes(now, deadline media.Instant) float64 {
	hasUsablePath := s.findFastestPath() != nil
	deadline = s.toMappedDeadline(deadline)
	total := 0.0
	for _, p := range s.paths {
		if !hasUsablePath || !p.isDown && !s.isUnfitForLive(p) {
			total += p.forecastBytes(now, deadline)
		}
	}
	return total
}

// forecastGOPBytes is forecastBytes for a deadline in the next GOP. It leaves a margin for falling
// capacity, which costs nothing in a lasting shortage and therefore grows in one. It counts on
// half of a path that is probably in a handover.
func (s *Sender) forecastGOPBytes(now, deadline media.Instant) float64 {
	total := s.forecastBytes(now, deadline)
	for _, p := range s.paths {
		if p.isDown && p.wasAcked && now.Sub(p.stalledAt) < min(maxHandoverDuration, p.stalledAt.Sub(p.upSince)) {
			total += p.forecastBytes(now, deadline) / 2
		}
	}
	return total * (s.tuning.SkipCapacityFactor - s.tuning.RepeatedSkipDiscount*s.live.skipRatio)
}

// toMappedDeadline converts the time by which a viewer needs a frame to the mapped time (see
// sessionClock) by which the receiver needs it. It assumes that the fastest path is symmetric.
func (s *Sender) toMappedDeadline(deadline media.Instant) media.Instant {
	lowestDelay := 2 * LiveDeadline
	for _, p := range s.paths {
		lowestDelay = min(lowestDelay, p.delay)
	}
	return deadline.Add(max(lowestDelay-s.clock.ackLag, 0)/2 - s.tuning.DeadlineMargin)
}

// requestKeyframeIfBehind asks for a keyframe when the queued frames are undecodable or too late.
func (s *Sender) requestKeyframeIfBehind(now media.Instant) {
	if s.config.OnKeyframeRequest == nil || now < s.nextKeyframeRequest || !s.hasSession || s.findFastestPath() == nil {
		return
	}
	pendingBytes := s.live.countPendingBytes()
	oldest := s.live.frames.items()[0]
	isLate := float64(oldest.pending.size()) > s.forecastBytes(now, oldest.CapturedAt.Add(LiveDeadline)) ||
		float64(pendingBytes) > s.forecastBytes(now, now.Add(LiveDeadline))
	if !s.live.isDecodable || isLate && pendingBytes > 2*s.live.stream.keyframeSize {
		s.nextKeyframeRequest = now.Add(keyframeRequestInterval)
		s.config.OnKeyframeRequest()
	}
}
