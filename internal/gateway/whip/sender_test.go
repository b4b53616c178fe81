package whip

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/rtcp"
	"github.com/pion/webrtc/v4"
	webrtcmedia "github.com/pion/webrtc/v4/pkg/media"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/source"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

type delayedPacket struct {
	data    []byte
	address net.Addr
	dueAt   time.Time
}

// uplink delays and drops what a sender writes to its UDP socket, and keeps its order.
type uplink struct {
	net.PacketConn
	queue chan delayedPacket
	delay atomic.Int64
	// dropsResponses drops the answers to ICE's keepalives.
	dropsResponses atomic.Bool
	// dropsEvery drops each nth packet of video, if it is not zero.
	dropsEvery, videoCount, dropCount atomic.Int64
}

func (u *uplink) WriteTo(data []byte, address net.Addr) (int, error) {
	const minVideoBytes, rtpVersion = 300, 2
	if interval := u.dropsEvery.Load(); interval > 0 && len(data) >= minVideoBytes && data[0]>>6 == rtpVersion && u.videoCount.Add(1)%interval == 0 {
		u.dropCount.Add(1)
	} else if isBindingResponse := data[0] == 1 && data[1] == 1; isBindingResponse && u.dropsResponses.Load() {
		u.dropCount.Add(1)
	} else {
		select {
		case u.queue <- delayedPacket{bytes.Clone(data), address, time.Now().Add(time.Duration(u.delay.Load()))}:
		default: // The test has ended.
		}
	}
	return len(data), nil
}

func newUplink(t *testing.T) *uplink {
	socket, err := net.ListenPacket("udp4", "127.0.0.1:0")
	require.NoError(t, err)
	u := &uplink{PacketConn: socket, queue: make(chan delayedPacket, 1<<14)}
	var writer sync.WaitGroup
	t.Cleanup(writer.Wait)
	writer.Go(func() {
		for {
			select {
			case packet := <-u.queue:
				if wait.Sleep(t.Context(), time.Until(packet.dueAt)) == nil {
					_, _ = socket.WriteTo(packet.data, packet.address) // The server may have closed.
				}
			case <-t.Context().Done():
				return
			}
		}
	})
	return u
}

// sender is a WHIP client which, like a browser, sends a keyframe only on request.
type sender struct {
	location      string
	connection    *webrtc.PeerConnection
	positions     *webrtc.DataChannel
	needsKeyframe atomic.Bool
	// start is the capture time of the first picture.
	start atomic.Int64
}

// startSender connects over link, or over TCP if that is nil.
func (f *fixture) startSender(t *testing.T, link *uplink) *sender {
	pictures, err := encodePictures()
	require.NoError(t, err)
	return f.startCodecSender(t, link, webrtc.MimeTypeH264, pictures)
}

func (f *fixture) startCodecSender(t *testing.T, link *uplink, mimeType string, pictures [][]byte) *sender {
	var settings webrtc.SettingEngine
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetIPFilter(net.IP.IsLoopback)
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	if settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeTCP4}); link != nil {
		mux := ice.NewUDPMuxDefault(ice.UDPMuxParams{UDPConn: link})
		t.Cleanup(func() { mux.Close() })
		settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4})
		settings.SetICEUDPMux(mux)
	}
	engine := new(webrtc.MediaEngine)
	require.NoError(t, registerCodecs(engine, mimeType))
	connection, err := webrtc.NewAPI(webrtc.WithSettingEngine(settings), webrtc.WithMediaEngine(engine)).NewPeerConnection(webrtc.Configuration{})
	require.NoError(t, err)
	track, err := webrtc.NewTrackLocalStaticSample(webrtc.RTPCodecCapability{MimeType: mimeType}, "video", "test")
	require.NoError(t, err)
	rtpSender, err := connection.AddTrack(track)
	require.NoError(t, err)
	s := &sender{connection: connection}
	s.positions, err = connection.CreateDataChannel(channelLabel, nil)
	require.NoError(t, err)
	var goroutines sync.WaitGroup
	t.Cleanup(func() {
		connection.Close()
		goroutines.Wait()
	})
	offer, err := connection.CreateOffer(nil)
	require.NoError(t, err)
	require.NoError(t, connection.SetLocalDescription(offer))
	status, header, answer := f.sendRequest(t, http.MethodPost, Path+"/"+validSecret, offer.SDP)
	require.Equal(t, http.StatusCreated, status, answer)
	require.NoError(t, connection.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: answer}))
	s.location = header.Get("Location")
	waitUntil(t, "the sender is connected", func() bool { return s.positions.ReadyState() == webrtc.DataChannelStateOpen })
	goroutines.Go(func() { s.readFeedback(rtpSender) })
	goroutines.Go(func() { s.writePictures(t.Context(), track, pictures) })
	return s
}

func (s *sender) readFeedback(rtpSender *webrtc.RTPSender) {
	for packets, _, err := rtpSender.ReadRTCP(); err == nil; packets, _, err = rtpSender.ReadRTCP() {
		for _, packet := range packets {
			if _, isRequest := packet.(*rtcp.PictureLossIndication); isRequest {
				s.needsKeyframe.Store(true)
			}
		}
	}
}

func (s *sender) writePictures(ctx context.Context, track *webrtc.TrackLocalStaticSample, pictures [][]byte) {
	s.start.Store(int64(media.Now()))
	for count, index := 0, 0; ctx.Err() == nil; count, index = count+1, (index+1)%len(pictures) {
		time.Sleep(s.getCaptureTime(count).Sub(media.Now()))
		if s.needsKeyframe.Swap(false) {
			index = 0
		}
		data := pictures[index]
		if track.Codec().MimeType == webrtc.MimeTypeH264 {
			data = slices.Concat(buildIndexUnit(count), data)
		}
		_ = track.WriteSample(webrtcmedia.Sample{Data: data, Duration: frameInterval}) // The server may have closed.
	}
}

// buildIndexUnit returns an SEI NAL unit with unregistered user data, from which readPictureIndex recovers index.
func buildIndexUnit(index int) []byte {
	return fmt.Appendf(nil, "\x00\x00\x00\x01\x06\x05%c%s%06d\x80", len(indexPrefix)+6, indexPrefix, index)
}

func readPictureIndex(t *testing.T, frame source.Frame) int {
	_, rest, isFound := bytes.Cut(frame.Payload, []byte(indexPrefix))
	require.True(t, isFound)
	index, err := strconv.Atoi(string(rest[:6]))
	require.NoError(t, err)
	return index
}

func (s *sender) getCaptureTime(pictureIndex int) media.Instant {
	return media.Instant(s.start.Load()).Add(time.Duration(pictureIndex) * frameInterval)
}
