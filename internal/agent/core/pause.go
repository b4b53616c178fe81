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
)

// pauseDetector follows the frame rate of one track.
type pauseDetector struct {
	// previous has the time fields of the latest frame, or is zero.
	previous media.Frame
	meanStep time.Duration
}

// reportPause submits a media.Pause if frame ends one, or a media.Loss if the frames before it were lost.
// The cluster's index shows none below media.MaxFrameInterval.
func (c *Core) reportPause(frame media.Frame, followsLoss bool) error {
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
	limit := max(minPause, pauseFrameCount*meanStep)
	detector.meanStep = meanStep + (min(max(step, 0), limit)-meanStep)/meanStepDivisor
	// The space that a full spool has for events is kept for alerts.
	if step <= limit || c.spool.IsBlocked(series) && c.now >= c.onlineUntil {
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
	for _, payload := range payloads {
		_, err := c.submitFrame(media.Frame{
			Track:           media.TrackEvent,
			Flags:           media.FlagKeyframe | frame.Flags&media.FlagEstimatedTime | (frame.Flags|previous.Flags)&spool.FlagEstimatedBySource,
			CaptureTime:     frame.CaptureTime - 1,
			TimeUncertainty: frame.TimeUncertainty,
			Payload:         payload,
		}, c.now)
		if err != nil {
			return err
		}
	}
	return nil
}
