package live_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/api/live/protocol"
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
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				var link downlink
				link.kbps.Store(lanKbps)
				conn, _, err := websocket.Dial(t.Context(), addresses[0], &websocket.DialOptions{ //nolint:bodyclose // Dial owns the body.
					HTTPClient: &http.Client{Transport: &http.Transport{DialContext: f.newDialer(&link)}}, Subprotocols: []string{test.subprotocol},
				})
				require.NoError(t, err)
				for _, request := range test.requests {
					require.NoError(t, conn.Write(t.Context(), websocket.MessageText, []byte(request)))
				}
				for err == nil {
					_, _, err = conn.Read(t.Context())
				}
				assert.ErrorContains(t, err, test.expectedReason)
			})
		})
	}
}
