package deterministic

import (
	"cmp"
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/ownership/coordinator"
)

// laneDelays holds the longest ordinary delay of each lane.
var laneDelays = [mesh.LaneCount]time.Duration{time.Millisecond, 2 * time.Millisecond, 20 * time.Millisecond, 20 * time.Millisecond}

// backgroundKinds are the messages that end once no camera sends frames and no record changes.
var backgroundKinds = append([]mesh.Kind{mesh.KindReplication, mesh.KindUrgentReplication, mesh.KindBackfill}, coordinator.MessageKinds...)

// link is one direction between two nodes. The fault fields count overlapping faults.
type link struct {
	lanes [mesh.LaneCount]lane
	// cuts holds back every lane, and heartbeatLosses only the heartbeats.
	cuts, heartbeatLosses int
	// recordDelays put the announcements on the control lane, so that its stall holds back all that a coordinator sends.
	recordDelays int
}

// lane models one TCP connection: messages arrive in order, late if it is held back, or not at all if
// it is reset.
type lane struct {
	queue       []queuedMessage
	queuedBytes int64
	// stalls hold messages back, and during disconnections the sender refuses them.
	stalls, disconnections int
}

type queuedMessage struct {
	size    int64
	deliver func()
}

// deliverQueued delivers up to count messages, unless the lane is held back.
func (l *link) deliverQueued(laneIndex, count int) {
	for ln := &l.lanes[laneIndex]; count > 0 && len(ln.queue) > 0 && l.cuts == 0 && ln.stalls == 0; count-- {
		first := ln.queue[0]
		ln.queue, ln.queuedBytes = ln.queue[1:], ln.queuedBytes-first.size
		first.deliver()
	}
}

func (l *link) flushLanes() {
	for index := range l.lanes {
		l.deliverQueued(index, len(l.lanes[index].queue))
	}
}

func (l *link) resetLanes() {
	for index := range l.lanes {
		l.lanes[index].queue, l.lanes[index].queuedBytes = nil, 0
	}
}

// sendInput queues an input of the given size for the current process of a node.
func (p *process) sendInput(to mesh.NodeID, kind mesh.Kind, size int, input func(*process)) bool {
	if p.OpenLink(to); to == p.self.Node {
		return false
	}
	destination := p.sim.getNode(to)
	receiver := destination.process
	if receiver == nil {
		return destination.isPoweredOff
	}
	if p.QueueUsage(to, kind) >= 1 || p.node.getLink(destination).lanes[kind.LaneIndex()].disconnections > 0 {
		return false
	}
	l, laneIndex := p.node.getLink(destination), kind.LaneIndex()
	if kind == mesh.KindAnnouncement && l.recordDelays > 0 {
		laneIndex = 0
	}
	ln := &l.lanes[laneIndex]
	ln.queue = append(ln.queue, queuedMessage{int64(size), func() { receiver.deliverInput(func() { input(receiver) }) }})
	ln.queuedBytes += int64(size)
	delay := max(p.findSession(to).connectedAt.Sub(p.sim.now), 0) + p.sim.getSiteDelay(p.node, destination)
	p.node.transmitInOrder(func() {
		p.sim.scheduleAfter(delay+p.sim.drawDuration(0, laneDelays[laneIndex]), func() { l.deliverQueued(laneIndex, 1) })
	})
	return true
}

// Send models mesh.Mesh.Send.
func (p *process) Send(to mesh.NodeID, kind mesh.Kind, parts ...[]byte) bool {
	return p.sendMessage(to, kind, slices.Concat(parts...), nil)
}

// sendFromShard is Send for a message that may replicate frames.
func (p *process) sendFromShard(to mesh.NodeID, kind mesh.Kind, parts ...[]byte) bool {
	data := slices.Concat(parts...)
	return p.sendMessage(to, kind, data, p.listCarriedFrames(data))
}

func (p *process) sendMessage(to mesh.NodeID, kind mesh.Kind, data []byte, frames []carriedFrame) bool {
	if slices.Contains(backgroundKinds, kind) {
		p.sim.activeAt = p.sim.now
	}
	if slices.Contains(coordinator.MessageKinds, kind) && p.losesAnnouncements || p.sim.messageLosses > 0 && p.sim.drawBool(messageLossRatio) {
		return true
	}
	return p.sendInput(to, kind, len(data), func(receiver *process) {
		receiver.noteReceivedFrames(frames)
		receiver.handlers[kind](p.self, data)
	})
}

// QueueUsage models mesh.Mesh.QueueUsage.
func (p *process) QueueUsage(to mesh.NodeID, kind mesh.Kind) float64 {
	queuedBytes := p.node.getLink(p.sim.getNode(to)).lanes[kind.LaneIndex()].queuedBytes
	return min(1, float64(queuedBytes)/float64(cmp.Or(p.sim.config.QueueBytes, unlimitedBytes)))
}

// Handle models mesh.Mesh.Handle.
func (p *process) Handle(kind mesh.Kind, handler mesh.Handler) { p.handlers[kind] = handler }

// Self models mesh.Mesh.Self.
func (p *process) Self() mesh.Member { return p.self }
