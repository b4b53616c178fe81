package bond

import (
	"time"

	"example.com/fieldcam/internal/bond/estimate"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// searchPortCount is the number of source ports over which a silent path rotates its probes. Behind
	// a load balancer with one of three nodes dead, all of them reach that node once in 729 searches.
	searchPortCount = 6
	// A silent path replaces one of those ports fastRebindCount times at minRebindInterval, and then
	// backs off.
	minRebindInterval = 200 * time.Millisecond
	maxRebindInterval = 5 * time.Second
	fastRebindCount   = 5
	// firstRebindTimeout applies to a path whose round-trip time is unknown.
	firstRebindTimeout = 2 * time.Second
	maxTrialProbes     = 3
	// unreliableLoss is the loss ratio from which the link is the likelier cause of any missing packet.
	unreliableLoss = 0.1
)

// portSearch chooses a path's source port. A silent path's edge may be dead, so its probes rotate over
// consecutive ports without waiting for answers, and it keeps the first port that gets one.
type portSearch struct {
	// port carries the path's data. In a search it is the first port of the rotation.
	port        PortIndex
	isSearching bool
	// searchOffset is the distance from port to the port of the latest probe. Outside a search it is zero, except
	// while the latest packet is a probe from trialPort.
	searchOffset PortIndex
	// burstProbeCount is the number of probes that are due at once.
	burstProbeCount int
	// trialPort replaces port if one of its probes is acked. It is zero until Sender.TryPort.
	trialPort PortIndex
	// trialProbeCount is the number of probes that trialPort has left.
	trialProbeCount int
}

func (s *portSearch) getSendingPort() PortIndex { return s.port + s.searchOffset }

// selectPort chooses the port of the next packet.
func (s *portSearch) selectPort(isProbe bool) {
	switch {
	case s.isSearching && isProbe:
		s.searchOffset = (s.searchOffset + 1) % searchPortCount
		s.burstProbeCount = max(s.burstProbeCount-1, 0)
	case s.isSearching:
	case isProbe && s.trialProbeCount > 0:
		s.searchOffset = s.trialPort - s.port
		s.trialProbeCount--
	default:
		s.searchOffset = 0
	}
}

// endSearch keeps port, unless the search has ended already.
func (s *portSearch) endSearch(port PortIndex) {
	if s.isSearching {
		*s = portSearch{port: port}
	}
}

// observeAckedPort takes a path's newest acknowledged packet. Only a probe ends the search, because a
// packet from before the stall may have passed its edge just before the edge failed.
func (s *portSearch) observeAckedPort(packet *sentPacket) {
	switch {
	case packet.isPortProbe && packet.port == s.trialPort && s.trialPort != 0:
		*s = portSearch{port: packet.port}
	case packet.isPortProbe:
		s.endSearch(packet.port)
	case s.isSearching:
		s.port = packet.port
	}
}

// suspectsDeadEdge reports whether the absence of packet is attributed to the edge of a port that the path
// does not use, and not to the link.
func (p *path) suspectsDeadEdge(packet *sentPacket) bool {
	return packet.port != p.port && p.lossRatio < unreliableLoss
}

// GetPort returns the source port for the path's latest packet from NextPacket, and for a handshake
// packet. The path must have been added.
func (s *Sender) GetPort(id wire.PathID) PortIndex { return s.pathsByID[id].getSendingPort() }

// RebindPath moves a path to its next source port. The path must have been added.
func (s *Sender) RebindPath(id wire.PathID) {
	p := s.pathsByID[id]
	p.port, p.handshakeAt = p.port+1, estimate.DistantPast
}

// GetDataPort returns the source port that carries the path's data, and whether the path works.
func (s *Sender) GetDataPort(id wire.PathID) (port PortIndex, isUsable bool) {
	p := s.pathsByID[id]
	return p.port, !p.isStalled
}

// GetAckedSendTime returns when the path sent its newest packet that has been acknowledged.
func (s *Sender) GetAckedSendTime(id wire.PathID) media.Instant { return s.pathsByID[id].LastSentAt }

// AllocatePort returns a source port outside the rotation of the path's current port and of every port allocated before.
func (s *Sender) AllocatePort(id wire.PathID) PortIndex {
	p := s.pathsByID[id]
	p.lastTrialPort = max(p.lastTrialPort, p.port) + searchPortCount
	return p.lastTrialPort
}

// TryPort has a working path send its next probes from port, a result of AllocatePort, and move to it if one is acked.
func (s *Sender) TryPort(id wire.PathID, port PortIndex) {
	if p := s.pathsByID[id]; !p.isStalled && port > p.port {
		p.trialPort, p.trialProbeCount, p.needsProbe = port, maxTrialProbes, true
	}
}

// MovePort has a silent path go on from port, a result of AllocatePort on which a node has just answered.
func (s *Sender) MovePort(now media.Instant, id wire.PathID, port PortIndex) {
	p := s.pathsByID[id]
	p.portSearch, p.lastProbeAt, p.hasMissedHandshake = portSearch{port: port}, estimate.DistantPast, false
	s.NotePathAlive(now, id, port)
}

// HoldPort keeps a silent path from trying other ports before until.
func (s *Sender) HoldPort(id wire.PathID, until media.Instant) {
	p := s.pathsByID[id]
	p.handshakeAt, p.nextRebind = max(p.handshakeAt, until.Add(-minRebindInterval)), max(p.nextRebind, until)
}

// IsPortInUse reports whether the path's data or probes leave from port.
func (s *Sender) IsPortInUse(id wire.PathID, port PortIndex) bool {
	p := s.pathsByID[id]
	return port == p.getSendingPort() || port == p.port || s.hasSession && p.isSearching && port-p.port < searchPortCount
}

// AbandonPort stalls a path that uses port and starts its search, without waiting for its packets to be overdue.
func (s *Sender) AbandonPort(now media.Instant, id wire.PathID, port PortIndex) {
	if p := s.pathsByID[id]; p != nil && p.port == port && !p.isStalled {
		p.markStalled(now, now)
		p.isAbandoned = true
		p.reinjectPackets()
		s.startPortSearch(p)
	}
}

// NotePathAlive reports a handshake packet that arrived on a path's port. It ends the path's search,
// and lets a session that starts soon after, or has just started, use the path without probing it first.
func (s *Sender) NotePathAlive(now media.Instant, id wire.PathID, port PortIndex) {
	p := s.pathsByID[id]
	if p == nil {
		return
	}
	if port == p.trialPort && port != 0 { // Its node does not know the session, so the Hello must go there.
		p.portSearch = portSearch{port: port}
	}
	if p.endSearch(port); port == p.port {
		p.handshakeAt = now
		p.nextRebind = max(p.nextRebind, now.Add(2*minRebindInterval))
		// The answer on a slower path arrives just after the session has started.
		if p.hasMissedHandshake && p.isStalled && now.Sub(p.stalledAt) < minRebindInterval {
			p.predictDepartures(s.clock.reportedUntil)
			p.isStalled, p.isDown = false, false
		}
	}
}

// startPortSearch probes all other ports of p at once, if a viewer waits and the link can carry the extra packets.
func (s *Sender) startPortSearch(p *path) {
	if p.isSearching = true; s.feedback.IsWatched && p.wasAcked && p.MeanRate >= lowBandwidthThreshold {
		p.burstProbeCount = searchPortCount - 1
	}
}

func (p *path) hasRecentHandshake(now media.Instant) bool {
	return now.Sub(p.handshakeAt) <= minRebindInterval
}

// rebindInterval exceeds the path's round-trip time, so that each new port can receive an ack.
func (p *path) rebindInterval() time.Duration {
	interval := minRebindInterval << min(max(p.rebindCount-fastRebindCount, 0), 8)
	if !p.wasAcked {
		interval = max(interval, firstRebindTimeout)
	}
	return max(min(interval, maxRebindInterval), p.delay*3/2)
}

// checkAckTimeout stalls every path of a watched camera once a packet has caused no ack on two or more usable paths.
// Acks rotate over the paths, so the node is the likely cause, and more data would delay the search in the modem queues.
func (s *Sender) checkAckTimeout(now media.Instant) {
	if !s.feedback.IsWatched {
		return
	}
	dueAt, usableCount := media.Never, 0
	for _, p := range s.paths {
		if p.isStalled || !p.HasBase {
			continue
		}
		// Jitter delays both the packet and its ack. Behind cross traffic the arrival is not predictable.
		if usableCount++; p.oldestDeparture != media.Never && !p.HasCrossTraffic {
			dueAt = min(dueAt, max(p.oldestDeparture.Add(p.delay+2*p.Jitter), s.clock.reportedUntil).Add(s.getAckTimeout()+p.getLateAllowance()))
		}
	}
	if s.ackOverdueAt = media.Never; usableCount > 0 && dueAt != media.Never {
		if s.ackOverdueAt = dueAt.Add(ackJitterAllowance - ackLossAllowance); now < s.ackOverdueAt {
			s.lowerDeadline(s.ackOverdueAt)
		}
	}
	if usableCount < 2 {
		return
	}
	if now < dueAt {
		s.lowerDeadline(dueAt)
		return
	}
	for _, p := range s.paths {
		if !p.isStalled {
			p.markStalled(now, now)
			p.reinjectPackets()
		}
	}
}

// SuspectsNodeFault reports whether no path works. An idle path takes long to stall, so the absence
// of all acks counts too.
func (s *Sender) SuspectsNodeFault(now media.Instant) bool {
	return now.Sub(s.clock.reportedUntil) > s.getAckTimeout() || s.findFastestPath() == nil
}

// checkRebindTimer runs for a stalled path. The stall of a single path is usually a link fault, so its
// search waits until the path is down. It does not wait if the cause may be a node.
func (s *Sender) checkRebindTimer(now media.Instant, p *path) {
	if now >= p.nextRebind {
		if p.rebindCount++; p.isDown {
			s.RebindPath(p.id)
		}
		if now.Sub(p.stalledAt) > staleEstimateAge {
			p.lossRatio, p.lossSampleCount = 0, 0
		}
		p.isDown, p.isSearching = true, true
		p.nextRebind, p.lastProbeAt = now.Add(p.rebindInterval()), estimate.DistantPast
		p.dropRecords(max(p.sent.Len()-maxStalledPackets, 0))
	}
	// The first probe of a stall tests the port in use.
	if !p.isSearching && p.lastProbeAt >= p.stalledAt && !p.hasRecentHandshake(now) && s.SuspectsNodeFault(now) {
		s.startPortSearch(p)
	}
	s.lowerDeadline(p.nextRebind)
}
