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
	// An entry of outbound is nil while its lane is disconnected.
	outbound [laneCount]*queueOutput
	// inbound closes the current connections.
	inbound     [laneCount]context.CancelFunc
	disconnects uint64
	detector    Detector
	wentSilent  bool
}

func newPeer(ctx context.Context, node NodeID, budget *queueBudget) *peer {
	p := &peer{node: node, detector: NewDetector(node)}
	p.ctx, p.cancel = context.WithCancel(ctx)
	for l := range laneCount {
		p.queues[l] = newSendQueue(l, budget)
	}
	return p
}

// setOutbound takes nil when the lane has disconnected.
func (p *peer) setOutbound(l lane, output *queueOutput) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.outbound[l] = output
	p.queues[l].setOutput(output)
	if output == nil {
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
	p.wentSilent = p.wentSilent && p.detector.silentTicks > 0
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
	p.wentSilent = p.wentSilent || p.detector.silentTicks == suspectAfterTicks && !slices.Contains(p.outbound[:], nil)
	if shouldReconnect := p.detector.AdvanceTick(); !shouldReconnect {
		return
	}
	for _, output := range p.outbound {
		if output != nil {
			output.closeConnection()
		}
	}
}

func (p *peer) estimateRoundTrip() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.detector.EstimateRoundTrip()
}

// measureLaneDelay returns the longest delay of a lane. Backfill may fill the bulk lane, so that counts only for a load probe.
// Call it once per tick.
func (p *peer) measureLaneDelay() (delay time.Duration) {
	p.mutex.Lock()
	outputs := p.outbound
	p.mutex.Unlock()
	for l := laneUrgent; l < laneCount; l++ {
		if output := outputs[l]; output != nil {
			if measured := output.delay.observeTick(output.measureProgress()); l != laneBulk || p.slowness.needsLoadProbe() {
				delay = max(delay, measured)
			}
		}
	}
	return delay
}

func (p *peer) getState() PeerState {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state := p.detector.GetState(!slices.Contains(p.outbound[:], nil))
	state.Disconnects, state.WentSilent = p.disconnects, p.wentSilent
	return state
}
