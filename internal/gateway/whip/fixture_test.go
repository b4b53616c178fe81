package whip

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strconv"
	"strings"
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
	"example.com/fieldcam/internal/gateway/push"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	validSecret   = "SECRET"
	frameInterval = 40 * time.Millisecond
	indexPrefix   = "index of picture"
	testTimeout   = time.Minute
)

// encodePictures returns one GOP, which is longer than any test waits for a keyframe.
var encodePictures = sync.OnceValues(func() ([][]byte, error) {
	delimiter := []byte{0, 0, 0, 1, 9}
	stream, err := exec.Command("ffmpeg", "-f", "lavfi", "-i", "testsrc2=size=160x120:rate=25", "-frames:v", "1500", "-c:v", "libx264", "-threads", "1",
		"-preset", "ultrafast", "-b:v", "400k", "-x264-params", "aud=1:keyint=infinite:scenecut=0", "-f", "h264", "-").Output()
	var pictures [][]byte
	for _, picture := range bytes.Split(stream, delimiter)[1:] {
		pictures = append(pictures, picture[1:])
	}
	return pictures, err
})

// testCamera is a push.Session that keeps what it is given.
type testCamera struct {
	mutex        sync.Mutex
	frames       []source.Frame
	positions    []media.Position
	isDelayKnown atomic.Bool
	endCount     atomic.Int32
}

func (c *testCamera) GetCamera() media.CameraID  { return 1 }
func (c *testCamera) IsConnected() bool          { return true }
func (c *testCamera) SetDelayKnown(isKnown bool) { c.isDelayKnown.Store(isKnown) }

func (c *testCamera) CapturePosition(position media.Position) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.positions = append(c.positions, position)
}

func (c *testCamera) Run(ctx context.Context, input *source.Input) error {
	defer c.endCount.Add(1)
	return source.Run(ctx, source.Config{Input: input, Now: media.Now, Logger: slog.New(slog.DiscardHandler), Emit: func(frame source.Frame) error {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.frames = append(c.frames, frame)
		return nil
	}})
}

func (c *testCamera) listFrames() []source.Frame {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.frames)
}

func waitUntil(t *testing.T, description string, isTrue func() bool) {
	t.Helper()
	require.Eventually(t, isTrue, testTimeout, 10*time.Millisecond, description)
}

type fixture struct {
	*Server
	url    string
	camera testCamera
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{}
	accept := func(_ context.Context, secret wire.PushSecret) (push.Session, error) {
		switch secret {
		case validSecret:
			return &f.camera, nil
		case "unavailable":
			return nil, context.DeadlineExceeded
		}
		return nil, push.ErrRefused
	}
	runPush := func(ctx context.Context, accepted push.Session, _ net.Addr, input *source.Input) {
		_ = accepted.Run(ctx, input)
	}
	// Another process may have the UDP port with the number of the free TCP port.
	waitUntil(t, "both ports are free", func() bool {
		f.Server, _ = New(Config{Listen: "127.0.0.1:0", Accept: accept, RunPush: runPush, OnRefusal: func(net.Addr, error) {}})
		return f.Server != nil
	})
	endpoint := httptest.NewServer(f.Server)
	t.Cleanup(func() {
		endpoint.Close()
		require.NoError(t, f.Close())
	})
	f.url = endpoint.URL
	return f
}

// sendRequest takes headers as names and values in turn, and returns the response with its body.
func (f *fixture) sendRequest(t *testing.T, method, path, body string, headers ...string) (status int, header http.Header, text string) {
	request, err := http.NewRequest(method, f.url+path, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", sdpContentType)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, response.Header, string(data)
}

// uplink delays and drops what a sender writes to its UDP socket.
type uplink struct {
	net.PacketConn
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
	} else if delay := time.Duration(u.delay.Load()); delay == 0 {
		return u.PacketConn.WriteTo(data, address)
	} else {
		delayed := bytes.Clone(data)
		time.AfterFunc(delay, func() { _, _ = u.PacketConn.WriteTo(delayed, address) })
	}
	return len(data), nil
}

func newUplink(t *testing.T) *uplink {
	socket, err := net.ListenPacket("udp4", "127.0.0.1:0")
	require.NoError(t, err)
	return &uplink{PacketConn: socket}
}

// sender is a WHIP client which, like a browser, sends a keyframe only on request.
type sender struct {
	location      string
	positions     *webrtc.DataChannel
	needsKeyframe atomic.Bool
	// start is the capture time of the first picture.
	start atomic.Int64
}

// startSender connects over link, or over TCP if that is nil.
func (f *fixture) startSender(t *testing.T, link *uplink) *sender {
	pictures, err := encodePictures()
	require.NoError(t, err)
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
	connection, err := webrtc.NewAPI(webrtc.WithSettingEngine(settings)).NewPeerConnection(webrtc.Configuration{})
	require.NoError(t, err)
	track, err := webrtc.NewTrackLocalStaticSample(webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeH264}, "video", "test")
	require.NoError(t, err)
	rtpSender, err := connection.AddTrack(track)
	require.NoError(t, err)
	s := &sender{}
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
		_ = track.WriteSample(webrtcmedia.Sample{Data: slices.Concat(buildIndexUnit(count), pictures[index]), Duration: frameInterval}) // The server may have closed.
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
