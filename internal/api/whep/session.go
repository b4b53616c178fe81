package whep

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/interceptor"
	"github.com/pion/rtcp"
	"github.com/pion/webrtc/v4"
	"golang.org/x/time/rate"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/api/rtpfeed"
	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/webrtcport"
)

const (
	// samplePictureCount is enough to see an encoder's B-frames.
	samplePictureCount = 8
	// maxPayloadSize keeps a packet within an MTU of 1,280, with IPv6 and SRTP.
	maxPayloadSize = 1200
	// A keyframe and a join's cached GOP leave at this pace, so that they do not overflow a queue on the way.
	pacingBytesPerSecond, pacingBurstBytes = 50_000_000 / 8, 48 << 10
)

var errConnectionLost = errors.New("the WebRTC connection has failed or was closed")

// track is one of a session's tracks.
type track struct {
	*rtpfeed.Packetizer
	codec    webrtc.RTPCodecParameters
	local    *webrtc.TrackLocalStaticRTP
	ssrc     uint32
	reporter rtpfeed.SenderReporter
}

// session is one player's connection.
type session struct {
	feed  rtpfeed.Feed
	owner string
	// ctx ends with the session, and its cause says why.
	ctx    context.Context
	cancel context.CancelCauseFunc

	// connection is nil until the formats are agreed.
	connection *webrtc.PeerConnection
	connected  chan struct{}
	tracks     map[media.Track]*track
	readers    sync.WaitGroup
	// isCongested is the latest result of the video's lossMeter.
	isCongested atomic.Bool
}

func newSession(request Request, feed rtpfeed.Feed) *session {
	s := &session{feed: feed, owner: request.Owner, connected: make(chan struct{}), tracks: map[media.Track]*track{}}
	s.ctx, s.cancel = context.WithCancelCause(request.Lifetime)
	return s
}

func (s *session) answerOffer(ctx context.Context, settings webrtc.SettingEngine, text []byte) (answer Answer, _ error) {
	offer, err := webrtcport.ParseOffer(text)
	var offered offeredCodecs
	if err == nil {
		offered, err = listOfferedCodecs(offer)
	}
	if err == nil {
		text, err = offer.Marshal()
	}
	if err != nil {
		return Answer{}, apierror.Errorf(apierror.Invalid, "%.200s", err)
	}
	if answer.Warning, err = s.selectFormats(ctx, offered); err != nil {
		return Answer{}, err
	}
	if err := s.createConnection(settings, offered); err != nil {
		return Answer{}, fmt.Errorf("create a WebRTC connection: %w", err)
	}
	if answer.SDP, err = webrtcport.AnswerOffer(ctx, s.connection, string(text)); err != nil && ctx.Err() == nil {
		err = apierror.Errorf(apierror.Invalid, "%.200s", err)
	}
	return answer, err
}

// selectFormats fills in s.tracks from the camera's current frames. Audio that the player cannot get is only a warning.
func (s *session) selectFormats(ctx context.Context, offered offeredCodecs) (warning string, _ error) {
	sample, err := s.feed.ReadSample(ctx, samplePictureCount)
	if err != nil {
		return "", err
	}
	var checker pictureChecker
	for index, picture := range sample.Pictures {
		if err := checker.checkPicture(picture, index == 0); err != nil {
			return "", refuseVideo(s.feed.Track, err)
		}
	}
	for _, keyframe := range sample.ListKeyframes() {
		selected := &track{}
		if selected.Packetizer, err = rtpfeed.NewPacketizer(keyframe, maxPayloadSize); err == nil {
			selected.codec, err = offered.selectCodec(selected.Format)
		}
		switch {
		case err == nil:
			s.tracks[keyframe.Track] = selected
		case keyframe.Track.IsVideo():
			return "", refuseVideo(s.feed.Track, err)
		case len(offered["audio"]) > 0:
			warning = err.Error()
		}
	}
	return warning, nil
}

func (s *session) createConnection(settings webrtc.SettingEngine, offered offeredCodecs) (err error) {
	engine, interceptors := &webrtc.MediaEngine{}, &interceptor.Registry{}
	err = engine.RegisterCodec(s.tracks[s.feed.Track].codec, webrtc.RTPCodecTypeVideo)
	if audio := s.tracks[media.TrackAudio]; audio != nil {
		err = errors.Join(err, engine.RegisterCodec(audio.codec, webrtc.RTPCodecTypeAudio))
	} else if len(offered["audio"]) > 0 { // Without a codec the answer would reject the section, on which the player may bundle the video.
		err = errors.Join(err, engine.RegisterCodec(offered["audio"][0], webrtc.RTPCodecTypeAudio))
	}
	if err := errors.Join(err, webrtc.ConfigureNack(engine, interceptors)); err != nil {
		return err
	}
	api := webrtc.NewAPI(webrtc.WithSettingEngine(settings), webrtc.WithMediaEngine(engine), webrtc.WithInterceptorRegistry(interceptors))
	if s.connection, err = api.NewPeerConnection(webrtc.Configuration{BundlePolicy: webrtc.BundlePolicyMaxBundle}); err != nil {
		return err
	}
	markConnected := sync.OnceFunc(func() { close(s.connected) })
	s.connection.OnConnectionStateChange(func(state webrtc.PeerConnectionState) {
		switch state {
		case webrtc.PeerConnectionStateConnected:
			markConnected()
		case webrtc.PeerConnectionStateDisconnected, webrtc.PeerConnectionStateFailed, webrtc.PeerConnectionStateClosed:
			s.cancel(errConnectionLost)
		}
	})
	for kind, added := range s.tracks {
		if added.local, err = webrtc.NewTrackLocalStaticRTP(added.codec.RTPCodecCapability, kind.String(), s.getStreamName()); err != nil {
			return err
		}
		sender, err := s.connection.AddTrack(added.local)
		if err != nil {
			return err
		}
		added.ssrc = uint32(sender.GetParameters().Encodings[0].SSRC)
		s.readers.Go(func() { s.readFeedback(sender) })
	}
	return nil
}

func (s *session) getStreamName() string { return fmt.Sprint("camera-", s.feed.Camera) }

// readFeedback also drives pion's retransmissions. It ignores requests for a keyframe, which no viewer may cause.
func (s *session) readFeedback(sender *webrtc.RTPSender) {
	var meter lossMeter
	for {
		packets, _, err := sender.ReadRTCP()
		if err != nil {
			return
		}
		for _, packet := range packets {
			if receiver, isReport := packet.(*rtcp.ReceiverReport); isReport && sender.Track() != nil && sender.Track().Kind() == webrtc.RTPCodecTypeVideo {
				for _, report := range receiver.Reports {
					if report.SSRC == s.tracks[s.feed.Track].ssrc {
						s.isCongested.Store(meter.addReport(report, time.Now()))
					}
				}
			}
		}
	}
}

// sendFrames waits for the player to connect, sends the feed, and returns why it stopped.
func (s *session) sendFrames() error {
	select {
	case <-s.connected:
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	case <-time.After(webrtcport.ConnectTimeout):
		return fmt.Errorf("the player did not connect within %v", webrtcport.ConnectTimeout)
	}
	s.feed.Access.OnView(s.feed.Camera)
	defer s.feed.Access.OnViewEnd(s.feed.Camera)
	var (
		checker    pictureChecker
		clock      presentationClock
		isSkipping = true // The first picture, like one after a gap, is a keyframe.
	)
	startedAt, pacer := time.Now(), rate.NewLimiter(pacingBytesPerSecond, pacingBurstBytes)
	return s.feed.FollowFrames(s.ctx, func(item *fanout.Item) error {
		frame, followsGap := &item.Frame, item.Gap.Len() > 0
		sent := s.tracks[frame.Track]
		if sent == nil {
			return nil
		}
		if frame.Track.IsVideo() {
			followsGap = followsGap || isSkipping
			if isSkipping = !frame.IsKeyframe() && (isSkipping || s.isCongested.Load()); isSkipping {
				return nil
			}
			if err := checker.checkPicture(frame, followsGap); err != nil {
				return err
			}
		}
		elapsed := clock.dateFrame(frame, time.Since(startedAt))
		packets, err := sent.PacketizeFrame(frame, elapsed, followsGap)
		for index := 0; err == nil && index < len(packets); index++ {
			packet := packets[index]
			packet.SSRC = sent.ssrc
			if err = pacer.WaitN(s.ctx, len(packet.Payload)); err == nil {
				err = sent.local.WriteRTP(packet)
			}
			if report := sent.reporter.CountPacket(packet, startedAt.Add(elapsed), s.getStreamName()); report != nil {
				_ = s.connection.WriteRTCP(*report) // The next packet fails too.
			}
		}
		return err
	})
}

// close waits for the session's readers.
func (s *session) close() {
	s.cancel(nil)
	if s.connection != nil {
		_ = s.connection.GracefulClose() // The player may be gone.
	}
	s.readers.Wait()
}
