package bond

import (
	"encoding/binary"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// MaxMessageSize is the largest message that SendMessage carries, in bytes.
	MaxMessageSize = wire.MaxPlaintextSize - uplinkHeaderSize

	uplinkHeaderSize = 4
	messageFlag      = 0x80
	shardFlag        = 0x40
	ackDelayUnit     = 2 * time.Millisecond
	maxFrameSize     = media.FrameHeaderSize + media.MaxPayloadSize
	// maxSessionTime bounds the times in packets, so that arithmetic on them cannot overflow.
	maxSessionTime = 20 * 365 * 24 * time.Hour
)

// pathMask has bit i set for path i.
type pathMask uint8

func (m pathMask) contains(path wire.PathID) bool { return m&(1<<path) != 0 }

// uplinkHeader starts every packet from the sender. A message or any number of fragments follows.
// A packet with neither is a probe.
//
//	0                                       1           2               4
//	| message (1), shard (1), ack delay (6) | ack paths | outcome count |
type uplinkHeader struct {
	hasMessage bool
	isShard    bool
	ackDelay   time.Duration
	// ackPaths are the paths on which the sender expects acks to arrive soonest.
	ackPaths pathMask
	// outcomeCount acknowledges the outcomes that the sender has applied, modulo 2^16.
	outcomeCount uint16
}

func (h uplinkHeader) append(buffer []byte) []byte {
	first := byte(min(h.ackDelay/ackDelayUnit, shardFlag-1))
	if h.isShard {
		first |= shardFlag
	}
	if h.hasMessage {
		first |= messageFlag
	}
	return binary.BigEndian.AppendUint16(append(buffer, first, byte(h.ackPaths)), h.outcomeCount)
}

func (d *decoder) readUplinkHeader() uplinkHeader {
	first := d.readUint8()
	return uplinkHeader{
		hasMessage:   first&messageFlag != 0,
		ackDelay:     time.Duration(first%shardFlag) * ackDelayUnit,
		isShard:      first&shardFlag != 0,
		ackPaths:     pathMask(d.readUint8()),
		outcomeCount: d.readUint16(),
	}
}

// fragmentHeader precedes a byte range of an encoded frame. All fields but the 16-bit length are
// varints. Live distance is 0 for backfill, else sequence-liveFloor+1.
//
//	| incarnation | counter | live distance | frame size | offset | [earliest capture] | length | data |
type fragmentHeader struct {
	sequence media.Sequence
	isLive   bool
	// liveFloor is the lowest sequence that the sender still sends live.
	liveFloor media.Sequence
	frameSize int
	offset    int
	// earliestCapture is in session time. Only a live fragment at offset 0 has it.
	earliestCapture time.Duration
}

func (h *fragmentHeader) hasCaptureTime() bool { return h.isLive && h.offset == 0 }

// append appends every field before the length.
func (h *fragmentHeader) append(buffer []byte) []byte {
	var liveDistance uint64
	if h.isLive {
		liveDistance = uint64(h.sequence-h.liveFloor) + 1
	}
	buffer = appendSequence(buffer, h.sequence)
	buffer = binary.AppendUvarint(buffer, liveDistance)
	buffer = binary.AppendUvarint(buffer, uint64(h.frameSize))
	buffer = binary.AppendUvarint(buffer, uint64(h.offset))
	if h.hasCaptureTime() {
		// Milliseconds rounds a negative time up, and the value must remain a lower bound.
		buffer = binary.AppendVarint(buffer, h.earliestCapture.Milliseconds()-1)
	}
	return buffer
}

// hasFragment reports whether a fragment follows. No incarnation is zero, so a zero starts padding.
func (d *decoder) hasFragment() bool { return len(d.data) > 0 && d.data[0] != 0 }

// readFragment returns a fragment whose data is not empty and lies inside its frame.
func (d *decoder) readFragment() (header fragmentHeader, data []byte) {
	header.sequence = d.readSequence()
	if liveDistance := d.readUvarint(uint64(header.sequence - header.sequence.Series().Sequences().Start)); liveDistance > 0 {
		header.isLive, header.liveFloor = true, header.sequence-media.Sequence(liveDistance-1)
	}
	header.frameSize = int(d.readUvarint(maxFrameSize))
	header.offset = int(d.readUvarint(maxFrameSize))
	if header.hasCaptureTime() {
		header.earliestCapture = time.Duration(d.readVarint(maxSessionTime.Milliseconds())) * time.Millisecond
	}
	data = d.readBytes(int(d.readUint16()))
	if len(data) == 0 || header.offset+len(data) > header.frameSize || header.sequence == 0 || header.sequence+1 == 0 {
		d.setFailed()
	}
	return header, data
}
