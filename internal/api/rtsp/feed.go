package rtsp

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/bluenviron/gortsplib/v5/pkg/liberrors"

	"example.com/fieldcam/internal/api/rtpfeed"
	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

const (
	queueRetryInterval = 5 * time.Millisecond
	// maxSequenceJump is below the 3,000 from which RFC 3550 readers discard a packet.
	maxSequenceJump = 1000
)

// track is one of a feed's tracks.
type track struct {
	*rtpfeed.Packetizer
	media     *description.Media
	reporter  rtpfeed.SenderReporter
	isStarted bool
	// sequenceOffset skips an RTP sequence number for each missing frame, which readers report as loss.
	sequenceOffset uint16
}

// feed is one camera on one connection.
type feed struct {
	rtpfeed.Feed
	tracks    map[media.Track]*track
	stream    *gortsplib.ServerStream
	sendDelay sendDelayMeter

	// ctx ends with the connection or its session.
	ctx      context.Context
	cancel   context.CancelFunc
	playOnce sync.Once
	// playRequests receives the session of the first PLAY request.
	playRequests chan *gortsplib.ServerSession
}

// serveReader waits for the PLAY request, sends frames, and returns why the connection must close.
func (f *feed) serveReader() error {
	for {
		select {
		case session := <-f.playRequests:
			return f.sendFrames(session)
		case <-f.ctx.Done():
			return f.ctx.Err()
		case <-time.After(rtpfeed.CheckInterval):
			if err := f.CheckAccessAndHealth(); err != nil {
				return err
			}
		}
	}
}

// createStream describes the tracks by their current frames.
func (f *feed) createStream(ctx context.Context, server *gortsplib.Server) error {
	sample, err := f.ReadSample(ctx, 1)
	if err != nil {
		return err
	}
	f.tracks = map[media.Track]*track{}
	var medias []*description.Media
	for _, keyframe := range sample.ListKeyframes() {
		packetizer, err := rtpfeed.NewPacketizer(keyframe, 0)
		if err != nil {
			return err
		}
		described := &description.Media{Type: description.MediaTypeAudio, Formats: []format.Format{packetizer.Format}}
		if keyframe.Track.IsVideo() {
			described.Type = description.MediaTypeVideo
		}
		f.tracks[keyframe.Track], medias = &track{Packetizer: packetizer, media: described}, append(medias, described)
	}
	f.stream = &gortsplib.ServerStream{Server: server, Desc: &description.Session{Medias: medias}}
	return f.stream.Initialize()
}

// sendFrames sends the tracks that session has set up, and returns why it stopped.
func (f *feed) sendFrames(session *gortsplib.ServerSession) error {
	f.Access.OnView(f.Camera)
	defer f.Access.OnViewEnd(f.Camera)
	isSetUp := map[*description.Media]bool{}
	for _, setUp := range session.Medias() {
		isSetUp[setUp] = true
	}
	// origin is the presentation time at which every track has the RTP timestamp 0.
	var origin media.Timestamp
	name := fmt.Sprint("camera-", f.Camera)
	mark := newMarkSender(session, f.tracks[f.Track].media, name)
	defer mark.close()
	return f.FollowFrames(f.ctx, func(item *fanout.Item) error {
		frame := &item.Frame
		p := f.tracks[frame.Track]
		if p == nil || !isSetUp[p.media] {
			return nil
		}
		presentationTime := frame.CaptureTime.Add(frame.PresentationOffset)
		if origin == 0 {
			origin = presentationTime
		}
		if frame.Track == media.TrackAudio && presentationTime < origin && !p.isStarted {
			return nil
		}
		packets, err := p.PacketizeFrame(frame, presentationTime.Sub(origin), item.Gap.Len() > 0)
		p.isStarted = true
		p.sequenceOffset += uint16(min(item.Gap.Len(), maxSequenceJump))
		for _, packet := range packets {
			packet.SequenceNumber += p.sequenceOffset
		}
		var ssrc uint32
		for err == nil && len(packets) > 0 {
			err = session.WritePacketRTPWithNTP(p.media, packets[0], presentationTime.Time())
			if errors.Is(err, liberrors.ErrServerWriteQueueFull{}) {
				err = wait.Sleep(f.ctx, queueRetryInterval)
				continue
			}
			if report := p.reporter.CountPacket(packets[0], presentationTime.Time(), name); report != nil {
				_ = session.WritePacketRTCP(p.media, report) // The next report replaces one that found the queue full.
			}
			ssrc, packets = packets[0].SSRC, packets[1:]
		}
		if err == nil && frame.Track == f.Track {
			mark.observePicture(ssrc, item.EarliestCapture.Add(-item.SourceDelay.Duration()), f.sendDelay.measureDelay(media.Now()))
		}
		return err
	})
}
