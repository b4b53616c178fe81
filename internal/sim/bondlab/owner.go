package bondlab

import (
	"time"

	"example.com/fieldcam/internal/bond/receiver"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	pollInterval   = media.Instant(4 * time.Millisecond)
	commitInterval = 250 * time.Millisecond
	// ownerClockOffset separates the owner's clock from the camera's. It is a multiple of pollInterval.
	ownerClockOffset = media.Instant(17 * time.Hour)
)

// owner is the cluster's side of one camera, across epochs.
type owner struct {
	camera        *camera
	receiver      *receiver.Receiver
	session, node int
	status        wire.AgentStatus
	epochEnd      media.Instant
	addresses     [wire.MaxPaths]address

	uncommitted, stored media.SequenceSet
	nextCommit          media.Instant
}

func (o *owner) handleDatagram(message *datagram) {
	c := o.camera
	if o.session > 0 && c.now >= o.epochEnd && c.now < o.epochEnd.Add(takeoverTime) {
		return
	}
	if message.kind == kindHello && message.session > o.session {
		o.startSession(message.session)
	}
	reply := datagram{Packet: wire.Packet{Path: message.Path}, kind: kindWelcome, session: message.session, address: message.address}
	switch {
	case message.kind == kindHello:
		c.network.send(c.now, reply)
	case message.session != o.session || c.now >= o.epochEnd:
		reply.kind = kindReset
		c.network.send(c.now, reply)
	default:
		o.addresses[message.Path] = message.address
		o.receiver.SetDemand(c.viewer.findDemand(c.now))
		c.recordError(o.receiver.HandlePacket(c.now+ownerClockOffset, message.Packet))
		if status := o.receiver.Message(); status != nil {
			o.handleStatus(status)
		}
	}
}

func (o *owner) startSession(session int) {
	c := o.camera
	if o.receiver != nil {
		o.receiver.Close()
	}
	node := c.network.cluster.drawNode(c.now, 0, c.network.random)
	o.session, o.node, o.epochEnd = session, node, c.network.cluster.findEpochEnd(c.now, node)
	o.receiver = receiver.New(c.now+ownerClockOffset, receiver.Config{
		Budget:      c.network.cluster.budgets[node],
		ResumeAfter: c.viewer.lastLive,
		Deliver:     o.acceptFrame,
	})
	// The surviving member acknowledges again what the pair had.
	for _, sequences := range o.stored {
		o.uncommitted.Add(sequences)
	}
	o.nextCommit = c.now.Add(commitInterval)
}

func (o *owner) listHeld() media.SequenceSet {
	held := media.NewSequenceSet(o.stored...)
	for _, sequences := range o.uncommitted {
		held.Add(sequences)
	}
	return held
}

func (o *owner) acceptFrame(delivery media.Delivery) {
	o.uncommitted.AddSequence(delivery.Sequence)
	o.nextCommit = min(o.nextCommit, o.camera.now.Add(commitInterval))
	delivery.EarliestCapture -= ownerClockOffset
	o.camera.recordError(o.camera.viewer.observeDelivery(&delivery))
}

func (o *owner) getDeadline() media.Instant {
	if o.receiver == nil || o.camera.now >= o.epochEnd {
		return media.Never
	}
	deadline := max(min(o.receiver.Deadline()-ownerClockOffset, o.nextCommit), o.camera.now)
	return (deadline + pollInterval - 1) / pollInterval * pollInterval
}

func (o *owner) poll() {
	c := o.camera
	if c.now < o.getDeadline() {
		return
	}
	if c.now >= o.nextCommit {
		for _, sequences := range o.uncommitted {
			o.stored.Add(sequences)
			o.receiver.MarkDurable(c.now+ownerClockOffset, sequences)
		}
		o.uncommitted, o.nextCommit = o.uncommitted[:0], media.Never
	}
	for {
		packet, isDue := o.receiver.NextPacket(c.now+ownerClockOffset, c.buffer[:])
		if !isDue {
			return
		}
		c.result.AckCount++
		c.network.send(c.now, datagram{Packet: packet, kind: kindDownlink, session: o.session, address: o.addresses[packet.Path]})
	}
}
