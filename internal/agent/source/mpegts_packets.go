package source

import (
	"bytes"
	"errors"

	"example.com/fieldcam/internal/media"
)

const (
	tsPacketSize = 188
	// maxPacketSpacing is that of packets with Reed-Solomon parity. Those of an M2TS file have a 4-byte time code.
	maxPacketSpacing = tsPacketSize + 16
	tsSyncByte       = 0x47
	counterMask      = 0x0f
	// maxUnparsedBytes is the most input that may pass without a packet boundary, or in one picture.
	maxUnparsedBytes = 2 * media.MaxPayloadSize
)

var errPacketLoss = errors.New("MPEG-TS packets were lost")

// findPadding reports whether data starts with a packet, and the number of bytes between that and the next. Any byte
// can be 0x47, so alignment takes two sync bytes.
func findPadding(data []byte) (padding int, isAligned bool) {
	for _, spacing := range []int{tsPacketSize, tsPacketSize + 4, maxPacketSpacing} {
		if len(data) > spacing && data[0] == tsSyncByte && data[spacing] == tsSyncByte {
			return spacing - tsPacketSize, true
		}
	}
	return 0, false
}

// tsPacket is one transport packet (ITU-T H.222.0 section 2.4.3.2).
type tsPacket [tsPacketSize]byte

func (p *tsPacket) pid() uint16              { return uint16(p[1]&0x1f)<<8 | uint16(p[2]) }
func (p *tsPacket) counter() uint8           { return p[3] & counterMask }
func (p *tsPacket) startsPayloadUnit() bool  { return p[1]&0x40 != 0 }
func (p *tsPacket) hasAdaptationField() bool { return p[3]&0x20 != 0 }
func (p *tsPacket) hasPayload() bool         { return p[3]&0x10 != 0 }
func (p *tsPacket) hasTransportError() bool  { return p[1]&0x80 != 0 }

func (p *tsPacket) payload() []byte {
	if p.hasAdaptationField() {
		return p[min(5+int(p[4]), tsPacketSize):]
	}
	return p[4:]
}

// hasDiscontinuity reports whether the multiplexer declares a jump of the counter.
func (p *tsPacket) hasDiscontinuity() bool {
	return p.hasAdaptationField() && p[4] > 0 && p[5]&0x80 != 0
}

// hasStuffing reports whether the adaptation field pads the packet, as opposed to carrying only flags or a PCR.
func (p *tsPacket) hasStuffing() bool {
	const pcrFlag, otherFieldFlags, pcrSize = 0x10, 0x0f, 6
	length, flags := p[4], p[5]
	return p.hasAdaptationField() &&
		(length == 0 || flags == 0 || flags&otherFieldFlags == 0 && length > 1+(flags&pcrFlag)/pcrFlag*pcrSize)
}

// isDuplicateOf ignores the adaptation field, since a repeated packet has a new PCR.
func (p *tsPacket) isDuplicateOf(other *tsPacket) bool {
	return p[3] == other[3] && bytes.Equal(p.payload(), other.payload())
}
