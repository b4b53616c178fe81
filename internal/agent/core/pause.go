package core

import (
	"cmp"
	"time"

	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/media"
)

const (
	// A step between two frames is a pause if it exceeds both minPause and pauseFrameCount mean steps.
	minPause        = 500 * time.Millisecond
	pauseFrameCount = 3
	// meanStepDivisor is the inverse of the weight of a step in the moving mean.
	meanStepDivisor = 8
	// maxDeferredEvents limits pauseDetector.deferred. The oldest are dropped, like the frames around them.
	maxDeferredEvents = 1024
)

// pauseDetector follows the frame rate of one track.
type pauseDetector struct {
	// previous has the time fields of the latest frame, or is zero.
	previous media.Frame
	meanStep time.Duration
	// deferred has the events that are not submitted yet, oldest first.
	deferred []media.Frame
}

func computeMaxStep(meanStep time.Duration) time.Duration {
	return max(minPause, pauseFrameCount*meanStep)
}

// IsPause reports whether silence is longer than a step between two frames of track can be.
func (c *Core) IsPause(track media.Track, silence time.Duration) bool {
	return silence > computeMaxStep(c.pauseDetectors[track.Series()].meanStep)
}

// reportPause submits a media.Pause if frame ends one, or a media.Loss if the frames before it were lost.
// The cluster's index shows none below media.MaxFrameInterval.
func (c *Core) reportPause(frame media.Frame, followsLoss, mayFollowLoss bool) error {
	if frame.Track != media.TrackVideo && frame.Track != media.TrackAudio {
		return nil
	}
	series := frame.Track.Series()
	detector := &c.pauseDetectors[series]
	previous := detector.previous
	if detector.previous = (media.Frame{Flags: frame.Flags, CaptureTime: frame.CaptureTime}); previous.CaptureTime == 0 {
		return nil
	}
	step := c.spool.Resolve(spool.Record{Frame: frame}).CaptureTime.Sub(c.spool.Resolve(spool.Record{Frame: previous}).CaptureTime)
	meanStep := cmp.Or(detector.meanStep, step)
	limit := computeMaxStep(meanStep)
	detector.meanStep = meanStep + (min(max(step, 0), limit)-meanStep)/meanStepDivisor
	if step <= limit {
		return nil
	}
	times := media.TimeRange{Start: frame.CaptureTime.Add(-step) + 1, End: frame.CaptureTime}
	var payloads [][]byte
	if followsLoss {
		payloads = append(payloads, media.Loss{Series: series, Times: times, FrameCount: uint32((step+meanStep/2)/meanStep - 1)}.Encode())
	}
	// Only a pause takes a short step out of the saved times, since a loss may span frames that were uploaded.
	if !followsLoss || step <= media.MaxFrameInterval {
		payloads = append(payloads, media.Pause{Series: series, Times: times}.Encode())
	}
	flags := media.FlagKeyframe | frame.Flags&media.FlagEstimatedTime | (frame.Flags|previous.Flags)&spool.FlagEstimatedBySource
	if mayFollowLoss && !followsLoss {
		flags |= spool.FlagEstimatedBySource // The timeline shows an estimated pause as unknown.
	}
	for _, payload := range payloads {
		detector.deferred = append(detector.deferred[max(0, len(detector.deferred)+1-maxDeferredEvents):], media.Frame{
			Track:           media.TrackEvent,
			Flags:           flags,
			CaptureTime:     frame.CaptureTime - 1,
			TimeUncertainty: frame.TimeUncertainty,
			Payload:         payload,
		})
	}
	return c.submitDeferredEvents()
}

// submitDeferredEvents submits the events of reportPause. While the camera is offline, those of a series whose frames wait
// in memory wait too, since the space that a full spool has for events is kept for alerts.
func (c *Core) submitDeferredEvents() error {
	for series := range media.Series(media.SeriesCount) {
		detector := &c.pauseDetectors[series]
		for len(detector.deferred) > 0 && (c.now < c.onlineUntil || !c.spool.IsBlocked(series)) {
			if _, err := c.submitFrame(detector.deferred[0], c.now); err != nil {
				return err
			}
			detector.deferred = detector.deferred[1:]
		}
	}
	return nil
}
