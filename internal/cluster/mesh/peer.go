package mesh

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/media"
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
	// clock repeats that of detector, for readers that take no lock.
	clock atomic.Pointer[peerClock]
	// recentSentBytes counts the bytes written since the last heartbeat tick.
	recentSentBytes atomic.Int64
	// Only the heartbeat goroutine uses slowness.
	slowness slownessReport

	mutex sync.Mutex // Taken after a reader mutex and before a queue's.
	// outbound and inbound close the current connections. An outbound entry is nil while disconnected.
	outbound, inbound [laneCount]context.CancelFunc
	disconnects       uint64
	detector          Detector
}

func newPeer(ctx context.Context, node NodeID, budget *queueBudget) *peer {
	p := &peer{node: node, detector: NewDetector(node)}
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

func (p *peer) receiveHeartbeat(now media.Instant, self, process ProcessID, received Heartbeat) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hasChanged := p.detector.ReceiveHeartbeat(now, self, process, received)
	p.clock.Store(p.detector.clock)
	return hasChanged
}

func (p *peer) fillEcho(next *Heartbeat) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.detector.FillEcho(next)
}

func (p *peer) advanceTick() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if shouldReconnect := p.detector.AdvanceTick(); !shouldReconnect {
		return
	}
	for _, closeConnection := range p.outbound {
		if closeConnection != nil {
			closeConnection()
		}
	}
}

func (p *peer) estimateRoundTrip() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.detector.EstimateRoundTrip()
}

func (p *peer) getState() PeerState {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isConnected := !slices.ContainsFunc(p.outbound[:], func(closeConnection context.CancelFunc) bool { return closeConnection == nil })
	state := p.detector.GetState(isConnected)
	state.Disconnects = p.disconnects
	return state
}
