package mesh

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

const heartbeatInterval = 50 * time.Millisecond

// Heartbeat goes over every open link on every tick, unless that is quiet. Its echo of the latest heartbeat from that
// peer completes a round trip.
type Heartbeat struct {
	SentAt         media.Instant `cbor:"-"`
	WallOffset     wallOffset    `cbor:"-"`
	EchoProcess    ProcessID     `cbor:"-"`
	EchoSentAt     media.Instant `cbor:"-"`
	EchoReceivedAt media.Instant `cbor:"-"`
	Health         Health        `cbor:"6,keyasint,omitzero"`
	Reaches        []NodeID      `cbor:"7,keyasint"`
	SlowPeers      []NodeID      `cbor:"8,keyasint,omitempty"`
	// NeedsLink is set while the sender keeps the link open.
	NeedsLink bool `cbor:"-"`
	// UsesLink asks for a heartbeat on every tick.
	UsesLink  bool          `cbor:"-"`
	PollDelay time.Duration `cbor:"-"`
	LatePeers []NodeID      `cbor:"11,keyasint,omitempty"`
	// StallTime is the sender's StallMeter.recent. It, Load, SlowPeers and LatePeers are zero outside the sender's subcluster.
	StallTime time.Duration `cbor:"12,keyasint,omitempty"`
	Load      Load          `cbor:"13,keyasint,omitzero"`
}

// NewHeartbeat returns a heartbeat with no echo. offset is Unix time minus the sender's monotonic time.
func NewHeartbeat(offset time.Duration) Heartbeat {
	return Heartbeat{WallOffset: offset}
}

func (m *Mesh) runHeartbeats(ctx context.Context, links *sync.WaitGroup) {
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	var loopTickCount int64
	tickedAt := media.Now()
	m.setHeartbeat(NewHeartbeat(readWallOffset()))
	m.publishView()
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.changed:
			m.applyTopology(ctx, links)
			for _, p := range m.sortedPeers {
				if p.needsEarlyHeartbeat.Swap(false) {
					m.sendHeartbeat(p)
				}
			}
		case <-ticker.C:
			// The event loop reads the heartbeats. While it is blocked this node acts as if paused, and its peers take over.
			previousCount := loopTickCount
			if loopTickCount = m.config.Loop.CountTicks(); loopTickCount != previousCount {
				now := media.Now()
				m.updateStalls(now.Sub(tickedAt))
				tickedAt = now
				m.runTick()
			}
		}
		m.publishView()
		m.updateClock()
	}
}

func (m *Mesh) runTick() {
	m.updateSaturation()
	for _, p := range m.sortedPeers {
		if p.startupTicks > 0 {
			if p.startupTicks--; p.startupTicks == 0 || p.published.Reachable {
				p.startupTicks = 0
				m.isViewStale.Store(true)
			}
		}
		if p.session.Load() == nil {
			continue
		}
		p.advanceIdleTicks(m.idleTimeoutTicks)
		if p.skipsTick = p.advanceQuietTicks(); !p.skipsTick && (m.config.IsKnownToRun == nil || !m.config.IsKnownToRun(p.node)) {
			p.advanceTick()
		}
	}
	// Takeovers wait for every node's suspicion, so it goes out in the same tick.
	m.publishView()
	m.sendHeartbeats()
	m.sendNodeReports()
}

func (m *Mesh) sendHeartbeats() {
	next := NewHeartbeat(readWallOffset())
	if m.config.GetHealth != nil {
		next.Health = m.config.GetHealth()
	}
	if m.config.GetPollDelay != nil {
		next.PollDelay = m.config.GetPollDelay()
	}
	var reachablePeers []*peer
	for _, p := range m.sortedPeers {
		if p.published.Reachable && p.role.isPermanent {
			if next.Reaches = append(next.Reaches, p.node); p.published.IsLate {
				next.LatePeers = append(next.LatePeers, p.node)
			}
		}
		if p.published.Reachable && p.role.isLocal {
			reachablePeers = append(reachablePeers, p)
		}
	}
	// A report outlasts a suspicion. Otherwise a stalling node would count as healthy each time that it returns.
	m.classifyPeers(reachablePeers)
	for _, p := range m.sortedPeers {
		if p.slowness.isActive() {
			next.SlowPeers = append(next.SlowPeers, p.node)
		}
	}
	if !slices.Equal(next.SlowPeers, m.heartbeat.SlowPeers) {
		m.isViewStale.Store(true)
	}
	m.setHeartbeat(next)
	m.metrics.reachablePeers.Set(float64(len(reachablePeers)))
	for _, p := range m.sortedPeers {
		if !p.skipsTick {
			m.sendHeartbeat(p)
		}
	}
}

func (m *Mesh) sendHeartbeat(p *peer) {
	next := m.heartbeat
	if p.session.Load() == nil || !p.fillEcho(&next) {
		return
	}
	body := m.outsideHeartbeatBody
	if p.role.isLocal {
		body = m.localHeartbeatBody
	}
	next.NeedsLink, next.SentAt = m.needsLink(p), media.Now()
	p.queues[laneControl].push(kindHeartbeat, appendHeartbeatHeader(make([]byte, 0, heartbeatHeaderSize), &next), body)
}

func (m *Mesh) setHeartbeat(next Heartbeat) {
	m.heartbeat, m.outsideHeartbeatBody = next, encodeHeartbeatBody(&Heartbeat{Health: next.Health, Reaches: next.Reaches})
	next.Load = m.getLoad()
	m.stalls.FillHeartbeat(&next)
	m.localHeartbeatBody = encodeHeartbeatBody(&next)
}

func (m *Mesh) handleHeartbeat(p *peer, process ProcessID, message []byte) {
	if received, err := p.decoder.decodeHeartbeat(message); err != nil {
		m.config.Logger.Warn("dropped a malformed heartbeat", "peer", p.node, "error", err)
	} else if p.receiveHeartbeat(media.Now(), m.config.Self.Process, process, received) {
		wait.Notify(m.changed)
	}
}
