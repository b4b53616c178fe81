package mesh

import (
	"context"
	"crypto/tls"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/fieldcam/internal/eventloop"
	"example.com/fieldcam/internal/wait"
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
	// GetHealth is called for every heartbeat. It may be nil.
	GetHealth func() Health
	// GetPollDelay is too. It returns how long video waits for this node to handle it.
	GetPollDelay func() time.Duration
	// IsKnownToRun is nil except in tests. The silence of a peer for which it is true is not counted.
	IsKnownToRun func(NodeID) bool
	Logger       *slog.Logger
	Registerer   prometheus.Registerer
}

// Mesh is one node's connections to all other nodes.
type Mesh struct {
	config                      Config
	metrics                     metrics
	mux                         *http.ServeMux
	requestClient, streamClient *http.Client
	clock                       clusterClock
	budget                      queueBudget
	isDegraded, isPartitioned   atomic.Bool
	// Only the heartbeat goroutine uses slowPeers, this node's report, and degradedNodes.
	slowPeers, degradedNodes []NodeID
	handlers                 [kindCount]atomic.Pointer[Handler]
	// peers and states are immutable snapshots that the heartbeat goroutine replaces.
	peers  atomic.Pointer[map[NodeID]*peer]
	states atomic.Pointer[[]PeerState]
	// changed wakes the heartbeat goroutine before its next tick.
	changed chan struct{}

	mutex     sync.Mutex // A leaf lock.
	addresses map[NodeID]string
	observers []func(PeerState)
}

// New returns a Mesh with no peers.
func New(config Config) *Mesh {
	m := &Mesh{
		config: config, metrics: newMetrics(config.Registerer), mux: http.NewServeMux(), changed: make(chan struct{}, 1),
		requestClient: newHTTPClient(newDialer(config.Listener), config.ClientTLS, true),
		streamClient:  newHTTPClient(newDialer(config.Listener), config.ClientTLS, false),
	}
	m.budget.limitBytes = config.QueueBytes
	m.peers.Store(&map[NodeID]*peer{})
	m.states.Store(&[]PeerState{})
	m.clock.update([]wallOffset{readWallOffset()}, 1)
	return m
}

// Self returns this process's identity.
func (m *Mesh) Self() Member { return m.config.Self }

// SetAddresses replaces the cluster's nodes and their peer addresses. It may include this node.
func (m *Mesh) SetAddresses(addresses map[NodeID]string) {
	m.mutex.Lock()
	m.addresses = maps.Clone(addresses)
	m.mutex.Unlock()
	wait.Notify(m.changed)
}

func (m *Mesh) getAddresses() map[NodeID]string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.addresses
}

// Handle sets the handler for kind. Messages of a kind with no handler are dropped.
func (m *Mesh) Handle(kind Kind, handler Handler) { m.handlers[kind].Store(&handler) }

// OnPeerChange adds an observer of every change to a PeerState. Calls come from one goroutine, after
// Peers reflects the change, and must not block. A removed node is reported as unreachable.
func (m *Mesh) OnPeerChange(observer func(PeerState)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.observers = append(m.observers, observer)
}

// Peers returns the state of every other node, by rising NodeID. The caller must not modify it.
func (m *Mesh) Peers() []PeerState { return *m.states.Load() }

// IsPartitioned returns the latest result of DetectPartition.
func (m *Mesh) IsPartitioned() bool { return m.isPartitioned.Load() }

// IsReachable reports whether node is this node or a reachable peer.
func (m *Mesh) IsReachable(node NodeID) bool {
	p := m.getPeer(node)
	return node == m.config.Self.Node || p != nil && p.reachable.Load()
}

// Send encrypts the concatenation of parts into the queue for another node. It never blocks. It
// returns false, and sends nothing, if the lane is disconnected or its queue is full.
func (m *Mesh) Send(to NodeID, kind Kind, parts ...[]byte) bool {
	if p := m.getPeer(to); p != nil && p.queues[kind.LaneIndex()].push(kind, parts...) {
		return true
	}
	m.metrics.refusedMessages[kind.LaneIndex()].Inc()
	return false
}

// QueueUsage returns the filled share, from 0 to 1, of the queue that Send would use. Senders of
// lower priority use it to leave room for others.
func (m *Mesh) QueueUsage(to NodeID, kind Kind) float64 {
	if p := m.getPeer(to); p != nil {
		return p.queues[kind.LaneIndex()].readUsage()
	}
	return 1
}

func (m *Mesh) getPeer(node NodeID) *peer { return (*m.peers.Load())[node] }

// Run serves the peer port and keeps every peer connected until ctx ends.
func (m *Mesh) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	m.reconcilePeers(ctx, &group)
	group.Go(func() { m.runHeartbeats(ctx, &group) })
	err := m.serve(ctx)
	cancel()
	group.Wait()
	m.requestClient.CloseIdleConnections()
	m.streamClient.CloseIdleConnections()
	return err
}

// reconcilePeers starts the writers of added nodes and stops those of removed nodes.
func (m *Mesh) reconcilePeers(ctx context.Context, group *sync.WaitGroup) {
	addresses := m.getAddresses()
	peers := maps.Clone(*m.peers.Load())
	for node, p := range peers {
		if _, exists := addresses[node]; !exists {
			p.cancel()
			delete(peers, node)
		}
	}
	for node := range addresses {
		if node == m.config.Self.Node || peers[node] != nil {
			continue
		}
		p := newPeer(ctx, node, &m.budget)
		peers[node] = p
		for l := range laneCount {
			group.Go(func() { m.runWriter(p, l) })
		}
	}
	m.peers.Store(&peers)
}
