package live_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/api/live"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/eventloop/eventlooptest"
	"example.com/fieldcam/internal/fanout/fanouttest"
	"example.com/fieldcam/internal/media"
)

const maxConnections = 4

const firstAddress = "http://localhost:1"

// fixture is a cluster of handlers on in-memory connections, in virtual time.
type fixture struct {
	*fanouttest.Cluster
	t          *testing.T
	listeners  map[string]*memoryListener
	handlers   [7]*live.Handler
	registries [7]*prometheus.Registry
	// deniedCamera is the camera that viewers may not see.
	deniedCamera atomic.Uint32
	// isDenialStale makes a synchronization end that denial.
	isDenialStale             atomic.Bool
	viewCount, endedViewCount atomic.Int64
	// lacksQuorum is indexed by node.
	lacksQuorum [7]atomic.Bool
}

func runFixture(t *testing.T, test func(*testing.T, *fixture)) {
	fanouttest.Run(t, 64<<20, withFixture(test))
}

func withFixture(test func(*testing.T, *fixture)) func(*testing.T, *fanouttest.Cluster) {
	return func(t *testing.T, cluster *fanouttest.Cluster) {
		var addresses []string
		var nodes []control.NodeInfo
		for index := range len(cluster.Hubs) {
			addresses = append(addresses, fmt.Sprint("http://localhost:", index+1))
			nodes = append(nodes, control.NodeInfo{
				ID: control.NodeID(index + 1), APIURL: addresses[index], FailureDomain: fmt.Sprint(index % fanouttest.NodeCount),
			})
		}
		f := &fixture{Cluster: cluster, t: t, listeners: map[string]*memoryListener{}}
		access := live.Access{
			Authorize: f.authorizeCamera,
			Synchronize: func() {
				if f.isDenialStale.Load() {
					time.Sleep(50 * time.Millisecond)
					f.deniedCamera.Store(0)
				}
			},
			OnView:    func(media.CameraID) { f.viewCount.Add(1) },
			OnViewEnd: func(media.CameraID) { f.endedViewCount.Add(1) },
		}
		loop := eventlooptest.StartLoop(t)
		for node, hub := range cluster.Hubs {
			f.registries[node] = prometheus.NewRegistry()
			handler := live.NewHandler(live.Config{
				Mesh: cluster.GetTransport(node), ListNodes: func() []control.NodeInfo { return nodes }, Registerer: f.registries[node],
				Hub: hub, Loop: loop, AttachSocket: attachMemorySocket, LacksQuorum: f.lacksQuorum[node].Load,
				Addresses: func() []string { return addresses }, MaxConnections: maxConnections, Logger: slog.New(slog.DiscardHandler),
			})
			f.handlers[node] = handler
			server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if f.lacksQuorum[node].Load() {
					w.Header().Set(client.NoQuorumHeader, "true")
				}
				if r.URL.Path != "/readyz" {
					handler.Serve(w, r, access)
				}
			})}
			listener := newMemoryListener(t.Context())
			f.listeners[fmt.Sprint("localhost:", node)] = listener
			go func() { _ = server.Serve(listener) }()
		}
		t.Cleanup(func() {
			time.Sleep(time.Minute) // Lets the connections' goroutines end.
			assert.Equal(t, f.viewCount.Load(), f.endedViewCount.Load())
		})
		test(t, f)
	}
}

func (f *fixture) getStandbyCount(node int) float64 {
	return fanouttest.ReadMetric(f.t, f.registries[node], "fieldcam_live_standby_connections")
}

func (f *fixture) authorizeCamera(camera media.CameraID) error {
	if uint32(camera) == f.deniedCamera.Load() {
		return errors.New("access denied")
	}
	return nil
}

// startCamera publishes camera's frames in real time on node 3.
func (f *fixture) startCamera(camera media.CameraID) {
	f.SetRoute(camera, 1, 3)
	f.Hubs[3].SetConnected(camera, true)
	go func() {
		for index := 0; f.t.Context().Err() == nil; index++ {
			f.PublishFrames(camera, 1, 3, index, index+1)
			time.Sleep(fanouttest.FrameInterval)
		}
	}()
}

func (f *fixture) newDialer(link *downlink) func(context.Context, string, string) (net.Conn, error) {
	return func(_ context.Context, _, address string) (net.Conn, error) { return f.listeners[address].dial(link) }
}

type testViewer struct {
	*client.Viewer
	t                       *testing.T
	link                    downlink
	connectCount, dialCount atomic.Int64
}

// newViewer returns a viewer that is configured with the address of node 1 alone.
func (f *fixture) newViewer(downlinkKbps int64, tracks ...client.Track) *testViewer {
	v := &testViewer{t: f.t}
	v.link.kbps.Store(downlinkKbps)
	dial := f.newDialer(&v.link)
	c, err := client.New(client.Config{Addresses: []string{firstAddress}, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		v.dialCount.Add(1)
		return dial(ctx, network, address)
	}})
	require.NoError(f.t, err)
	v.Viewer = c.NewViewer(client.ViewerConfig{Tracks: tracks, OnConnect: func(string) { v.connectCount.Add(1) }})
	f.t.Cleanup(v.Close)
	return v
}

// feedStatistics describes what a subscription has received.
type feedStatistics struct {
	frameCount, gapCount int
	peakPictureAge       time.Duration
}

// testFeed checks each frame's order, gap and payload.
type testFeed struct {
	*client.Subscription
	mutex      sync.Mutex
	last       client.LiveFrame
	statistics feedStatistics
}

// checkOrder checks that frame may follow the sequence last in its series, and reports whether a gap is between them.
func (v *testViewer) checkOrder(last media.Sequence, frame *client.LiveFrame) bool {
	assert.Greater(v.t, frame.Sequence, last)
	assert.True(v.t, frame.IsKeyframe() || frame.Sequence == last+1, "frame %d is not decodable", frame.Sequence)
	var expectedGap client.SequenceRange
	if last != 0 && frame.Sequence != last+1 {
		expectedGap = client.SequenceRange{Start: last + 1, End: frame.Sequence}
	}
	assert.Equal(v.t, expectedGap, frame.Gap)
	return expectedGap.Len() > 0
}

// measureTransitTime returns the bound on the time since the test captured frame.
func measureTransitTime(frame *client.LiveFrame) time.Duration {
	return time.Since(frame.EarliestCapture) - frame.SourceDelay
}

func (v *testViewer) openFeed(camera media.CameraID) *testFeed {
	feed := &testFeed{last: client.LiveFrame{EarliestCapture: time.Now()}}
	feed.Subscription = v.Subscribe(camera, func(frame *client.LiveFrame) {
		feed.mutex.Lock()
		defer feed.mutex.Unlock()
		expected := fanouttest.NewDelivery(camera, int(frame.Sequence-fanouttest.FirstSequence))
		assert.True(v.t, bytes.Equal(expected.Payload, frame.Payload), "payload of frame %d", frame.Sequence)
		if v.checkOrder(feed.last.Sequence, frame) {
			feed.statistics.gapCount++
		}
		feed.statistics.frameCount++
		feed.statistics.peakPictureAge = max(feed.statistics.peakPictureAge, measureTransitTime(&feed.last))
		feed.last = *frame
	})
	return feed
}

// takeStatistics returns the statistics since the last call.
func (f *testFeed) takeStatistics() feedStatistics {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	statistics := f.statistics
	statistics.peakPictureAge = max(statistics.peakPictureAge, measureTransitTime(&f.last))
	f.statistics = feedStatistics{}
	return statistics
}
