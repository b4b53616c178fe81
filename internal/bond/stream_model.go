package bond

import (
	"time"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/media"
)

// meanRateWindow is the time constant of a series' mean rate. It spans a few GOPs.
const meanRateWindow = 6 * time.Second

// streamModel predicts the next frames of a series from its previous ones.
type streamModel struct {
	lastSequence                 media.Sequence
	lastFrameAt, lastKeyframeAt  media.Instant
	frameInterval, gopDuration   time.Duration
	deltaFrameSize, keyframeSize int
	// recentBytes and recentSeconds are the decaying sums whose ratio is the mean rate.
	recentBytes, recentSeconds float64
}

func (m *streamModel) observeFrame(frame *LiveFrame) {
	m.lastSequence = frame.Sequence
	if frame.Track == media.TrackPosition {
		return
	}
	if m.keyframeSize > 0 {
		interval := min(max(frame.CapturedAt.Sub(m.lastFrameAt), 0), time.Second)
		m.frameInterval += (interval - m.frameInterval) / 16
		decay := 1 - float64(interval)/float64(meanRateWindow)
		m.recentBytes = m.recentBytes*decay + float64(frame.EncodedSize())
		m.recentSeconds = m.recentSeconds*decay + interval.Seconds()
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

// isFlowing reports whether the source has produced a frame within the live deadline.
func (m *streamModel) isFlowing(now media.Instant) bool {
	return m.keyframeSize > 0 && now.Sub(m.lastFrameAt) < codec.LiveDeadline
}

// estimateRate returns the mean bytes per second of the series, or zero if its source has stopped.
func (m *streamModel) estimateRate(now media.Instant) float64 {
	if !m.isFlowing(now) {
		return 0
	}
	return m.recentBytes / max(m.recentSeconds, minSkipAge.Seconds())
}
