package mesh

import (
	"context"
	"sync"
	"time"

	"example.com/fieldcam/internal/wait"
)

// A link is the lanes in both directions between two nodes, with their heartbeats. It is permanent inside a subcluster and
// to each voter. Any other link is open while either end needs it, which its prefaces and heartbeats state.
const (
	// DefaultLinkIdleTimeout is the Config.LinkIdleTimeout of a node.
	DefaultLinkIdleTimeout = 30 * time.Second
	// lingerTicks is how long a link stays connected after the last sign that an end needs it. It exceeds connectTimeout.
	lingerTicks = 60
	// connectingTicks is how long a link that was opened on demand may take for its first round trip.
	connectingTicks = 20
	// neverTicks is the initial value of the idle counters, and their maximum.
	neverTicks = 1 << 30
)

// peerRole is what the node table says about a peer, relative to this node.
type peerRole struct {
	// isLocal is set in this node's subcluster.
	isLocal, isPermanent, isVoter bool
	// isInSameDomain and isInOtherDomain are both false unless both nodes declare a domain.
	isInSameDomain, isInOtherDomain bool
}

// linkSession is one period in which a link is open.
type linkSession struct {
	ctx    context.Context
	cancel context.CancelFunc
}

// OpenLink opens the link to node, or restarts its idle timeout. It never blocks.
func (m *Mesh) OpenLink(node NodeID) {
	if p := m.getPeer(node); p != nil {
		resetTicks(&p.unusedTicks)
		m.markNeeded(p)
	}
}

func (m *Mesh) markNeeded(p *peer) {
	if p.idleTicks.Load() == 0 && p.session.Load() != nil {
		return
	}
	wasNeeded := p.idleTicks.Swap(0) < m.idleTimeoutTicks
	if p.session.Load() == nil {
		p.open()
	}
	if !wasNeeded {
		wait.Notify(m.changed)
	}
}

func (m *Mesh) needsLink(p *peer) bool { return p.idleTicks.Load() < m.idleTimeoutTicks }

// open starts a session unless there is one. On demand, its queues hold messages until their lanes connect.
func (p *peer) open() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.session.Load() != nil {
		return
	}
	if !p.role.isPermanent {
		p.connectingTicks = connectingTicks
		for _, queue := range p.queues {
			queue.startHolding()
		}
	}
	session := &linkSession{}
	session.ctx, session.cancel = context.WithCancel(p.ctx)
	p.session.Store(session)
	wait.Notify(p.opened)
}

// acceptInbound returns the session for an inbound lane, or nil if neither end needs the link.
func (p *peer) acceptInbound(isNeededByPeer bool) *linkSession {
	if isNeededByPeer {
		p.mutex.Lock()
		p.isNeededByPeer, p.peerIdleTicks = true, 0
		p.mutex.Unlock()
		p.open()
	}
	for _, contacted := range p.contacted {
		wait.Notify(contacted)
	}
	return p.session.Load()
}

// advanceIdleTicks counts one tick of an open link, and ends the session once neither end has needed it for lingerTicks.
func (p *peer) advanceIdleTicks(idleTimeoutTicks int32) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.connectingTicks = max(p.connectingTicks-1, 0)
	p.peerIdleTicks = min(p.peerIdleTicks+1, neverTicks)
	p.isNeededByPeer = p.isNeededByPeer && p.peerIdleTicks < lingerTicks
	if p.role.isPermanent {
		p.idleTicks.Store(0)
		return
	}
	advanceTicks(&p.idleTicks)
	if session := p.session.Load(); session != nil && p.idleTicks.Load() >= idleTimeoutTicks+lingerTicks && p.peerIdleTicks >= lingerTicks {
		session.cancel()
	}
}

// runLink runs the writers of each session of p until the node leaves the cluster.
func (m *Mesh) runLink(p *peer) {
	for {
		select {
		case <-p.ctx.Done():
			return
		case <-p.opened:
		}
		session := p.session.Load()
		var writers sync.WaitGroup
		for l := range laneCount {
			writers.Go(func() { m.runWriter(session.ctx, p, l) })
		}
		writers.Wait()
		if isNeededByPeer := p.finishSession(); isNeededByPeer || m.needsLink(p) {
			p.open()
		}
		wait.Notify(m.changed)
	}
}

// finishSession forgets all that the session has learned of the peer.
func (p *peer) finishSession() (isNeededByPeer bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.detector.reset()
	p.wentSilent, p.isStale, p.connectingTicks = false, false, 0
	p.clock.Store(nil)
	p.report.Store(nil)
	p.session.Store(nil)
	return p.isNeededByPeer
}
