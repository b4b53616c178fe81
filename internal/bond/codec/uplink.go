package codec

import (
	"encoding/binary"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// Sizes and flags of uplink packets.
const (
	// MaxMessageSize is the largest message that SendMessage carries, in bytes.
	MaxMessageSize = wire.BasePlaintextSize - UplinkHeaderSize

	UplinkHeaderSize = 4
	MessageFlag      = 0x80
	symbolFlag       = 0x40
	ackDelayUnit     = 2 * time.Millisecond
	MaxFrameSize     = media.FrameHeaderSize + media.MaxEncryptedPayloadSize
	// maxSessionTime bounds the times in packets, so that arithmetic on them cannot overflow.
	maxSessionTime = 20 * 365 * 24 * time.Hour
)

// PathMask has bit i set for path i.
type PathMask uint8

// Contains reports whether the bit of path is set.
func (m PathMask) Contains(path wire.PathID) bool { return m&(1<<path) != 0 }

// UplinkHeader starts every packet from the sender. A message or any number of fragments follows.
// A packet with neither is a probe.
//
//	0                                       1           2               4
//	| message (1), symbol (1), ack delay (6) | ack paths | outcome count |
type UplinkHeader struct {
	HasMessage bool
	IsSymbol   bool
	AckDelay   time.Duration
	// AckPaths are the paths on which the sender expects acks to arrive soonest.
	AckPaths PathMask
	// OutcomeCount acknowledges the outcomes that the sender has applied, modulo 2^16.
	OutcomeCount uint16
}

// Append appends the encoding of h.
func (h UplinkHeader) Append(buffer []byte) []byte {
	first := byte(min(h.AckDelay/ackDelayUnit, symbolFlag-1))
	if h.IsSymbol {
		first |= symbolFlag
	}
	if h.HasMessage {
		first |= MessageFlag
	}
	return binary.BigEndian.AppendUint16(append(buffer, first, byte(h.AckPaths)), h.OutcomeCount)
}

// ReadUplinkHeader is the inverse of UplinkHeader.Append.
func (d *Decoder) ReadUplinkHeader() UplinkHeader {
	first := d.readUint8()
	return UplinkHeader{
		HasMessage:   first&MessageFlag != 0,
		AckDelay:     time.Duration(first%symbolFlag) * ackDelayUnit,
		IsSymbol:     first&symbolFlag != 0,
		AckPaths:     PathMask(d.readUint8()),
		OutcomeCount: d.readUint16(),
	}
}

// FragmentHeader precedes a byte range of an encoded frame. All fields but the 16-bit length are
// varints. Live distance is 0 for backfill, else sequence-LiveFloor+1.
//
//	| incarnation | counter | live distance | frame size | offset | [earliest capture] | length | data |
type FragmentHeader struct {
	Sequence media.Sequence
	IsLive   bool
	// LiveFloor is the lowest sequence that the sender still sends live.
	LiveFloor media.Sequence
	FrameSize int
	Offset    int
	// EarliestCapture is in session time. Only a live fragment at offset 0 has it.
	EarliestCapture time.Duration
}

// HasCaptureTime reports whether EarliestCapture is encoded.
func (h *FragmentHeader) HasCaptureTime() bool { return h.IsLive && h.Offset == 0 }

// Append appends every field before the length.
func (h *FragmentHeader) Append(buffer []byte) []byte {
	var liveDistance uint64
	if h.IsLive {
		liveDistance = uint64(h.Sequence-h.LiveFloor) + 1
	}
	buffer = appendSequence(buffer, h.Sequence)
	buffer = binary.AppendUvarint(buffer, liveDistance)
	buffer = binary.AppendUvarint(buffer, uint64(h.FrameSize))
	buffer = binary.AppendUvarint(buffer, uint64(h.Offset))
	if h.HasCaptureTime() {
		// Milliseconds rounds a negative time up, and the value must remain a lower bound.
		buffer = binary.AppendVarint(buffer, h.EarliestCapture.Milliseconds()-1)
	}
	return buffer
}

// HasFragment reports whether a fragment follows. No incarnation is zero, so a zero starts padding.
func (d *Decoder) HasFragment() bool { return len(d.Data) > 0 && d.Data[0] != 0 }

// ReadFragment returns a fragment whose data is not empty and lies inside its frame.
func (d *Decoder) ReadFragment() (header FragmentHeader, data []byte) {
	header.Sequence = d.readSequence()
	if liveDistance := d.readUvarint(uint64(header.Sequence - header.Sequence.Series().Sequences().Start)); liveDistance > 0 {
		header.IsLive, header.LiveFloor = true, header.Sequence-media.Sequence(liveDistance-1)
	}
	header.FrameSize = int(d.readUvarint(MaxFrameSize))
	header.Offset = int(d.readUvarint(MaxFrameSize))
	if header.HasCaptureTime() {
		header.EarliestCapture = time.Duration(d.readVarint(maxSessionTime.Milliseconds())) * time.Millisecond
	}
	data = d.ReadBytes(int(d.readUint16()))
	if len(data) == 0 || header.Offset+len(data) > header.FrameSize || header.Sequence == 0 || header.Sequence+1 == 0 {
		d.setFailed()
	}
	return header, data
}
