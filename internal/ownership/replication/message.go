package replication

import (
	"encoding/binary"
	"fmt"

	"example.com/fieldcam/internal/media"
)

// Integers are big-endian.
//
//	0                       1        5       9
//	| version (4), type (4) | camera | epoch | body |
//
//	live:     | live count (8) | earliest capture (8) | demand (1) | frame | source delay (1), unless it is the default |
//	backfill: | frame |
//	probe:    | live count (8) | attempt (4) | last accepted of each series (8 each) |
//	resume:   | live count (8) | attempt (4) |
//	live accepted: | live count (8) |
//	reports:  | start (8) | end (8) |
//	ready, sealed: no body
const (
	messageVersion    = 2
	messageHeaderSize = 9
)

type messageType uint8

const (
	// From the owner.
	typeLive messageType = iota
	typeBackfill
	typeProbe
	// From the replica.
	typeReady
	typeSealed
	typeResume
	typeLiveAccepted
	// Reports, from the replica.
	typeBackfillAccepted
	typeDurable
	typeDropped
	messageTypeCount
)

// bodySizes excludes the frame.
var bodySizes = [messageTypeCount]int{
	typeLive: 17, typeProbe: 12 + 8*media.SeriesCount, typeResume: 12, typeLiveAccepted: 8,
	typeBackfillAccepted: 16, typeDurable: 16, typeDropped: 16,
}

type message struct {
	kind   messageType
	camera media.CameraID
	epoch  media.Epoch
	// liveCount is the number of live frames of this epoch, in all series, that the sender had sent
	// (owner) or accepted (replica) before this message.
	liveCount uint64
	// attempt matches a resume to its probe.
	attempt         uint32
	lastAccepted    media.SeriesSequences
	demand          media.Demand
	sourceDelay     media.SourceDelay
	earliestCapture media.Instant
	sequences       media.SequenceRange
	frame           media.Frame
}

func (t messageType) hasFrame() bool { return t == typeLive || t == typeBackfill }

// ParseRouting returns the camera of a message, or zero if it is too short, and whether it has a frame.
func ParseRouting(data []byte) (camera media.CameraID, hasFrame bool) {
	if len(data) < messageHeaderSize {
		return 0, false
	}
	return media.CameraID(binary.BigEndian.Uint32(data[1:])), messageType(data[0] & 0xf).hasFrame()
}

// appendHeader appends the encoding of m without the frame's payload.
func (m *message) appendHeader(buffer []byte) []byte {
	buffer = append(buffer, messageVersion<<4|byte(m.kind))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(m.camera))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(m.epoch))
	switch m.kind {
	case typeLive:
		buffer = binary.BigEndian.AppendUint64(buffer, m.liveCount)
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(m.earliestCapture))
		return m.frame.AppendHeader(append(buffer, byte(m.demand)))
	case typeBackfill:
		return m.frame.AppendHeader(buffer)
	case typeLiveAccepted:
		return binary.BigEndian.AppendUint64(buffer, m.liveCount)
	case typeProbe, typeResume:
		buffer = binary.BigEndian.AppendUint64(buffer, m.liveCount)
		buffer = binary.BigEndian.AppendUint32(buffer, m.attempt)
		if m.kind == typeProbe {
			for _, sequence := range m.lastAccepted {
				buffer = binary.BigEndian.AppendUint64(buffer, uint64(sequence))
			}
		}
		return buffer
	case typeReady, typeSealed:
		return buffer
	default:
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(m.sequences.Start))
		return binary.BigEndian.AppendUint64(buffer, uint64(m.sequences.End))
	}
}

// appendTrailer appends what follows the frame's payload. A node that predates the trailer ignores it.
func (m *message) appendTrailer(buffer []byte) []byte {
	if m.sourceDelay == 0 {
		return buffer
	}
	return append(buffer, byte(m.sourceDelay))
}

// parseMessage decodes data. A frame's payload aliases data.
func parseMessage(data []byte) (m message, err error) {
	if len(data) < messageHeaderSize {
		return m, fmt.Errorf("parse replication message: %d bytes is shorter than the header", len(data))
	}
	m.kind = messageType(data[0] & 0xf)
	if version := data[0] >> 4; version != messageVersion || m.kind >= messageTypeCount {
		return m, fmt.Errorf("parse replication message: version %d, type %d is not supported", version, m.kind)
	}
	m.camera = media.CameraID(binary.BigEndian.Uint32(data[1:]))
	m.epoch = media.Epoch(binary.BigEndian.Uint32(data[5:]))
	body := data[messageHeaderSize:]
	if len(body) < bodySizes[m.kind] {
		return m, fmt.Errorf("parse replication message: type %d has %d body bytes, expected %d", m.kind, len(body), bodySizes[m.kind])
	}
	switch m.kind {
	case typeLive:
		m.liveCount = binary.BigEndian.Uint64(body)
		m.earliestCapture = media.Instant(binary.BigEndian.Uint64(body[8:]))
		m.demand = media.Demand(body[16])
	case typeLiveAccepted:
		m.liveCount = binary.BigEndian.Uint64(body)
	case typeProbe, typeResume:
		m.liveCount = binary.BigEndian.Uint64(body)
		m.attempt = binary.BigEndian.Uint32(body[8:])
		if m.kind == typeProbe {
			for series := range m.lastAccepted {
				m.lastAccepted[series] = media.Sequence(binary.BigEndian.Uint64(body[12+8*series:]))
			}
		}
	case typeBackfill, typeReady, typeSealed:
	default:
		m.sequences.Start = media.Sequence(binary.BigEndian.Uint64(body))
		m.sequences.End = media.Sequence(binary.BigEndian.Uint64(body[8:]))
	}
	if m.kind.hasFrame() {
		var trailer []byte
		if m.frame, trailer, err = media.ParseFrame(body[bodySizes[m.kind]:]); len(trailer) > 0 {
			m.sourceDelay = media.SourceDelay(trailer[0])
		}
	}
	return m, err
}
