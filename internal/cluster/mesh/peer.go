package mesh

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/media"
)

// peer holds the link to one other node and the failure detector's state for it.
type peer struct {
	node NodeID
	// ctx ends when the node leaves the cluster.
	ctx           context.Context
	cancel        context.CancelFunc
	queues        [laneCount]*sendQueue
	readerMutexes [laneCount]sync.Mutex
	// decoder is guarded by the reader mutex of laneControl.
	decoder heartbeatDecoder
	// session is nil while the link is closed. It changes under mutex, and opened signals each new one.
	session atomic.Pointer[linkSession]
	opened  chan struct{}
	// idleTicks counts the ticks since this node last needed the link, unusedTicks those since it needed heartbeats at the full rate,
	// and fanoutTicks those since a KindFanout message arrived.
	idleTicks, unusedTicks, fanoutTicks atomic.Int32
	// contacted ends the backoff of each lane's writer when the peer connects.
	contacted [laneCount]chan struct{}
	// needsEarlyHeartbeat lets a new connection complete its first round trip without waiting for ticks.
	needsEarlyHeartbeat atomic.Bool
	// clock repeats that of detector, for readers that take no lock.
	clock  atomic.Pointer[peerClock]
	report atomic.Pointer[nodeReport]
	// recentSentBytes counts the bytes written since the last heartbeat tick.
	recentSentBytes atomic.Int64
	// isOutside is the opposite of role.isLocal, for readers that take no lock.
	isOutside atomic.Bool
	// laneDelay is the latest result of measureLaneDelay.
	laneDelay atomic.Int64

	// Only the heartbeat goroutine uses the fields of this group.
	slowness  slownessReport
	published PeerState
	// startupTicks is the time that remains to a node that has joined while this one runs, until it is first reachable.
	startupTicks int
	// reportedOver is the Link over which the peer has been sent this voter's latest nodeReport.
	reportedOver Link
	// skipsTick is the last result of advanceQuietTicks.
	skipsTick bool

	mutex sync.Mutex // Taken after a reader mutex and before a queue's.
	// role is written by the heartbeat goroutine, which reads it without mutex.
	role peerRole
	// An entry of outbound is nil while its lane is disconnected.
	outbound [laneCount]*queueOutput
	// inbound closes the current connections.
	inbound     [laneCount]context.CancelFunc
	disconnects uint64
	detector    Detector
	wentSilent  bool
	// peerIdleTicks counts the ticks since the peer last stated that it needs the link.
	peerIdleTicks  int32
	isNeededByPeer bool
	// connectingTicks is the time that remains for the first round trip of a session that was opened on demand.
	connectingTicks int
	// quietTickCount is zero unless the link is quiet. isStale lasts from then until a round trip at the full rate.
	quietTickCount int
	isStale        bool
	// hasAnnouncedUse is the UsesLink of the last heartbeat to the peer, which expects one on every tick until it learns otherwise.
	hasAnnouncedUse bool
}

func newPeer(ctx context.Context, node NodeID, budget *queueBudget) *peer {
	p := &peer{node: node, detector: NewDetector(node), opened: make(chan struct{}, 1), peerIdleTicks: neverTicks}
	p.ctx, p.cancel = context.WithCancel(ctx)
	p.idleTicks.Store(neverTicks)
	p.unusedTicks.Store(neverTicks)
	p.fanoutTicks.Store(neverTicks)
	for l := range laneCount {
		p.queues[l], p.contacted[l] = newSendQueue(l, budget), make(chan struct{}, 1)
	}
	return p
}

func (p *peer) setRole(role peerRole) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.role, p.detector.isInOtherDomain = role, role.isInOtherDomain
	p.isOutside.Store(!role.isLocal)
}

// setOutbound takes nil when a connection of the lane, or an attempt to make one, has ended.
func (p *peer) setOutbound(l lane, output *queueOutput) {
	p.mutex.Lock()
	wasAccepting := p.queues[l].setOutput(output)
	p.outbound[l] = output
	if output == nil && wasAccepting {
		p.disconnects++
		p.connectingTicks = 0
	} else if output != nil && l == laneControl {
		p.needsEarlyHeartbeat.Store(true)
	}
	p.mutex.Unlock()
	if output != nil && wasAccepting {
		output.startWrite()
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
	endsQuiet := received.UsesLink && p.quietTickCount > 0
	endsSilence := p.role.isLocal && p.detector.EndsSilence(now)
	if p.detector.clock == nil || p.detector.member.Process != process || endsQuiet || endsSilence {
		p.needsEarlyHeartbeat.Store(true)
	}
	wasNeededByPeer := p.isNeededByPeer
	if p.isNeededByPeer = received.NeedsLink; p.isNeededByPeer {
		p.peerIdleTicks = 0
	}
	wasLate := p.detector.isLate()
	// Among many nodes, some peer's lists change all the time. Those of a link on demand decide no takeover, and wait for the tick.
	hasChanged := p.detector.ReceiveHeartbeat(now, self, process, received) && (p.role.isPermanent || wasLate)
	p.clock.Store(p.detector.clock)
	p.wentSilent = p.wentSilent && p.detector.silentTicks > 0
	p.isStale = p.isStale && (p.quietTickCount > 0 || p.detector.silentTicks > 0)
	return hasChanged || endsQuiet || endsSilence || wasNeededByPeer != p.isNeededByPeer
}

func (p *peer) fillEcho(next *Heartbeat) (isConnected bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.detector.FillEcho(next)
	next.UsesLink = p.usesLinkLocked()
	p.hasAnnouncedUse = next.UsesLink
	return p.outbound[laneControl] != nil
}

func (p *peer) advanceTick() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.wentSilent = p.wentSilent || p.detector.silentTicks == p.detector.getSuspectTicks() && !slices.Contains(p.outbound[:], nil)
	if shouldReconnect := p.detector.AdvanceTick(); !shouldReconnect {
		return
	}
	for _, output := range p.outbound {
		if output != nil {
			output.closeConnection()
		}
	}
}

// estimateRoundTrip also returns the part of it that is the distance between two domains.
func (p *peer) estimateRoundTrip() (roundTrip, baseRoundTrip time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.role.isInOtherDomain {
		baseRoundTrip = p.detector.getBaseRoundTrip()
	}
	return p.detector.EstimateRoundTrip(), baseRoundTrip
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
	p.laneDelay.Store(int64(delay))
	return delay
}

// getLinkState counts a link that neither end needs as closed, although it lingers.
func (p *peer) getLinkState(isNeeded bool) PeerState {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !isNeeded && !p.isNeededByPeer {
		return PeerState{Member: Member{Node: p.node}, IsClosed: true}
	}
	state := p.detector.GetState(!slices.Contains(p.outbound[:], nil))
	state.Disconnects, state.WentSilent, state.isStale = p.disconnects, p.wentSilent, p.isStale
	if state.Reachable {
		p.connectingTicks = 0
	}
	state.IsConnecting = p.connectingTicks > 0
	return state
}
