package core

import (
	"time"

	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// A heartbeat is sent up to heartbeatTolerance early for a new GPS fix, and waits up to twice that long for one. Heartbeats
	// thus lock onto the receiver's cycle, and the position that they carry is new.
	heartbeatTolerance = 100 * time.Millisecond
	// tlsHeartbeatInterval makes up for the headers and acks of TCP and TLS, which double the cost of a heartbeat.
	tlsHeartbeatInterval = 17 * wire.HeartbeatInterval / 10
	// soleHelloPathDuration is how long the handshake of an idle agent uses only one modem. A Hello costs as much as six heartbeats.
	soleHelloPathDuration = 700 * time.Millisecond
)

// statusSummary is the part of a status whose changes an idle agent reports at once.
type statusSummary struct {
	deferral                    wire.DeferralReason
	override                    wire.OverrideReason
	isIdle, isSpoolFull         bool
	hasVideo                    bool
	downModems, exhaustedModems uint8
}

// heartbeatState decides between a status and a heartbeat.
type heartbeatState struct {
	summary statusSummary
	// statusAt is when the latest status was sent, and messageAt the latest status or heartbeat.
	statusAt, messageAt media.Instant
	// unconfirmedAt is the earliest sending time of a status that the owner must answer before heartbeats replace it.
	unconfirmedAt   media.Instant
	nextKeepaliveAt media.Instant
	keepaliveTarget keepaliveTarget
	// Until helloPathUntil only helloPath, on which a Reset has arrived, sends Hellos.
	helloPath      int
	helloPathUntil media.Instant
}

// keepaliveTarget is what the replica learns from a keepalive.
type keepaliveTarget struct {
	path    wire.PathID
	address string
	session wire.SessionID
}

func summarizeStatus(status *wire.AgentStatus) statusSummary {
	summary := statusSummary{
		deferral: status.Upload.Deferral, override: status.Upload.Override, isIdle: status.Upload.IsIdle,
		isSpoolFull: status.SpoolFull, hasVideo: status.HasRecentVideo(),
	}
	for index, modem := range status.Modems {
		if modem.State == modemAbsent || modem.State == string(bond.PathDown) {
			summary.downModems |= 1 << index
		}
	}
	for index, budget := range status.Upload.Budgets {
		if budget.IsExhausted() {
			summary.exhaustedModems |= 1 << index
		}
	}
	return summary
}

// requestStatus makes a status due, which no heartbeat replaces.
func (c *Core) requestStatus(now media.Instant) {
	c.nextStatusAt, c.heartbeat.unconfirmedAt = min(c.nextStatusAt, now), now
}

// isStatusDue reports whether to send a status or a heartbeat. The owner must learn at once that an idle agent has woken.
func (c *Core) isStatusDue(now media.Instant) bool {
	return now >= c.nextStatusAt || c.heartbeat.summary.isIdle && !c.sender.IsIdle()
}

// scheduleNextStatus follows each status or heartbeat.
func (c *Core) scheduleNextStatus(now media.Instant) {
	c.heartbeat.messageAt, c.nextStatusAt = now, now.Add(statusInterval)
	switch {
	case !c.sender.IsIdle():
	case c.isPrimaryPathTLS():
		c.nextStatusAt = now.Add(tlsHeartbeatInterval)
	case c.report.position.Payload != nil:
		c.nextStatusAt = now.Add(wire.HeartbeatInterval + 2*heartbeatTolerance)
	}
}

func (c *Core) isPrimaryPathTLS() bool {
	path, _ := c.sender.GetPrimaryPath()
	return c.GetRoute(int(path)).GetTransport() == wire.TransportTLS
}

// alignHeartbeat follows each new GPS fix.
func (c *Core) alignHeartbeat(now media.Instant) {
	if c.sender.IsIdle() && !c.isPrimaryPathTLS() && now.Sub(c.heartbeat.messageAt) >= wire.HeartbeatInterval-heartbeatTolerance {
		c.nextStatusAt = min(c.nextStatusAt, now)
	}
}

// sendHeartbeat sends a heartbeat in place of status, unless the owner needs status.
func (c *Core) sendHeartbeat(now media.Instant, status *wire.AgentStatus) (isSent bool) {
	h, summary := &c.heartbeat, summarizeStatus(status)
	if summary != h.summary || c.report.statusCount == 0 || now.Sub(h.statusAt) >= wire.IdleStatusInterval {
		h.summary, h.unconfirmedAt = summary, now
	}
	if !summary.isIdle || c.answeredStatusAt < h.unconfirmedAt || h.unconfirmedAt == now {
		h.statusAt = now
		return false
	}
	var heartbeat wire.Heartbeat
	if status.Fix != nil {
		heartbeat.Fix = *status.Fix
	}
	c.sender.SendMessage(heartbeat.Append(nil))
	return true
}

// buildReplicaKeepalive keeps a NAT mapping from the path of the heartbeats to the replica, which is in another failure domain than
// the owner. After a takeover the replica wakes a watched camera through it. It does not answer the keepalive.
func (c *Core) buildReplicaKeepalive(now media.Instant, buffer []byte) (Datagram, bool) {
	h, addresses := &c.heartbeat, c.spool.Metadata().Addresses
	path, isUsable := c.sender.GetPrimaryPath()
	// Over TLS a second connection would cost more than the heartbeats.
	if !isUsable || len(addresses) < 2 || c.isPrimaryPathTLS() {
		return Datagram{}, false
	}
	target := keepaliveTarget{path, addresses[1], c.session.ID()}
	if target == h.keepaliveTarget && now < h.nextKeepaliveAt {
		return Datagram{}, false
	}
	if h.nextKeepaliveAt = now.Add(bond.KeepaliveInterval); target != h.keepaliveTarget { // The replica needs two.
		h.keepaliveTarget, h.nextKeepaliveAt = target, now.Add(wire.HeartbeatInterval)
	}
	return c.routeToAddress(now, int(path), addresses[1], wire.AppendOwnerQuery(buffer[:0], c.key.Camera, c.session.ID(), path)), true
}

// acceptWake lets the handshake that a Reset starts leave from the port that received it, since the edge of the others may be dead.
func (c *Core) acceptWake(now media.Instant, path int, port bond.PortIndex, datagram []byte) {
	reset, err := wire.ParseReset(datagram)
	if err == nil && reset.Reason == wire.ResetUnknownSession && c.session != nil && reset.Session == c.session.ID() && c.sender.IsIdle() && c.paths[path].isUp {
		c.sender.MovePort(now, wire.PathID(path), port)
		if h := &c.heartbeat; c.handshake.getDeadline() == media.Never {
			h.helloPath, h.helloPathUntil = path, now.Add(soleHelloPathDuration)
		}
	}
}

// takeNeededHelloPath is takeHelloPath without the paths that an idle agent spares.
func (c *Core) takeNeededHelloPath(now media.Instant) (path int, ok bool) {
	for {
		if path, ok = c.takeHelloPath(); !ok || path == c.heartbeat.helloPath || now >= c.heartbeat.helloPathUntil || !c.sender.IsIdle() {
			return path, ok
		}
	}
}
