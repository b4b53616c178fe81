package shard

import (
	"encoding/binary"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/eventloop"
	"example.com/fieldcam/internal/eventloop/udpsocket"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// A relay message, in either direction, is a list of entries. The edge is the node whose socket has the endpoint. The arrival
// time is on the sending node's clock. It and the epoch are zero on the downlink. Integers are big-endian.
//
//	0          34     36      40             48     50
//	| endpoint | edge | epoch | arrival time | size | datagram |
const entryHeaderSize = udpsocket.EndpointSize + 16

type outboxKey struct {
	to   mesh.NodeID
	kind mesh.Kind
}

// outbox collects the relay message of one poll.
type outbox struct {
	outboxKey
	message    []byte
	entryCount int
}

// reset empties o, and keeps no memory from a burst.
func (o *outbox) reset() {
	if o.message, o.entryCount = o.message[:0], 0; cap(o.message) > eventloop.ChunkSize {
		o.message = nil
	}
}

func appendEntry(buffer []byte, d *datagram) []byte {
	buffer = append(buffer, d.route.endpoint[:]...)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(d.route.edge))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(d.epoch))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(d.arrivedAt))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(len(d.data)))
	return append(buffer, d.data...)
}

// parseEntry reads the first entry into d, whose data then aliases entries.
func parseEntry(entries []byte, d *datagram) (rest []byte, ok bool) {
	if len(entries) < entryHeaderSize {
		return nil, false
	}
	end := entryHeaderSize + int(binary.BigEndian.Uint16(entries[entryHeaderSize-2:]))
	if len(entries) < end {
		return nil, false
	}
	d.route.endpoint = udpsocket.Endpoint(entries)
	d.route.edge = mesh.NodeID(binary.BigEndian.Uint16(entries[udpsocket.EndpointSize:]))
	d.epoch = media.Epoch(binary.BigEndian.Uint32(entries[udpsocket.EndpointSize+2:]))
	d.arrivedAt = media.Instant(binary.BigEndian.Uint64(entries[udpsocket.EndpointSize+6:]))
	d.data = entries[entryHeaderSize:end]
	var err error
	d.header, err = wire.ParseHeader(d.data)
	return entries[end:], err == nil
}

func (s *Shard) relayDatagram(to mesh.NodeID, kind mesh.Kind, d *datagram) {
	key := outboxKey{to, kind}
	box := s.outboxes[key]
	if box == nil {
		box = &outbox{outboxKey: key}
		s.outboxes[key] = box
	}
	if box.entryCount == 0 {
		s.effects.outboxes = append(s.effects.outboxes, box)
	}
	box.message = appendEntry(box.message, d)
	box.entryCount++
}

// receiveRelayed passes each entry to the shard of its camera, so nodes may differ in their shard count.
func (g *Group) receiveRelayed(from mesh.Member, kind mesh.Kind, entries []byte) {
	clockOffset, hasClockOffset := g.config.Network.EarliestLocal(from, 0)
	var d datagram
	for len(entries) > 0 {
		var ok bool
		entries, ok = parseEntry(entries, &d)
		// A new link has no clock offset until its first round trip. A Hello needs no arrival time, and counts as new.
		if d.arrivedAt += clockOffset; !hasClockOffset {
			d.arrivedAt = media.Never
		}
		switch {
		case !ok:
			g.CountDrops(DropMalformed, 1)
		case !hasClockOffset && kind != mesh.KindDownlink && d.header.Type != wire.TypeHello:
			g.CountDrops(DropNoOwner, 1)
		case !g.SelectShard(d.header.Camera).inbox.pushDatagram(kind, &d):
			g.CountDrops(DropQueueFull, 1)
		}
	}
}
