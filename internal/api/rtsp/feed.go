package rtsp

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/liberrors"

	"example.com/fieldcam/internal/api/live"
	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

const (
	// describeTimeout is how long a description waits for a keyframe, and audioTimeout for audio after it.
	describeTimeout = 4 * time.Second
	audioTimeout    = 250 * time.Millisecond
	// checkInterval is the time between checks of the reader's access and of the node's health.
	checkInterval      = time.Second
	queueRetryInterval = 5 * time.Millisecond
)

// feed is one camera on one connection.
type feed struct {
	hub    *fanout.Hub
	access live.Access
	camera media.CameraID
	// track is the video track that the URL names.
	track       media.Track
	packetizers map[media.Track]*packetizer
	stream      *gortsplib.ServerStream
	sendDelay   sendDelayMeter

	// ctx ends with the connection or its session.
	ctx      context.Context
	cancel   context.CancelFunc
	playOnce sync.Once
	// playRequests receives the session of the first PLAY request.
	playRequests chan *gortsplib.ServerSession
}

func (f *feed) checkAccessAndHealth() error {
	return errors.Join(f.access.Authorize(f.camera), f.hub.CheckHealth())
}

// serveReader waits for the PLAY request, sends frames, and returns why the connection must close.
func (f *feed) serveReader() error {
	for {
		select {
		case session := <-f.playRequests:
			return f.sendFrames(session)
		case <-f.ctx.Done():
			return f.ctx.Err()
		case <-time.After(checkInterval):
			if err := f.checkAccessAndHealth(); err != nil {
				return err
			}
		}
	}
}

// followFrames passes the feed's video and audio to handleFrame until that fails or ctx ends.
func (f *feed) followFrames(ctx context.Context, handleFrame func(*fanout.Item) error) error {
	ready := make(chan struct{}, 1)
	viewer := f.hub.NewViewer(func() { wait.Notify(ready) })
	defer viewer.Close()
	isLow := f.track == media.TrackLowVideo
	viewer.AddSubscription(media.Now(), 0, fanout.Subscription{
		Options: fanout.Options{
			FurtherSeries: media.NewSeriesSet(f.track.Series(), media.SeriesAudio), IsDecoderLimited: isLow, Codecs: media.AllVideoCodecs,
		},
		Camera:      f.camera,
		IsOnLowRate: isLow,
	})
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	for checkAt := media.Now(); ctx.Err() == nil; {
		now := media.Now()
		if now >= checkAt {
			checkAt = now.Add(checkInterval)
			if err := f.checkAccessAndHealth(); err != nil {
				return err
			}
		}
		if item, found := viewer.TakeItem(now); !found {
			select {
			case <-ready:
			case <-ticker.C:
			case <-ctx.Done():
			}
		} else if item.Frame.Track == f.track || item.Frame.Track == media.TrackAudio {
			if err := handleFrame(&item); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// createStream describes the tracks by their current frames.
func (f *feed) createStream(ctx context.Context, server *gortsplib.Server) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(describeTimeout, cancel)
	defer timer.Stop()
	f.packetizers = map[media.Track]*packetizer{}
	var captureTimes [media.TrackCount]media.Timestamp
	err := f.followFrames(ctx, func(item *fanout.Item) (err error) {
		frame := &item.Frame
		if f.packetizers[frame.Track] == nil {
			captureTimes[frame.Track] = frame.CaptureTime
			f.packetizers[frame.Track], err = newPacketizer(frame)
			if len(f.packetizers) == 2 {
				cancel()
			} else if frame.Track == f.track {
				timer.Reset(audioTimeout)
			}
		}
		return err
	})
	if !errors.Is(err, context.Canceled) {
		return err
	}
	if f.packetizers[f.track] == nil {
		return fmt.Errorf("camera %d has sent no keyframe of the track %s within %v", f.camera, f.track, describeTimeout)
	}
	medias := []*description.Media{f.packetizers[f.track].media}
	// The last packet of audio that has stopped stays cached.
	if audio := f.packetizers[media.TrackAudio]; audio != nil && captureTimes[f.track].Sub(captureTimes[media.TrackAudio]) < describeTimeout {
		medias = append(medias, audio.media)
	}
	f.stream = &gortsplib.ServerStream{Server: server, Desc: &description.Session{Medias: medias}}
	return f.stream.Initialize()
}

// sendFrames sends the tracks that session has set up, and returns why it stopped.
func (f *feed) sendFrames(session *gortsplib.ServerSession) error {
	f.access.OnView(f.camera)
	defer f.access.OnViewEnd(f.camera)
	isSetUp := map[*description.Media]bool{}
	for _, setUp := range session.Medias() {
		isSetUp[setUp] = true
	}
	// origin is the presentation time at which every track has the RTP timestamp 0.
	var origin media.Timestamp
	name := fmt.Sprint("camera-", f.camera)
	mark := newMarkSender(session, f.packetizers[f.track].media, name)
	defer mark.close()
	return f.followFrames(f.ctx, func(item *fanout.Item) error {
		frame := &item.Frame
		p := f.packetizers[frame.Track]
		if p == nil || !isSetUp[p.media] {
			return nil
		}
		presentationTime := frame.CaptureTime.Add(frame.PresentationOffset)
		if origin == 0 {
			origin = presentationTime
		}
		if frame.Track == media.TrackAudio && presentationTime < origin && p.reporter.packetCount == 0 {
			return nil
		}
		packets, err := p.packetizeFrame(frame, presentationTime.Sub(origin), item.Gap.Len())
		var ssrc uint32
		for err == nil && len(packets) > 0 {
			err = session.WritePacketRTPWithNTP(p.media, packets[0], presentationTime.Time())
			if errors.Is(err, liberrors.ErrServerWriteQueueFull{}) {
				err = wait.Sleep(f.ctx, queueRetryInterval)
				continue
			}
			if report := p.reporter.countPacket(packets[0], presentationTime.Time(), name); report != nil {
				_ = session.WritePacketRTCP(p.media, report) // The next report replaces one that found the queue full.
			}
			ssrc, packets = packets[0].SSRC, packets[1:]
		}
		if err == nil && frame.Track == f.track {
			mark.observePicture(ssrc, item.EarliestCapture.Add(-item.SourceDelay.Duration()), f.sendDelay.measureDelay(media.Now()))
		}
		return err
	})
}
