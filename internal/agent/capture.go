package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/agent/gpsd"
	"example.com/fieldcam/internal/agent/source"
	"example.com/fieldcam/internal/media"
)

const (
	videoTimeout          = 3 * time.Second
	maxPositionBackdating = 500 * time.Millisecond
	minCaptureStep        = 100 * time.Microsecond
	// markerTimeout is below the request timeout of control.SendMarker.
	markerTimeout = 4 * time.Second
)

func (c *camera) captureFrame(now media.Instant, frame source.Frame) {
	if frame.Track == media.TrackVideo {
		c.videoUntil = now.Add(videoTimeout)
	}
	// A restarted source may date its first frames back to before the last one of its predecessor.
	if overlap := c.nextCaptureAt[frame.Track].Sub(frame.Captured); overlap > 0 && c.nextCaptureAt[frame.Track] != 0 {
		frame.Captured, frame.ExtraAge = frame.Captured.Add(overlap), frame.ExtraAge+overlap
	}
	c.nextCaptureAt[frame.Track], c.receivedAt[frame.Track] = frame.Captured.Add(minCaptureStep), now
	c.captureSample(now, core.Sample{
		Track:              frame.Track,
		Keyframe:           frame.Keyframe,
		Codec:              frame.Codec,
		Damaged:            frame.Damaged,
		Captured:           frame.Captured,
		Uncertainty:        c.config.SourceDelay.Duration() + frame.Uncertainty,
		ExtraAge:           frame.ExtraAge,
		IsTimeEstimated:    frame.IsTimeEstimated,
		FollowsLoss:        frame.FollowsLoss,
		MayFollowLoss:      frame.MayFollowLoss,
		PresentationOffset: frame.PresentationOffset,
		Payload:            frame.Payload,
	})
}

func (c *camera) capturePosition(now media.Instant, fix gpsd.Fix) {
	if !c.sourceEnded {
		c.core.SetGPSTime(now, media.NewTimestamp(fix.Time))
		c.captureSample(now, core.Sample{Track: media.TrackPosition, Captured: c.datePosition(now), Payload: fix.Append(nil)})
	}
}

// datePosition returns the capture time of a position. Video is dated slightly before it arrives, so
// while it flows a position takes the latest frame's time, and capture times rise with sequences.
func (c *camera) datePosition(now media.Instant) media.Instant {
	if now.Sub(c.lastCaptured) < maxPositionBackdating {
		return c.lastCaptured
	}
	return now
}

func (c *camera) captureSample(now media.Instant, sample core.Sample) {
	if sample.Track.Series() == media.SeriesMain {
		c.lastCaptured = sample.Captured
	}
	sample.Uncertainty += c.loop.schedulingDelay.estimate(now)
	if _, err := c.core.Capture(now, sample); errors.Is(err, core.ErrSampleSize) {
		c.logger.Error("discarded a frame; lower the encoder's bitrate", "error", err)
	} else if err != nil {
		c.loop.err = nameError(c.config, err)
	}
}

// recordMarker returns nil once marker is synced to the spool or acknowledged by the cluster. Any goroutine may call it.
func (c *camera) recordMarker(ctx context.Context, marker media.Marker) error {
	durable := make(chan struct{})
	err := c.loop.callInLoop(ctx, func(now media.Instant) error {
		if c.isRemoved {
			return errors.New("the camera was removed from the configuration")
		}
		id, err := c.core.Capture(now, core.Sample{Track: media.TrackEvent, Keyframe: true, Captured: now, Payload: marker.Encode()})
		if err == nil {
			c.core.NotifyWhenDurable(id, func() { close(durable) })
		}
		return err
	})
	if err != nil {
		return err
	}
	select {
	case <-durable:
		return nil
	case <-time.After(markerTimeout):
		return fmt.Errorf("the %s was neither acknowledged by the cluster nor synced to the spool %q within %v; "+
			"the agent keeps trying both, and loses it if it stops first", marker.Kind, c.spoolDirectory, markerTimeout)
	case <-ctx.Done():
		return ctx.Err()
	}
}
