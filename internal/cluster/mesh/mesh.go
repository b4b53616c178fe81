package mesh

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/fieldcam/internal/eventloop"
)

// MaxMessageSize is the largest message in bytes. It holds one frame of the largest size.
const MaxMessageSize = 5 << 20

// Config configures a Mesh.
type Config struct {
	Self Member
	Loop *eventloop.Loop
	// Listener accepts plain TCP connections on the peer port. Run closes it.
	Listener net.Listener
	// ServerTLS and ClientTLS authenticate both ends as nodes of this cluster.
	ServerTLS, ClientTLS *tls.Config
	// QueueBytes limits all send queues together. The last message to enter may exceed it.
	QueueBytes int64
	// LinkIdleTimeout is how long this node needs a link after the last call of Send or OpenLink for it.
	LinkIdleTimeout time.Duration
	// GetHealth is called for every heartbeat. It may be nil.
	GetHealth func() Health
	// GetPollDelay is too. It returns how long video waits for this node to handle it.
	GetPollDelay func() time.Duration
	// IsKnownToRun is nil except in tests. The silence of a peer for which it is true is not counted.
	IsKnownToRun func(NodeID) bool
	Logger       *slog.Logger
	Registerer   prometheus.Registerer
}

// Mesh is one node's links to the other nodes.
type Mesh struct {
	config                      Config
	metrics                     metrics
	mux                         *http.ServeMux
	requestClient, streamClient *http.Client
	clock                       clusterClock
	budget                      queueBudget
	idleTimeoutTicks            int32
	handlers                    [kindCount]atomic.Pointer[Handler]
	topology                    atomic.Pointer[topology]
	// peers and view are immutable snapshots that the heartbeat goroutine replaces. peers has every other node.
	peers                  atomic.Pointer[map[NodeID]*peer]
	view                   atomic.Pointer[view]
	isDegraded, isStalling atomic.Bool
	load                   atomic.Pointer[Load]
	pauseMs                atomic.Uint32
	sentBytes              [laneCount]atomic.Int64
	// stallTime and portDelay are each a time.Duration.
	stallTime, portDelay atomic.Int64
	portQueueStarts      chan struct{}
	// isViewStale is set when an input of view has changed that is not the state of a link.
	isViewStale atomic.Bool
	// changed wakes the heartbeat goroutine before its next tick.
	changed chan struct{}

	// Only the heartbeat goroutine uses the fields of this group.
	appliedTopology *topology
	sortedPeers     []*peer
	// heartbeat holds the fields that the latest tick has sent to all peers.
	heartbeat Heartbeat
	// These are its encodings for the nodes of this subcluster and for the others.
	localHeartbeatBody, outsideHeartbeatBody []byte
	degradedNodes                            []NodeID
	saturation                               saturationMeter
	stalls                                   StallMeter
	reportSender                             reportSender

	unreachableWatches unreachableWatches

	mutex             sync.Mutex // A leaf lock.
	observers         [scopeCount][]func(PeerState)
	latenessObservers []func()
}

// New returns a Mesh with no peers.
func New(config Config) *Mesh {
	m := &Mesh{
		config: config, metrics: newMetrics(config.Registerer), mux: http.NewServeMux(), changed: make(chan struct{}, 1),
		requestClient: newHTTPClient(newDialer(config.Listener), config.ClientTLS, true),
		streamClient:  newHTTPClient(newDialer(config.Listener), config.ClientTLS, false),
	}
	m.portQueueStarts = make(chan struct{}, 1)
	m.unreachableWatches.nodes = map[*func()]NodeID{}
	m.budget.limitBytes = config.QueueBytes
	m.peers.Store(&map[NodeID]*peer{})
	m.view.Store(&view{})
	m.load.Store(&Load{})
	m.topology.Store(&topology{})
	m.idleTimeoutTicks = int32(config.LinkIdleTimeout / heartbeatInterval)
	m.clock.update([]wallOffset{readWallOffset()}, 1)
	return m
}

// Self returns this process's identity.
func (m *Mesh) Self() Member { return m.config.Self }

// Handle sets the handler for kind. Messages of a kind with no handler are dropped.
func (m *Mesh) Handle(kind Kind, handler Handler) { m.handlers[kind].Store(&handler) }

// Send encrypts the concatenation of parts into the queue for another node. It never blocks. It returns false, and
// sends nothing, if the lane is disconnected or its queue is full. It calls OpenLink, and the queue of a link that was
// closed holds messages until the lane's first connection attempt ends.
func (m *Mesh) Send(to NodeID, kind Kind, parts ...[]byte) bool {
	if p := m.getPeer(to); p != nil {
		p.markSent(kind)
		if m.markNeeded(p); p.queues[kind.LaneIndex()].push(kind, parts...) {
			return true
		}
	}
	m.metrics.refusedMessages[kind.LaneIndex()].Inc()
	return false
}

// QueueUsage returns the filled share, from 0 to 1, of the queue that Send would use. Senders of
// lower priority use it to leave room for others.
func (m *Mesh) QueueUsage(to NodeID, kind Kind) float64 {
	switch p := m.getPeer(to); {
	case p == nil:
		return 1
	case p.session.Load() == nil:
		return 0
	default:
		return p.queues[kind.LaneIndex()].readUsage()
	}
}

func (m *Mesh) getPeer(node NodeID) *peer { return (*m.peers.Load())[node] }

// Run serves the peer port and keeps the open links connected until ctx ends.
func (m *Mesh) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	m.applyTopology(ctx, &group)
	group.Go(func() { m.runHeartbeats(ctx, &group) })
	err := m.serve(ctx)
	cancel()
	group.Wait()
	m.requestClient.CloseIdleConnections()
	m.streamClient.CloseIdleConnections()
	return err
}
