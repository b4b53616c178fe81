package source

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"

	"example.com/fieldcam/internal/media/h264"
)

// A video PES packet (ITU-T H.222.0 section 2.4.3.6). A length of zero extends it to the next one.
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

var errMalformedPES = errors.New("an MPEG-TS video packet is malformed or truncated")

// pesAssembler joins the video track's transport packets into PES packets, and those into access units.
// go-astits copies a whole PES packet for each transport packet, which takes quadratic time.
type pesAssembler struct {
	stream   *stream
	clock    mpegts.TimeDecoder // unwraps 33-bit timestamps
	previous tsPacket
	// pes is the incomplete PES packet, or empty while waiting for the start of one.
	pes                          []byte
	accessUnit                   []byte
	decodeTime, presentationTime time.Duration
}

func (a *pesAssembler) addPacket(ctx context.Context, packet *tsPacket) error {
	if !packet.hasPayload() || packet.hasTransportError() || *packet == a.previous {
		return nil
	}
	// Stuffing shows that a picture had ended, so a counter jump after it comes from joined files or a
	// restarted encoder.
	isBetweenPictures := packet.startsPayloadUnit() && a.previous.hasAdaptationField()
	if a.previous.hasPayload() && packet.getCounter() != (a.previous.getCounter()+1)&counterMask && !isBetweenPictures {
		a.stream.reportDamage(errPacketLoss)
		a.pes = a.pes[:0]
	}
	if a.previous = *packet; packet.startsPayloadUnit() {
		if err := a.flushPES(ctx); err != nil {
			return err
		}
	} else if len(a.pes) == 0 {
		return nil
	}
	if a.pes = append(a.pes, packet.getPayload()...); len(a.pes) >= pesLengthEnd {
		if length := getPESLength(a.pes); length != 0 && len(a.pes) >= pesLengthEnd+length {
			return a.flushPES(ctx)
		}
	}
	return nil
}

func getPESLength(pes []byte) int { return int(binary.BigEndian.Uint16(pes[4:])) }

// decodeTimestamp reads 33 bits in groups of 3, 15 and 15, each followed by a marker bit.
func (a *pesAssembler) decodeTimestamp(field []byte) time.Duration {
	ticks := int64(field[0]>>1&7)<<30 | int64(binary.BigEndian.Uint16(field[1:])>>1)<<15 | int64(binary.BigEndian.Uint16(field[3:])>>1)
	return convertTicks(a.clock.Decode(ticks), videoClockRate)
}

func (a *pesAssembler) flushPES(ctx context.Context) error {
	pes := a.pes
	if a.pes = pes[:0]; len(pes) < pesHeaderSize {
		return nil
	}
	length, dataStart, dataEnd := getPESLength(pes), pesHeaderSize+int(pes[8]), len(pes)
	if length != 0 {
		dataEnd = pesLengthEnd + length
	}
	if string(pes[:3]) != "\x00\x00\x01" || dataStart > dataEnd || dataEnd > len(pes) {
		a.stream.reportDamage(errMalformedPES)
		return nil
	}
	if flags, fields := pes[7], pes[pesHeaderSize:dataStart]; flags&pesHasPTS != 0 && len(fields) >= pesTimestampSize {
		presentationTime := a.decodeTimestamp(fields)
		if presentationTime != a.presentationTime {
			if err := a.flushAccessUnit(ctx); err != nil {
				return err
			}
		}
		a.decodeTime, a.presentationTime = presentationTime, presentationTime
		if flags&pesHasDTS != 0 && len(fields) >= 2*pesTimestampSize {
			a.decodeTime = a.decodeTimestamp(fields[pesTimestampSize:])
		}
	}
	a.accessUnit = append(a.accessUnit, pes[dataStart:dataEnd]...)
	// A packet with a length holds at most 64 KiB, so the access unit may continue in the next one.
	if length != 0 {
		return nil
	}
	return a.flushAccessUnit(ctx)
}

func (a *pesAssembler) flushAccessUnit(ctx context.Context) error {
	units := h264.SplitAnnexB(a.accessUnit)
	a.accessUnit = nil
	return a.stream.writeAccessUnit(ctx, units, a.decodeTime, a.presentationTime)
}
