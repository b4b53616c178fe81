package mesh_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/eventloop"
	"example.com/fieldcam/internal/media"
)

const (
	timeout      = 30 * time.Second
	pollInterval = 5 * time.Millisecond
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestMessagesArriveIntactAndInOrder(t *testing.T) {
	meshes := meshtest.New(t, 2).Meshes
	for _, kind := range []mesh.Kind{mesh.KindOwnership, mesh.KindFanout, mesh.KindReplication, mesh.KindBackfill} {
		sizes := []int{0, 1, 70_000, 3, media.MaxPayloadSize, 1200}
		received := make(chan []byte, len(sizes))
		meshes[1].Handle(kind, func(from mesh.Member, message []byte) {
			assert.Equal(t, meshes[0].Self(), from)
			received <- message
		})
		for index, size := range sizes {
			require.True(t, meshes[0].Send(2, kind, []byte{byte(index)}, bytes.Repeat([]byte{byte(index)}, size)))
		}
		for index, size := range sizes {
			require.True(t, bytes.Equal(bytes.Repeat([]byte{byte(index)}, size+1), <-received), "message %d", index)
		}
	}
}

// startStallingProxy returns an address that forwards only the first limitBytes of each connection to target.
func startStallingProxy(t *testing.T, target string, limitBytes int64) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	context.AfterFunc(t.Context(), func() { listener.Close() })
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() {
		for source, err := listener.Accept(); err == nil; source, err = listener.Accept() {
			context.AfterFunc(t.Context(), func() { source.Close() })
			if destination, err := net.Dial("tcp", target); err == nil {
				context.AfterFunc(t.Context(), func() { destination.Close() })
				group.Go(func() { _, _ = io.CopyN(destination, source, limitBytes) })
				group.Go(func() { _, _ = io.Copy(source, destination) })
			}
		}
	})
	return listener.Addr().String()
}

func TestBlockedBulkLaneIsBoundedAndDoesNotDelayLiveMessages(t *testing.T) {
	cluster := meshtest.New(t, 2)
	cluster.Addresses[2] = startStallingProxy(t, cluster.Addresses[2], 2<<20)
	cluster.Restart(0)
	meshes, received := cluster.Meshes, make(chan struct{})
	meshes[1].Handle(mesh.KindFanout, func(mesh.Member, []byte) { close(received) })
	message := make([]byte, 1<<20)
	require.Eventually(t, func() bool { return !meshes[0].Send(2, mesh.KindBackfill, message) }, timeout, pollInterval)
	require.True(t, meshes[0].Send(2, mesh.KindFanout, message))
	<-received
}

func TestRestartIsReportedWithANewProcess(t *testing.T) {
	cluster := meshtest.New(t, 2)
	changes := make(chan mesh.PeerState, 1000)
	cluster.Meshes[0].OnPeerChange(func(state mesh.PeerState) { changes <- state })
	waitForChange := func(matches func(mesh.PeerState) bool) {
		require.Eventually(t, func() bool { return len(changes) > 0 && matches(<-changes) }, timeout, pollInterval)
	}
	cluster.SetHealth(1, mesh.Health{DiskFull: true})
	waitForChange(func(state mesh.PeerState) bool { return state.Health.DiskFull })
	cluster.Stop(1)
	waitForChange(func(state mesh.PeerState) bool { return !state.Reachable && state.Disconnects > 0 })
	cluster.Restart(1)
	waitForChange(func(state mesh.PeerState) bool { return state.Reachable && state.Member == cluster.Meshes[1].Self() })
	cluster.Meshes[0].SetNodes(nil)
	waitForChange(func(state mesh.PeerState) bool { return !state.Reachable && len(cluster.Meshes[0].Peers()) == 0 })
	require.False(t, cluster.Meshes[0].Send(2, mesh.KindOwnership))
}

func TestPeerHTTPRequiresAClientCertificateAndACommonVersion(t *testing.T) {
	meshes := meshtest.New(t, 2).Meshes
	meshes[1].Mux().HandleFunc("GET /name", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "second") })
	getName := func(client *http.Client) (string, error) {
		response, err := client.Get(meshes[0].URL(2, "/name"))
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		return string(body), err
	}
	name, err := getName(meshes[0].HTTPClient())
	require.NoError(t, err)
	require.Contains(t, name, "no protocol version in common", "a request that names no version")

	anonymous := meshes[0].HTTPClient().Transport.(*http.Transport).Clone()
	anonymous.TLSClientConfig.Certificates = nil
	_, err = getName(&http.Client{Transport: anonymous})
	require.Error(t, err)
}

func TestFailedPeerRequestReportsThePeersMessage(t *testing.T) {
	meshes := meshtest.New(t, 2).Meshes
	meshes[1].Mux().HandleFunc("POST /copy", func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "disk is full", http.StatusServiceUnavailable)
	})
	err := meshes[0].SendRequest(t.Context(), 2, http.MethodPost, "/copy", nil, func(io.Reader) error { return nil })
	require.EqualError(t, err, "request /copy from node 2: 503 Service Unavailable: disk is full")
}

func TestOnlyRequestsShareAConnection(t *testing.T) {
	meshes := meshtest.New(t, 2).Meshes
	protocols := make(chan string, 2)
	meshes[1].Mux().HandleFunc("GET /protocol", func(_ http.ResponseWriter, r *http.Request) { protocols <- r.Proto })
	ignoreBody := func(io.Reader) error { return nil }
	require.NoError(t, meshes[0].SendRequest(t.Context(), 2, http.MethodGet, "/protocol", nil, ignoreBody))
	require.NoError(t, meshes[0].SendStream(t.Context(), 2, http.MethodGet, "/protocol", nil, ignoreBody))
	require.Equal(t, []string{"HTTP/2.0", "HTTP/1.1"}, []string{<-protocols, <-protocols})
}

// A process's messages can still be read after its successor's first heartbeat.
func TestInstantOfARestartedProcessIsNotMapped(t *testing.T) {
	cluster := meshtest.New(t, 2)
	previous := cluster.Meshes[1].Self()
	cluster.Restart(1)
	_, ok := cluster.Meshes[0].EarliestLocal(previous, media.Now())
	require.False(t, ok)
}

func TestEarliestLocalIsALowerBound(t *testing.T) {
	// Both meshes share this process's clock, so the true offset is zero.
	now := media.Now()
	meshes := meshtest.New(t, 2).Meshes
	earliest, ok := meshes[0].EarliestLocal(meshes[1].Self(), now)
	require.True(t, ok)
	require.LessOrEqual(t, earliest, now)
	require.Greater(t, earliest, now.Add(-timeout))
}

func TestEveryLaneEndsWithItsConnection(t *testing.T) {
	cluster := meshtest.New(t, 2)
	countDisconnects := func() uint64 { return cluster.Meshes[0].Peers()[0].Disconnects }
	before := countDisconnects()
	cluster.Stop(1)
	require.Eventually(t, func() bool { return countDisconnects() >= before+2*uint64(mesh.LaneCount) }, timeout, pollInterval)
}

func TestHeartbeatsKeepArrivingAfterARestart(t *testing.T) {
	const heartbeatCount = 50 // Exceeds the ticks after which a silent peer is dialed again.
	cluster := meshtest.New(t, 2)
	cluster.Restart(1)
	for index := range heartbeatCount {
		expected := mesh.Health{DiskFull: index%2 == 0}
		cluster.SetHealth(0, expected)
		cluster.SetHealth(1, expected)
		require.Eventually(t, func() bool {
			return cluster.Meshes[0].Peers()[0].Health.DiskFull == expected.DiskFull && cluster.Meshes[1].Peers()[0].Health.DiskFull == expected.DiskFull
		}, timeout, pollInterval, "heartbeat %d has not arrived", index)
	}
}

func TestNodeIsSuspectedWhileItsEventLoopIsBlocked(t *testing.T) {
	cluster := meshtest.New(t, 2)
	cluster.AllowSuspicion(0)
	cluster.AllowSuspicion(1)
	ctx, unblock := context.WithCancel(t.Context())
	defer unblock()
	// The loop has at most GOMAXPROCS workers.
	for range runtime.GOMAXPROCS(0) {
		cluster.Loops[1].NewTask(eventloop.PhaseShard, func() bool {
			<-ctx.Done()
			return false
		}).Schedule()
	}
	require.Eventually(t, func() bool { return !cluster.Meshes[0].IsReachable(2) }, timeout, pollInterval)
	require.True(t, cluster.Meshes[1].IsReachable(1), "the blocked node suspects no peer")
	unblock()
	require.Eventually(t, func() bool { return cluster.Meshes[0].IsReachable(2) }, timeout, pollInterval)
}
