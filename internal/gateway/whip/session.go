package whip

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/webrtc/v4"
	"golang.org/x/time/rate"

	"example.com/fieldcam/internal/agent/source"
	"example.com/fieldcam/internal/gateway/push"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/webrtcport"
)

const (
	// packetQueueLength packets wait for the source. Beyond that, pion's buffer fills and then drops packets.
	packetQueueLength = 256
	pathPollInterval  = 100 * time.Millisecond
	// defaultRoundTrip paces requests until a round trip is measured.
	defaultRoundTrip = 100 * time.Millisecond
)

var errConnectionFailed = errors.New("the WebRTC connection failed; check that the sender reaches the gateway's WebRTC port")

// session is one WebRTC connection.
type session struct {
	connection *webrtc.PeerConnection
	camera     push.Session
	offer      offer
	counters   *counters
	packets    chan source.RTPPacket
	// ctx ends with the session, and its cause says why.
	ctx    context.Context
	cancel context.CancelCauseFunc

	channel         atomic.Pointer[webrtc.DataChannel]
	channelCount    atomic.Int32
	positionLimiter *rate.Limiter

	mutex sync.Mutex
	// readers has the goroutines of the tracks. None is added after ctx has ended.
	readers sync.WaitGroup
	// tracks has the first track of each kind. A sender may declare several in one section.
	tracks        [media.TrackCount]*webrtc.TrackRemote
	keyframes     keyframeRequester
	roundTrips    windowedMinimum
	responseCount uint64
	path          pathState
}

// pathState is what ICE's keepalives and a track's probes have measured.
type pathState struct {
	latestRoundTrip, minRoundTrip time.Duration
	// isMeasured is false if there is no recent sample.
	isMeasured bool
	// answeredAt is when the sender last answered a keepalive.
	answeredAt media.Instant
}

func newSession(ctx context.Context, connection *webrtc.PeerConnection, camera push.Session, parsed offer, counters *counters) *session {
	s := &session{
		connection: connection, camera: camera, offer: parsed, counters: counters, packets: make(chan source.RTPPacket, packetQueueLength),
		path: pathState{latestRoundTrip: defaultRoundTrip}, positionLimiter: rate.NewLimiter(rate.Every(minPositionInterval), 2),
	}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	connection.OnTrack(s.startTrack)
	connection.OnDataChannel(s.openChannel)
	connection.OnConnectionStateChange(func(state webrtc.PeerConnectionState) {
		switch state {
		case webrtc.PeerConnectionStateDisconnected, webrtc.PeerConnectionStateFailed:
			s.cancel(errConnectionFailed)
		case webrtc.PeerConnectionStateClosed:
			s.cancel(io.EOF)
		}
	})
	return s
}

// start returns the session's media as a source's input, which ends with the session.
func (s *session) start() *source.Input {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.readers.Go(s.watchPath)
	return source.NewRTPInput(source.RTPInputConfig{
		Name: "whip", Codec: s.offer.video.codec, Packets: s.packets, Sender: s.ctx, StartTimeout: webrtcport.ConnectTimeout, OnPicture: s.addPicture,
	})
}

// close waits for the session's goroutines.
func (s *session) close() {
	s.mutex.Lock()
	s.cancel(nil)
	s.mutex.Unlock()
	if !s.offer.canStartDTLS {
		// Such a sender is ffmpeg, which hangs for ever on a DTLS alert. Without one, it notices the closed port or the silence.
		_ = s.connection.SCTP().Transport().ICETransport().Stop()
	}
	_ = s.connection.GracefulClose() // The sender may be gone.
	s.readers.Wait()
}

func (s *session) startTrack(remote *webrtc.TrackRemote, receiver *webrtc.RTPReceiver) {
	s.measurePath()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t := &track{session: s, remote: remote, kind: media.TrackAudio, clock: senderClock{clockRate: audioClockRate}}
	if remote.Kind() == webrtc.RTPCodecTypeVideo {
		t.kind, t.clock.clockRate = media.TrackVideo, videoClockRate
	}
	if s.ctx.Err() != nil || s.tracks[t.kind] != nil {
		return
	}
	if s.tracks[t.kind] = remote; t.kind == media.TrackVideo {
		s.keyframes.keyframeDue = media.Now().Add(minRequestInterval) // The first picture is a keyframe, unless it is lost.
	}
	s.readers.Go(func() { t.readPackets(s.ctx) })
	s.readers.Go(func() { t.readReports(s.ctx, receiver) })
}

// watchPath measures round trips, requests keyframes and sends the status.
func (s *session) watchPath() {
	ticker := time.NewTicker(pathPollInterval)
	defer ticker.Stop()
	for status := new(statusSender); ; {
		select {
		case <-ticker.C:
			s.measurePath()
			s.requestDueKeyframe()
			s.sendDueStatus(status)
		case <-s.ctx.Done():
			return
		}
	}
}

func (s *session) measurePath() {
	// All tracks are bundled, so the transport of data channels is theirs too.
	pair, isSelected := s.connection.SCTP().Transport().ICETransport().GetSelectedCandidatePairStats()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := media.Now()
	if isSelected && pair.ResponsesReceived > 0 && pair.ResponsesReceived != s.responseCount {
		s.responseCount = pair.ResponsesReceived
		s.path.latestRoundTrip, s.path.answeredAt = time.Duration(pair.CurrentRoundTripTime*float64(time.Second)), now
		s.roundTrips.addSample(now, s.path.latestRoundTrip)
	}
	s.path.minRoundTrip, s.path.isMeasured = s.roundTrips.getMinimum(now)
}

func (s *session) addRoundTrip(now media.Instant, roundTrip time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.path.latestRoundTrip = roundTrip
	s.roundTrips.addSample(now, roundTrip)
}

func (s *session) getPath() pathState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.path
}

func (s *session) addPicture(isKeyframe, isDamaged bool) {
	s.mutex.Lock()
	s.keyframes.addPicture(media.Now(), isKeyframe, isDamaged)
	s.mutex.Unlock()
	if isDamaged {
		s.requestDueKeyframe()
	}
}

func (s *session) requestDueKeyframe() {
	s.mutex.Lock()
	video := s.tracks[media.TrackVideo]
	isDue := video != nil && s.keyframes.takeRequest(media.Now(), s.path.latestRoundTrip)
	s.mutex.Unlock()
	if isDue {
		s.counters.keyframeRequests.Add(1)
		s.sendFeedback(&rtcp.PictureLossIndication{MediaSSRC: uint32(video.SSRC())})
	}
}

// sendFeedback ignores errors: each request is repeated, and a failed connection ends the session by its state.
func (s *session) sendFeedback(packet rtcp.Packet) { _ = s.connection.WriteRTCP([]rtcp.Packet{packet}) }
