package rtsp

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"net"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/pion/rtcp"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/internal/api/live"
	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/media"
)

const (
	testTimeout     = 20 * time.Second
	readBufferBytes = 64 << 10
)

// feedServer serves camera 1, whose first keyframe is cached.
type feedServer struct {
	url                      *base.URL
	hub                      *fanout.Hub
	startedViews, endedViews chan media.CameraID
}

func startFeedServer(t *testing.T) *feedServer {
	logger := slog.New(slog.DiscardHandler)
	hub, err := fanout.New(fanout.Config{Mesh: meshtest.New(t, 1).Meshes[0], CacheBytes: 1 << 20, Logger: logger})
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s := &feedServer{
		url: &base.URL{Scheme: "rtsp", Host: listener.Addr().String(), Path: "/cameras/1"},
		hub: hub, startedViews: make(chan media.CameraID, 1), endedViews: make(chan media.CameraID, 1),
	}
	config := Config{Listener: listener, MaxFeedCount: 1, Hub: hub, Logger: logger}
	config.Authenticate = func(context.Context, string, net.Addr) (live.Access, error) {
		return live.Access{
			Authorize: func(media.CameraID) error { return nil },
			OnView:    func(camera media.CameraID) { s.startedViews <- camera },
			OnViewEnd: func(camera media.CameraID) { s.endedViews <- camera },
		}, nil
	}
	var group errgroup.Group
	group.Go(func() error { return Serve(t.Context(), config) })
	t.Cleanup(func() { require.NoError(t, group.Wait()) })
	s.publishKeyframe(0, time.Minute)
	return s
}

func (s *feedServer) publishKeyframe(counter uint32, age time.Duration) {
	s.publishPicture(counter, age, []byte{1})
}

// publishPicture publishes a keyframe whose only NAL unit holds content.
func (s *feedServer) publishPicture(counter uint32, age time.Duration, content []byte) {
	payload := slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(1+len(content))), []byte{0x65}, content)
	frame := media.Frame{
		Camera: 1, Flags: media.FlagKeyframe, Sequence: media.NewSequence(media.NewIncarnation(1, 0), counter),
		CaptureTime: media.NewTimestamp(time.Now()), Payload: payload,
	}
	s.hub.Publish(1, media.Delivery{Frame: frame, Live: true, EarliestCapture: media.Now().Add(-age)})
}

func receiveValue[T any](t *testing.T, values <-chan T) (value T) {
	select {
	case value = <-values:
	case <-time.After(testTimeout):
		require.FailNow(t, "no value within testTimeout")
	}
	return value
}

// startRawReader starts playing the video, and returns the connection and its Session header.
func (s *feedServer) startRawReader(t *testing.T) (net.Conn, []byte) {
	conn, err := net.Dial("tcp", s.url.Host)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	require.NoError(t, conn.(*net.TCPConn).SetReadBuffer(readBufferBytes))
	require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	fmt.Fprintf(conn, "SETUP %s/trackID=0 RTSP/1.0\r\nCSeq: 1\r\nTransport: RTP/AVP/TCP;unicast;interleaved=0-1\r\n\r\n", s.url)
	response := make([]byte, 1024)
	size, err := conn.Read(response)
	require.NoError(t, err)
	session := regexp.MustCompile(`Session: \w+`).Find(response[:size])
	fmt.Fprintf(conn, "PLAY %s RTSP/1.0\r\nCSeq: 2\r\n%s\r\n\r\n", s.url, session)
	receiveValue(t, s.startedViews)
	return conn, session
}

func TestMarkCountsTheWaitInTheSendBuffer(t *testing.T) {
	const pictureCount, pictureInterval, lastContent = 40, 100 * time.Millisecond, "last picture"
	s := startFeedServer(t)
	conn, _ := s.startRawReader(t)
	var received []byte
	readUntil := func(text string) []byte {
		require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
		for buffer := make([]byte, 4096); !bytes.Contains(received, []byte(text)); {
			size, err := conn.Read(buffer)
			require.NoError(t, err)
			received = append(received, buffer[:size]...)
		}
		before, _, _ := bytes.Cut(received, []byte(text))
		return before
	}
	readUntil("degraded")
	for counter := range uint32(pictureCount) {
		s.publishPicture(1+counter, 0, bytes.Repeat([]byte{1}, 1+4*readBufferBytes>>counter))
		time.Sleep(pictureInterval)
	}
	s.publishPicture(1+pictureCount, 0, []byte(lastContent))
	marks := regexp.MustCompile("live|degraded").FindAll(readUntil(lastContent), -1)
	require.Equal(t, "degraded", string(marks[len(marks)-1]))
}

func TestTeardownEndsTheViewAndClosesTheConnection(t *testing.T) {
	s := startFeedServer(t)
	conn, session := s.startRawReader(t)
	fmt.Fprintf(conn, "TEARDOWN %s RTSP/1.0\r\nCSeq: 3\r\n%s\r\n\r\n", s.url, session)
	rest, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Contains(t, string(rest), "200 OK\r\nCSeq: 3")
	receiveValue(t, s.endedViews)
}

func TestReaderIsToldOfGapsAndLatePictures(t *testing.T) {
	s := startFeedServer(t)
	marks, lostCounts := make(chan string, 16), make(chan uint64, 16)
	reader := &gortsplib.Client{
		Scheme: s.url.Scheme, Host: s.url.Host, Protocol: new(gortsplib.ProtocolTCP), ReadTimeout: time.Minute,
		OnPacketsLost: func(count uint64) { lostCounts <- count },
	}
	require.NoError(t, reader.Start())
	defer reader.Close()
	session, _, err := reader.Describe(s.url)
	require.NoError(t, err)
	require.NoError(t, reader.SetupAll(session.BaseURL, session.Medias))
	reader.OnPacketRTCPAny(func(_ *description.Media, packet rtcp.Packet) {
		if source, ok := packet.(*rtcp.SourceDescription); ok && len(source.Chunks[0].Items) > 1 {
			marks <- source.Chunks[0].Items[1].Text
		}
	})
	_, err = reader.Play(nil)
	require.NoError(t, err)
	require.Equal(t, "degraded", receiveValue(t, marks))

	s.publishKeyframe(6, -2*time.Second) // The negative age allows for a slow machine.
	require.EqualValues(t, 5, receiveValue(t, lostCounts))
	require.Equal(t, "live", receiveValue(t, marks))
	require.Equal(t, "degraded", receiveValue(t, marks))
}
