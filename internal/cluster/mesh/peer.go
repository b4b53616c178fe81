package mesh

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/media"
)

// Silence is counted in heartbeat ticks, not in elapsed time, so that a node that was itself paused
// does not suspect its peers when it resumes.
const (
	lateAfterTicks    = 2
	suspectAfterTicks = 5
	// reconnectAfterTicks replaces the connections to a silent peer, because TCP's retransmission
	// backoff would delay recovery from a partition by as long as the partition lasted.
	reconnectAfterTicks = 40
)

// peer holds the connections to one other node and the failure detector's state for it.
type peer struct {
	node NodeID
	// ctx ends when the node leaves the cluster.
	ctx           context.Context
	cancel        context.CancelFunc
	queues        [laneCount]*sendQueue
	readerMutexes [laneCount]sync.Mutex
	reachable     atomic.Bool
	isLate        atomic.Bool
	clock         atomic.Pointer[peerClock]
	// recentSentBytes counts the bytes written since the last heartbeat tick.
	recentSentBytes atomic.Int64
	// Only the heartbeat goroutine uses slowness.
	slowness slownessReport

	mutex sync.Mutex // Taken after a reader mutex and before a queue's.
	// outbound and inbound close the current connections. An outbound entry is nil while disconnected.
	outbound, inbound [laneCount]context.CancelFunc
	disconnects       uint64
	process           ProcessID
	latest            heartbeat
	receivedAt        media.Instant
	// silentTicks counts ticks since the last completed round trip.
	silentTicks int
	// roundTrip is the duration of that round trip, without the wait for the peer's tick.
	roundTrip time.Duration
}

func newPeer(ctx context.Context, node NodeID, budget *queueBudget) *peer {
	p := &peer{node: node, silentTicks: suspectAfterTicks + 1}
	p.ctx, p.cancel = context.WithCancel(ctx)
	for l := range laneCount {
		p.queues[l] = newSendQueue(l, budget)
	}
	return p
}

// setOutbound takes nil for both functions when the lane has disconnected.
func (p *peer) setOutbound(l lane, closeConnection context.CancelFunc, startWrite func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.outbound[l] = closeConnection
	p.queues[l].setWriter(startWrite)
	if closeConnection == nil {
		p.disconnects++
	}
}

func (p *peer) replaceInbound(l lane, closeConnection context.CancelFunc) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.inbound[l] != nil {
		p.inbound[l]()
	}
	p.inbound[l] = closeConnection
}

func (p *peer) countDisconnect() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.disconnects++
}

// receiveHeartbeat records a heartbeat from process and reports whether the PeerState may have changed.
func (p *peer) receiveHeartbeat(now media.Instant, self, process ProcessID, received heartbeat) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if process != p.process {
		p.process, p.latest, p.silentTicks = process, heartbeat{}, suspectAfterTicks+1
		p.clock.Store(nil)
	}
	hasChanged := p.silentTicks > suspectAfterTicks || received.Health != p.latest.Health ||
		!slices.Equal(received.Reaches, p.latest.Reaches) || !slices.Equal(received.SlowPeers, p.latest.SlowPeers)
	if received.EchoProcess == self && received.EchoSentAt != p.latest.EchoSentAt {
		p.silentTicks = 0
		p.roundTrip = now.Sub(received.EchoSentAt) - received.SentAt.Sub(received.EchoReceivedAt)
		p.isLate.Store(false)
		p.clock.Store(p.clock.Load().addSample(now, process, received))
	}
	p.latest, p.receivedAt = received, now
	return hasChanged
}

// fillEcho sets the echo fields of the next heartbeat to p.
func (p *peer) fillEcho(next *heartbeat) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	next.EchoProcess, next.EchoSentAt, next.EchoReceivedAt = p.process, p.latest.SentAt, p.receivedAt
}

// advanceTick counts one tick of silence.
func (p *peer) advanceTick() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.silentTicks++
	p.isLate.Store(p.silentTicks > lateAfterTicks)
	if p.silentTicks%reconnectAfterTicks != 0 {
		return
	}
	for _, closeConnection := range p.outbound {
		if closeConnection != nil {
			closeConnection()
		}
	}
}

// estimateRoundTrip returns the last round trip, or the least that the outstanding one can take.
func (p *peer) estimateRoundTrip() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return max(p.roundTrip, time.Duration(p.silentTicks-lateAfterTicks)*heartbeatInterval)
}

func (p *peer) getState() PeerState {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isConnected := !slices.ContainsFunc(p.outbound[:], func(closeConnection context.CancelFunc) bool { return closeConnection == nil })
	return PeerState{
		Member: Member{p.node, p.process}, Reachable: isConnected && p.silentTicks <= suspectAfterTicks,
		Health: p.latest.Health, Reaches: p.latest.Reaches, Disconnects: p.disconnects, slowPeers: p.latest.SlowPeers,
		IsOutdated: p.latest.Release < currentRelease,
	}
}
