package fanouttest

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/media"
)

const (
	// suspicionDelay is how long a link is down before its nodes find each other unreachable.
	suspicionDelay = 300 * time.Millisecond
	// lateDelay is how long a link is down before its nodes find each other late.
	lateDelay   = 150 * time.Millisecond
	queueLength = 1 << 14
)

// LinkState is the condition of the link between two nodes.
type LinkState int

// The link states.
const (
	LinkUp LinkState = iota
	// LinkDown accepts messages and loses them.
	LinkDown
	// LinkFull refuses messages.
	LinkFull
	// LinkSlow delivers messages, and both of its nodes report each other as slow.
	LinkSlow
)

type link struct {
	state     LinkState
	changedAt time.Time
	byteCount int
}

type message struct {
	from, to mesh.NodeID
	data     []byte
}

// Network delivers messages between hubs without delay.
type Network struct {
	nodeCount mesh.NodeID
	queue     chan message
	handlers  [maxNodeCount + 1]mesh.Handler
	// IsDegraded holds the peers' verdict on each node.
	IsDegraded [maxNodeCount + 1]atomic.Bool
	// HasViewerQueue holds each node's mesh.Health.HasViewerQueue.
	HasViewerQueue [maxNodeCount + 1]atomic.Bool

	mutex sync.Mutex
	links [maxNodeCount + 1][maxNodeCount + 1]link
}

func newNetwork(nodeCount mesh.NodeID) *Network {
	return &Network{nodeCount: nodeCount, queue: make(chan message, queueLength)}
}

// SetLinks sets the state of the links between node and each of peers, in both directions.
func (n *Network) SetLinks(state LinkState, node mesh.NodeID, peers ...mesh.NodeID) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, peer := range peers {
		changed := n.getLink(node, peer)
		changed.state, changed.changedAt = state, time.Now()
	}
}

// GetByteCount returns the bytes that the link between two nodes has carried.
func (n *Network) GetByteCount(first, second mesh.NodeID) int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.getLink(first, second).byteCount
}

func (n *Network) getLink(first, second mesh.NodeID) *link {
	return &n.links[min(first, second)][max(first, second)]
}

func (n *Network) listReachable(node mesh.NodeID, timeout time.Duration) (reachable []mesh.NodeID) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for peer := mesh.NodeID(1); peer <= n.nodeCount; peer++ {
		if l := n.getLink(node, peer); peer != node && (l.state != LinkDown || time.Since(l.changedAt) < timeout) {
			reachable = append(reachable, peer)
		}
	}
	return reachable
}

func (n *Network) listSlowPeers(node mesh.NodeID) (slow []mesh.NodeID) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for peer := mesh.NodeID(1); peer <= n.nodeCount; peer++ {
		if n.getLink(node, peer).state == LinkSlow {
			slow = append(slow, peer)
		}
	}
	return slow
}

func (n *Network) deliverMessages(ctx context.Context) {
	for {
		select {
		case next := <-n.queue:
			n.handlers[next.to](mesh.Member{Node: next.from}, next.data)
		case <-ctx.Done():
			return
		}
	}
}

// GetTransport returns the view that node has of the network.
func (n *Network) GetTransport(node mesh.NodeID) Transport { return transport{n, node} }

// Transport is the mesh of one node's fan-out and live handler.
type Transport interface {
	fanout.Transport
	Peers() []mesh.PeerState
	OpenLink(mesh.NodeID)
}

type transport struct {
	network *Network
	node    mesh.NodeID
}

func (t transport) Self() mesh.Member { return mesh.Member{Node: t.node} }

func (t transport) IsDegraded() bool { return t.network.IsDegraded[t.node].Load() }

func (t transport) Handle(_ mesh.Kind, handler mesh.Handler) { t.network.handlers[t.node] = handler }

func (t transport) EarliestLocal(_ mesh.Member, instant media.Instant) (media.Instant, bool) {
	return instant, true
}

func (t transport) Send(to mesh.NodeID, _ mesh.Kind, parts ...[]byte) bool {
	t.network.mutex.Lock()
	defer t.network.mutex.Unlock()
	l := t.network.getLink(t.node, to)
	if l.state == LinkUp || l.state == LinkSlow {
		data := slices.Concat(parts...)
		l.byteCount += len(data)
		t.network.queue <- message{t.node, to, data}
	}
	return l.state != LinkFull
}

func (t transport) OpenLink(mesh.NodeID) {}

func (t transport) IsInSameDomain(node mesh.NodeID) bool { return node%NodeCount == t.node%NodeCount }

func (t transport) ListNodeStates() []mesh.PeerState { return t.Links() }

func (t transport) Peers() []mesh.PeerState { return t.Links() }

func (t transport) IsIsolated() bool { return mesh.IsIsolated(t.Links()) }

func (t transport) Links() (peers []mesh.PeerState) {
	reachable, timely := t.network.listReachable(t.node, suspicionDelay), t.network.listReachable(t.node, lateDelay)
	for peer := mesh.NodeID(1); peer <= t.network.nodeCount; peer++ {
		if peer != t.node {
			peers = append(peers, mesh.PeerState{
				Member: mesh.Member{Node: peer}, Reachable: slices.Contains(reachable, peer), IsLate: !slices.Contains(timely, peer),
				Health:  mesh.Health{Degraded: t.network.IsDegraded[peer].Load(), HasViewerQueue: t.network.HasViewerQueue[peer].Load()},
				Reaches: t.network.listReachable(peer, suspicionDelay),
				IsSlow:  slices.Contains(t.network.listSlowPeers(t.node), peer), SlowPeers: t.network.listSlowPeers(peer),
			})
		}
	}
	return peers
}
