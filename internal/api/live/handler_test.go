package live_test

import (
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/api/live/protocol"
	"example.com/fieldcam/internal/media"
)

func TestDeniedCameraIsRefusedAndEnded(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startCamera(1)
		f.startCamera(2)
		f.deniedCamera.Store(1)
		viewer := f.newViewer(lanKbps)
		refusedFeed, endedFeed := viewer.openFeed(1), viewer.openFeed(2)
		time.Sleep(time.Second)
		assert.EqualError(t, refusedFeed.Err(), "access denied")
		assert.Equal(t, client.MarkLive, endedFeed.Mark())

		f.deniedCamera.Store(2)
		time.Sleep(1200 * time.Millisecond)
		assert.EqualError(t, endedFeed.Err(), "access denied")
		assert.Zero(t, refusedFeed.takeStatistics().frameCount)
		assert.Zero(t, f.GetMetric(1, "subscriptions"))
		assert.EqualValues(t, 1, f.viewCount.Load())
	})
}

func TestCameraThatTheNodeLearnsOfLateIsNotRefused(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startCamera(1)
		f.deniedCamera.Store(1)
		f.isDenialStale.Store(true)
		viewer := f.newViewer(lanKbps)
		lateFeed, closedFeed := viewer.openFeed(1), viewer.openFeed(1)
		time.Sleep(30 * time.Millisecond)
		closedFeed.Close()
		time.Sleep(time.Second)
		require.NoError(t, lateFeed.Err())
		assert.Equal(t, client.MarkLive, lateFeed.Mark())
		assert.EqualValues(t, 1, f.viewCount.Load())
	})
}

func TestSubscriptionLimitCountsOpenFeeds(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		viewer := f.newViewer(lanKbps)
		var lastFeed *testFeed
		for range protocol.MaxSubscriptions {
			lastFeed = viewer.openFeed(1)
		}
		time.Sleep(time.Second)
		refusedFeed := viewer.openFeed(1)
		lastFeed.Close()
		acceptedFeed := viewer.openFeed(1)
		time.Sleep(time.Second)
		assert.ErrorContains(t, refusedFeed.Err(), "limit of 256 subscriptions")
		assert.NoError(t, acceptedFeed.Err())
	})
}

func TestFullNodeRefusesViewer(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		for range maxConnections {
			f.newViewer(lanKbps)
		}
		time.Sleep(time.Second)
		viewer := f.newViewer(lanKbps)
		time.Sleep(time.Second)
		assert.ErrorContains(t, viewer.Err(), "limit of 4 viewers")
	})
}

func TestInvalidRequestClosesConnection(t *testing.T) {
	tests := []struct {
		name, subprotocol string
		requests          []string
		expectedReason    string
	}{
		{"unknown version", "fieldcam.live.v0", nil, "unsupported protocol version: this node supports " + protocol.Name},
		{"not JSON", protocol.Name, []string{"{"}, "not a JSON object"},
		{"negative camera", protocol.Name, []string{`{"type":"subscribe","camera":-1}`}, "field types"},
		{"unknown type", protocol.Name, []string{`{"type":"play"}`}, "request type"},
		{"unrequested ack", protocol.Name, slices.Repeat([]string{`{"type":"ack"}`}, 2), "without an ack request"},
		{"too large", protocol.Name, []string{strings.Repeat(" ", 2*protocol.MaxRequestSize)}, "StatusMessageTooBig"},
		{"too frequent", protocol.Name, slices.Repeat([]string{`{"type":"subscribe","camera":1}`}, 1100), "per second"},
		{"too many updates", protocol.Name, slices.Repeat([]string{`{"type":"update"}`}, 1100), "update requests per second"},
		{"too many unsubscribes", protocol.Name, slices.Repeat([]string{`{"type":"unsubscribe"}`}, 1100), "unsubscribe requests per second"},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				conn := f.sendRequests(test.subprotocol, test.requests...)
				var err error
				for err == nil {
					_, _, err = conn.Read(t.Context())
				}
				assert.ErrorContains(t, err, test.expectedReason)
			})
		})
	}
}

func TestTruncatedMessageAfterAnInvalidRequestKeepsNoViewerSlot(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		for range maxConnections {
			conn := f.sendRequests(protocol.Name, "{")
			defer func() { _ = conn.CloseNow() }()
			writer, err := conn.Writer(t.Context(), websocket.MessageText)
			require.NoError(t, err)
			_, err = writer.Write(make([]byte, 5000)) // The library sends only what fills its buffer.
			require.NoError(t, err)
		}
		time.Sleep(10 * time.Second)
		viewer := f.newViewer(lanKbps)
		time.Sleep(time.Second)
		assert.EqualValues(t, 1, viewer.connectCount.Load())
	})
}

// delayedCloseConn stays open for a second after Close, and records the opcode of the last WebSocket frame written.
type delayedCloseConn struct {
	net.Conn
	lastOpcode atomic.Uint32
	isClosing  atomic.Bool
}

func (c *delayedCloseConn) Write(frame []byte) (int, error) {
	c.lastOpcode.Store(uint32(frame[0] & 0xf))
	return c.Conn.Write(frame)
}

func (c *delayedCloseConn) Close() error {
	if !c.isClosing.Swap(true) {
		time.Sleep(time.Second)
	}
	return c.Conn.Close()
}

// RFC 6455, 5.5.1.
func TestNoDataFollowsACloseFrame(t *testing.T) {
	const closeOpcode = 8
	runFixture(t, func(t *testing.T, f *fixture) {
		var nodeEnd delayedCloseConn
		f.listeners["localhost:1"].wrapConn = func(conn net.Conn) net.Conn {
			nodeEnd.Conn = conn
			return &nodeEnd
		}
		f.startCamera(1)
		conn := f.sendRequests(protocol.Name, `{"type":"subscribe","subscription":1,"camera":1}`)
		require.NoError(t, conn.Close(websocket.StatusNormalClosure, ""))
		time.Sleep(time.Second)
		assert.EqualValues(t, closeOpcode, nodeEnd.lastOpcode.Load())
	})
}

func (f *fixture) sendRequests(subprotocol string, requests ...string) *websocket.Conn {
	var link downlink
	link.kbps.Store(lanKbps)
	conn, _, err := websocket.Dial(f.t.Context(), firstAddress, &websocket.DialOptions{ //nolint:bodyclose // Dial owns the body.
		HTTPClient:   &http.Client{Transport: &http.Transport{DialContext: f.newDialer(&link)}},
		Subprotocols: []string{subprotocol},
	})
	require.NoError(f.t, err)
	for _, request := range requests {
		require.NoError(f.t, conn.Write(f.t.Context(), websocket.MessageText, []byte(request)))
	}
	return conn
}

func TestVersion1ViewerGetsOnlyMainVideo(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startTrackCamera(1)
		f.newViewer(lanKbps, furtherTracks...).openScreen(1).SetDecoderLimited(true)
		conn := f.sendRequests(protocol.NameV1, `{"type":"subscribe","subscription":1,"camera":1}`)
		tracks := map[media.Track]bool{}
		reader := websocket.NetConn(t.Context(), conn, websocket.MessageBinary)
		time.AfterFunc(3*time.Second, func() { _ = conn.CloseNow() })
		_ = protocol.ReadRecords(reader, func(recordType protocol.RecordType, body []byte) error {
			if recordType == protocol.RecordAckRequest {
				return conn.Write(t.Context(), websocket.MessageText, []byte(`{"type":"ack"}`))
			}
			if frame, err := protocol.ParseFrame(body); recordType == protocol.RecordFrame && assert.NoError(t, err) {
				tracks[frame.Track] = true
			}
			return nil
		})
		assert.Equal(t, map[media.Track]bool{media.TrackVideo: true}, tracks)
	})
}
