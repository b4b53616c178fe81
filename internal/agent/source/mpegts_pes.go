package source

import (
	"encoding/binary"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
)

// A PES packet (ITU-T H.222.0 section 2.4.3.6). A length of zero extends it to the next one.
//
//	0            3           4        6       7                8               9
//	| start code | stream ID | length | flags | PTS, DTS flags | header length | PTS | DTS | ... | data |
const (
	pesLengthEnd     = 6
	pesHeaderSize    = 9
	pesTimestampSize = 5
	pesHasPTS        = 0x80
	pesHasDTS        = 0x40
)

// pesPacket is the content of a PES packet. Its data is valid until the next transport packet.
type pesPacket struct {
	data                         []byte
	hasTime                      bool
	decodeTime, presentationTime time.Duration
	// isComplete is false if the end of data may be missing.
	isComplete bool
	// followsOtherLoss is set if another track lost packets between the starts of the previous PES packet and this one.
	followsOtherLoss bool
}

// pesAssembler joins the transport packets of one track into PES packets.
// go-astits copies a whole PES packet for each transport packet, which takes quadratic time.
type pesAssembler struct {
	clock *mpegts.TimeDecoder
	// onPartial, if set, receives all that has arrived of a PES packet, after each transport packet.
	onPartial func(pesPacket)
	onPacket  func(pesPacket)
	onLoss    func()

	previous tsPacket
	// pes is the incomplete PES packet, or empty while waiting for the start of one.
	pes []byte
	// hasOtherLoss is set from a loss in another track to the start of the next PES packet, which moves it to followsOtherLoss.
	hasOtherLoss, followsOtherLoss bool
}

func (a *pesAssembler) addPacket(packet *tsPacket) {
	if !packet.hasPayload() || packet.isDuplicateOf(&a.previous) {
		return
	}
	isConsecutive := packet.counter() == (a.previous.counter()+1)&counterMask || packet.hasDiscontinuity()
	if a.previous.hasPayload() && !isConsecutive || len(a.pes) > maxUnparsedBytes {
		a.markLoss()
	}
	if packet.startsPayloadUnit() {
		a.flushPES(true)
		a.followsOtherLoss, a.hasOtherLoss = a.hasOtherLoss, false
	}
	if a.previous = *packet; !packet.startsPayloadUnit() && len(a.pes) == 0 {
		return
	}
	a.pes = append(a.pes, packet.payload()...)
	if a.onPartial != nil {
		if start, ok := a.parsePES(a.pes); ok {
			a.onPartial(start)
		}
	}
	if len(a.pes) >= pesLengthEnd {
		if length := readPESLength(a.pes); length != 0 && len(a.pes) == pesLengthEnd+length {
			a.flushPES(true)
		}
	}
}

func (a *pesAssembler) markLoss() {
	a.flushPES(false)
	a.onLoss()
}

func (a *pesAssembler) discardPES() {
	a.pes = a.pes[:0]
	a.onLoss()
}

func readPESLength(pes []byte) int { return int(binary.BigEndian.Uint16(pes[4:])) }

// decodeTimestamp reads 33 bits in groups of 3, 15 and 15, each followed by a marker bit.
func (a *pesAssembler) decodeTimestamp(field []byte) time.Duration {
	ticks := int64(field[0]>>1&7)<<30 | int64(binary.BigEndian.Uint16(field[1:])>>1)<<15 | int64(binary.BigEndian.Uint16(field[3:])>>1)
	return convertTicks(a.clock.Decode(ticks), videoClockRate)
}

// parsePES parses the start of a PES packet, and reports whether it has a whole and valid header.
func (a *pesAssembler) parsePES(pes []byte) (packet pesPacket, ok bool) {
	if len(pes) < pesHeaderSize || string(pes[:3]) != "\x00\x00\x01" || pesHeaderSize+int(pes[8]) > len(pes) {
		return pesPacket{}, false
	}
	dataStart := pesHeaderSize + int(pes[8])
	if flags, fields := pes[7], pes[pesHeaderSize:dataStart]; flags&pesHasPTS != 0 && len(fields) >= pesTimestampSize {
		packet.hasTime, packet.presentationTime = true, a.decodeTimestamp(fields)
		if packet.decodeTime = packet.presentationTime; flags&pesHasDTS != 0 && len(fields) >= 2*pesTimestampSize {
			packet.decodeTime = a.decodeTimestamp(fields[pesTimestampSize:])
		}
	}
	packet.data, packet.followsOtherLoss = pes[dataStart:], a.followsOtherLoss
	return packet, true
}

// flushPES outputs the assembled packet. hasEnded is set if no transport packet is missing after it.
func (a *pesAssembler) flushPES(hasEnded bool) {
	pes := a.pes
	a.pes = pes[:0]
	if packet, ok := a.parsePES(pes); ok {
		// Some encoders let the length of a large picture overflow. Only the last transport packet has stuffing.
		size := pesLengthEnd + readPESLength(pes)
		packet.isComplete = len(pes) >= size && (hasEnded || a.previous.hasStuffing())
		a.onPacket(packet)
	} else if len(pes) > 0 {
		a.onLoss()
	}
}
