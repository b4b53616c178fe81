package mesh

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

const (
	heartbeatInterval = 50 * time.Millisecond
	// currentRelease numbers this release. The first two send no number.
	currentRelease = 3
)

// Heartbeat goes to every peer on every tick, in CBOR. Its echo of the latest heartbeat from that
// peer completes a round trip.
type Heartbeat struct {
	SentAt         media.Instant `cbor:"1,keyasint"`
	WallOffset     wallOffset    `cbor:"2,keyasint"`
	EchoProcess    ProcessID     `cbor:"3,keyasint"`
	EchoSentAt     media.Instant `cbor:"4,keyasint"`
	EchoReceivedAt media.Instant `cbor:"5,keyasint"`
	Health         Health        `cbor:"6,keyasint,omitzero"`
	Reaches        []NodeID      `cbor:"7,keyasint"`
	SlowPeers      []NodeID      `cbor:"8,keyasint,omitempty"`
	Release        int           `cbor:"9,keyasint"`
	PollDelay      time.Duration `cbor:"10,keyasint,omitempty"`
}

// NewHeartbeat returns a heartbeat of this release. offset is Unix time minus the sender's monotonic time.
func NewHeartbeat(offset time.Duration) Heartbeat {
	return Heartbeat{WallOffset: offset, Release: currentRelease}
}

func (m *Mesh) runHeartbeats(ctx context.Context, writers *sync.WaitGroup) {
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	var loopTickCount int64
	for {
		m.publishStates()
		select {
		case <-ctx.Done():
			return
		case <-m.changed:
			m.reconcilePeers(ctx, writers)
		case <-ticker.C:
			// The event loop reads the heartbeats. While it is blocked this node acts as if paused, and its peers take over.
			previousCount := loopTickCount
			if loopTickCount = m.config.Loop.CountTicks(); loopTickCount == previousCount {
				continue
			}
			for _, p := range *m.peers.Load() {
				if m.config.IsKnownToRun == nil || !m.config.IsKnownToRun(p.node) {
					p.advanceTick()
				}
			}
			// Takeovers wait for every node's suspicion, so it goes out in the same tick.
			m.publishStates()
			m.sendHeartbeats()
		}
		m.updateClock()
	}
}

func (m *Mesh) sendHeartbeats() {
	next := NewHeartbeat(readWallOffset())
	if m.config.GetHealth != nil {
		next.Health = m.config.GetHealth()
	}
	if m.config.GetPollDelay != nil {
		next.PollDelay = m.config.GetPollDelay()
	}
	var reachable []*peer
	for _, state := range m.Peers() {
		if state.Reachable {
			next.Reaches = append(next.Reaches, state.Member.Node)
			reachable = append(reachable, m.getPeer(state.Member.Node))
		}
	}
	m.slowPeers = m.classifyPeers(reachable)
	next.SlowPeers = m.slowPeers
	m.metrics.reachablePeers.Set(float64(len(next.Reaches)))
	for _, p := range *m.peers.Load() {
		p.fillEcho(&next)
		next.SentAt = media.Now()
		message, _ := cbor.Marshal(next) // Every field is encodable.
		p.queues[laneControl].push(kindHeartbeat, message)
	}
}

func (m *Mesh) handleHeartbeat(p *peer, process ProcessID, message []byte) {
	var received Heartbeat
	if err := cbor.Unmarshal(message, &received); err != nil {
		m.config.Logger.Warn("dropped a malformed heartbeat", "peer", p.node, "error", err)
	} else if p.receiveHeartbeat(media.Now(), m.config.Self.Process, process, received) {
		wait.Notify(m.changed)
	}
}

// publishStates replaces the snapshot that Peers returns, if it has changed, and tells the observers.
func (m *Mesh) publishStates() {
	peers := *m.peers.Load()
	states := make([]PeerState, 0, len(peers))
	for _, node := range slices.Sorted(maps.Keys(peers)) {
		state := peers[node].getState()
		states = append(states, state)
		if peers[node].reachable.Swap(state.Reachable) != state.Reachable {
			m.config.Logger.Info("peer reachability changed", "peer", node, "reachable", state.Reachable)
			if !state.Reachable {
				m.metrics.suspicions.Inc()
			} else {
				// A connection from before the fault may be dead, or in retransmission backoff.
				m.requestClient.CloseIdleConnections()
			}
		}
	}
	m.isPartitioned.Store(DetectPartition(m.IsPartitioned(), states))
	m.markDegraded(states)
	previous := *m.states.Swap(&states)
	if slices.EqualFunc(previous, states, PeerState.Equals) {
		return
	}
	for _, state := range previous {
		if peers[state.Member.Node] == nil {
			m.notifyObservers(PeerState{Member: state.Member, Disconnects: state.Disconnects + 1})
		}
	}
	for _, state := range states {
		if !slices.ContainsFunc(previous, state.Equals) {
			m.notifyObservers(state)
		}
	}
}

func (m *Mesh) notifyObservers(state PeerState) {
	m.mutex.Lock()
	observers := m.observers
	m.mutex.Unlock()
	for _, observer := range observers {
		observer(state)
	}
}

// Equals reports whether observers need not be told of a change from s to other.
func (s PeerState) Equals(other PeerState) bool {
	return s.Member == other.Member && s.Reachable == other.Reachable && s.Health == other.Health &&
		s.Disconnects == other.Disconnects && slices.Equal(s.Reaches, other.Reaches)
}
