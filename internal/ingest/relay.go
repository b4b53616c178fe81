package ingest

import (
	"encoding/binary"

	"example.com/fieldcam/internal/chunkqueue"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/ingest/udpsocket"
	"example.com/fieldcam/internal/media"
)

// A relay message, in either direction, is a shard index in one byte, then entries. The arrival time
// is on the sending node's clock, and zero on the downlink. Integers are big-endian.
//
//	0          34             42     44
//	| endpoint | arrival time | size | datagram |
const (
	entryHeaderSize = udpsocket.EndpointSize + 10
	maxOutboxBytes  = 64 << 10
	// maxUplinkQueueUsage keeps the rest of the mesh queue for frames that are already reassembled.
	maxUplinkQueueUsage = 0.5
)

type outboxKey struct {
	to   mesh.NodeID
	kind mesh.Kind
}

// outbox collects one relay message.
type outbox struct {
	message    []byte
	entryCount int
}

func appendEntry(buffer []byte, d *datagram) []byte {
	buffer = append(buffer, d.route.endpoint[:]...)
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
	d.arrivedAt = media.Instant(binary.BigEndian.Uint64(entries[udpsocket.EndpointSize:]))
	d.data = entries[entryHeaderSize:end]
	return entries[end:], true
}

func (s *shard) relayDatagram(to mesh.NodeID, kind mesh.Kind, d *datagram) {
	key := outboxKey{to, kind}
	box := s.outboxes[key]
	if box == nil {
		box = &outbox{message: []byte{s.index}}
		s.outboxes[key] = box
	}
	box.message = appendEntry(box.message, d)
	box.entryCount++
	if len(box.message) >= maxOutboxBytes {
		s.flushOutbox(key, box)
	}
}

func (s *shard) flushOutboxes() {
	for key, box := range s.outboxes {
		if box.entryCount > 0 {
			s.flushOutbox(key, box)
		}
	}
}

func (s *shard) flushOutbox(key outboxKey, box *outbox) {
	isCongested := key.kind == mesh.KindUplink && s.config.Mesh.GetQueueUsage(key.to, key.kind) > maxUplinkQueueUsage
	if isCongested || !s.config.Mesh.Send(key.to, key.kind, box.message) {
		s.metrics.countDrops(dropQueueFull, box.entryCount)
	}
	box.message, box.entryCount = box.message[:1], 0
}

// receiveBatch runs on a mesh reader.
func (s *Service) receiveBatch(from mesh.Member, kind mesh.Kind, message []byte) {
	if len(message) <= 1 || len(message) > chunkqueue.ChunkSize || message[0] >= shardCount {
		s.metrics.countDrops(dropMalformed, 1)
	} else if !s.shards[message[0]].inbox.pushBatch(from, kind, message[1:]) {
		s.metrics.countDrops(dropQueueFull, 1)
	}
}

func (s *shard) handleBatch(from mesh.Member, kind mesh.Kind, entries []byte) {
	clockOffset, hasClockOffset := s.config.Mesh.EarliestLocal(from, 0)
	idleDelay := s.config.Mesh.GetIdleDelay(from.Node)
	d := datagram{route: route{edge: from.Node}}
	for len(entries) > 0 {
		var ok bool
		switch entries, ok = parseEntry(entries, &d); {
		case !ok:
			s.metrics.countDrops(dropMalformed, 1)
		case kind == mesh.KindDownlink:
			s.socket.Send(&d.route.endpoint, d.data)
		case hasClockOffset:
			d.arrivedAt = min(d.arrivedAt+clockOffset, s.now)
			s.handleDatagram(&d, idleDelay)
		default:
			s.metrics.countDrops(dropNoOwner, 1)
		}
	}
}
