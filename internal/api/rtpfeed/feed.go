// Package rtpfeed has what the RTSP and the WHEP server share: it follows one camera's live video and audio, and turns
// them into RTP packets.
//
// It imports fanout, live and media, and starts no goroutine. One goroutine at a time uses each of its values.
package rtpfeed

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/fieldcam/internal/api/live"
	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/shortage/egress"
	"example.com/fieldcam/internal/wait"
)

const (
	// CheckInterval is the time between checks of the reader's access and of the node's health.
	CheckInterval = time.Second
	// keyframeTimeout is how long a sample waits for a keyframe, and remainderTimeout for its other frames after that.
	keyframeTimeout  = 4 * time.Second
	remainderTimeout = 250 * time.Millisecond
)

// Feed is one camera as one reader gets it.
type Feed struct {
	Hub    *fanout.Hub
	Access live.Access
	Camera media.CameraID
	// Track is the video track that the reader has named.
	Track media.Track
}

// CheckAccessAndHealth returns why the feed must end, or nil.
func (f *Feed) CheckAccessAndHealth() error {
	return errors.Join(f.Access.Authorize(f.Camera), f.Hub.CheckHealth())
}

// FollowFrames passes the feed's video and audio to handleFrame until that fails or ctx ends. A slow reader skips as a slow viewer does.
func (f *Feed) FollowFrames(ctx context.Context, handleFrame func(*fanout.Item) error) error {
	ready := make(chan struct{}, 1)
	viewer := f.Hub.NewViewer(func() { wait.Notify(ready) })
	defer viewer.Close()
	isLow := f.Track == media.TrackLowVideo
	viewer.AddSubscription(media.Now(), 0, fanout.Subscription{
		Options: fanout.Options{
			FurtherSeries: media.NewSeriesSet(f.Track.Series(), media.SeriesAudio), IsDecoderLimited: isLow, Codecs: media.AllVideoCodecs,
		},
		Camera:      f.Camera,
		IsOnLowRate: isLow,
		IsGuest:     f.Access.NewFrameFilter != nil,
	})
	admitFrame := func(*fanout.Item) bool { return true }
	if f.Access.NewFrameFilter != nil {
		admitFrame = f.Access.NewFrameFilter(media.SeriesSequences{})
	}
	ticker := time.NewTicker(CheckInterval)
	defer ticker.Stop()
	for checkAt := media.Now(); ctx.Err() == nil; {
		now := media.Now()
		if now >= checkAt {
			checkAt = now.Add(CheckInterval)
			if err := f.CheckAccessAndHealth(); err != nil {
				return err
			}
			if viewer.GetLevel(0) == egress.LevelRefused {
				return errors.New("this node lacks the outgoing bandwidth for another viewer")
			}
		}
		if item, found := viewer.TakeItem(now); !found {
			select {
			case <-ready:
			case <-ticker.C:
			case <-ctx.Done():
			}
		} else if (item.Frame.Track == f.Track || item.Frame.Track == media.TrackAudio) && admitFrame(&item) {
			if err := handleFrame(&item); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// Sample is the current frames of a feed, from which its formats follow.
type Sample struct {
	// Pictures starts with a keyframe.
	Pictures []*media.Frame
	// Audio is nil if the camera sends none.
	Audio *media.Frame
}

// ListKeyframes returns a keyframe of each track, with that of the video first.
func (s Sample) ListKeyframes() []*media.Frame {
	if s.Audio == nil {
		return s.Pictures[:1]
	}
	return []*media.Frame{s.Pictures[0], s.Audio}
}

// ReadSample returns from one to pictureCount pictures. It waits for all of them only if the video may have B-frames.
func (f *Feed) ReadSample(ctx context.Context, pictureCount int) (sample Sample, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(keyframeTimeout, cancel)
	defer timer.Stop()
	hasOffsets := false
	err := f.FollowFrames(ctx, func(item *fanout.Item) error {
		if item.Frame.Track == media.TrackAudio {
			sample.Audio = &item.Frame
		} else if len(sample.Pictures) < pictureCount {
			sample.Pictures = append(sample.Pictures, &item.Frame)
			if count := len(sample.Pictures); count < pictureCount && item.Frame.PresentationOffset != 0 {
				hasOffsets = true
				timer.Reset(keyframeTimeout)
			} else if count == 1 || hasOffsets && count == pictureCount {
				timer.Reset(remainderTimeout)
			}
		}
		if sample.Audio != nil && len(sample.Pictures) == pictureCount {
			cancel()
		}
		return nil
	})
	if !errors.Is(err, context.Canceled) {
		return Sample{}, err
	}
	if len(sample.Pictures) == 0 {
		return Sample{}, fmt.Errorf("camera %d has sent no keyframe of the track %s within %v", f.Camera, f.Track, keyframeTimeout)
	}
	// The last packet of audio that has stopped stays cached.
	if sample.Audio != nil && sample.Pictures[0].CaptureTime.Sub(sample.Audio.CaptureTime) >= keyframeTimeout {
		sample.Audio = nil
	}
	return sample, nil
}
