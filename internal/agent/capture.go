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
	"example.com/fieldcam/internal/wire"
)

const (
	videoTimeout          = 3 * time.Second
	maxPositionBackdating = 500 * time.Millisecond
	// markerTimeout is below the request timeout of control.SendMarker.
	markerTimeout = 4 * time.Second
)

// startSources reads the main source, and the low source for as long as the main one lasts.
func (c *camera) startSources(ctx context.Context) {
	lowContext, stopLowSource := context.WithCancel(ctx)
	c.goroutines.Go(func() {
		defer stopLowSource()
		if err := c.runSource(ctx, c.config.Source, media.TrackVideo); ctx.Err() == nil {
			c.loop.postEvent(ctx, func(media.Instant) { c.endSource(err) })
		}
	})
	if c.config.LowSource == "" {
		return
	}
	c.goroutines.Go(func() {
		if err := c.runSource(lowContext, c.config.LowSource, media.TrackLowVideo); err != nil && lowContext.Err() == nil {
			c.logger.Error("the low source has failed; the main video goes on", "error", err)
			c.loop.postEvent(ctx, func(media.Instant) { c.core.SetSourceError(media.TrackLowVideo, err) })
		}
	})
}

// runSource captures the pictures at location as videoTrack.
func (c *camera) runSource(ctx context.Context, location string, videoTrack media.Track) error {
	var interfaces []string
	for _, modem := range c.loop.config.Modems {
		interfaces = append(interfaces, modem.Interface)
	}
	return source.Run(ctx, source.Config{
		Location:        location,
		Stdin:           c.loop.config.Stdin,
		Loop:            c.config.Loop,
		NoAudio:         c.config.NoAudio || videoTrack == media.TrackLowVideo,
		ModemInterfaces: interfaces,
		Now:             readClock,
		Logger:          c.logger,
		Emit: func(frame source.Frame) error {
			if frame.Track == media.TrackVideo {
				frame.Track = videoTrack
			}
			c.loop.postEvent(ctx, func(now media.Instant) { c.captureFrame(now, frame) })
			return nil
		},
		MaxPayloadSize: wire.MaxSpooledPayloadSize,
		OnDiscard:      func() { c.loop.postEvent(ctx, func(media.Instant) { c.core.CountDiscardedFrame(videoTrack) }) },
		OnError: func(err error) {
			c.loop.postEvent(ctx, func(media.Instant) { c.core.SetSourceError(videoTrack, err) })
		},
	})
}

func (c *camera) captureFrame(now media.Instant, frame source.Frame) {
	if frame.Track == media.TrackVideo {
		c.videoUntil = now.Add(videoTimeout)
	}
	c.captureSample(now, core.Sample{
		Track:              frame.Track,
		Keyframe:           frame.Keyframe,
		Damaged:            frame.Damaged,
		Captured:           frame.Captured,
		Uncertainty:        c.config.SourceDelay.Duration() + frame.Uncertainty,
		ExtraAge:           frame.ExtraAge,
		IsTimeEstimated:    frame.IsTimeEstimated,
		FollowsLoss:        frame.FollowsLoss,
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

func (c *camera) endSource(err error) {
	c.sourceEnded, c.sourceError = true, err
	c.core.SetSourceError(media.TrackVideo, err)
	if err != nil {
		c.logger.Error("the source has failed", "error", err)
	} else {
		c.logger.Info("the source has ended; waiting for acknowledgements", "frames", c.core.PendingFrames())
	}
}
