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
//	live:     | live count (8) | entries; see extent.go |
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

// bodySizes excludes frames and entries.
var bodySizes = [messageTypeCount]int{
	typeLive: 8, typeProbe: 12 + 8*media.SeriesCount, typeResume: 12, typeLiveAccepted: 8,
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
	attempt      uint32
	lastAccepted media.SeriesSequences
	sequences    media.SequenceRange
	frame        media.Frame
	// entries is the rest of a parsed live message.
	entries []byte
	// buffer holds a received message of the owner.
	buffer *media.Buffer
}

// ParseCamera returns the camera of a message, or zero if it is too short.
func ParseCamera(data []byte) media.CameraID {
	if len(data) < messageHeaderSize {
		return 0
	}
	return media.CameraID(binary.BigEndian.Uint32(data[1:]))
}

// appendHeader appends the encoding of m without entries or the frame's payload.
func (m *message) appendHeader(buffer []byte) []byte {
	buffer = append(buffer, messageVersion<<4|byte(m.kind))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(m.camera))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(m.epoch))
	switch m.kind {
	case typeBackfill:
		return m.frame.AppendHeader(buffer)
	case typeLive, typeLiveAccepted:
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
		m.liveCount, m.entries = binary.BigEndian.Uint64(body), body[8:]
	case typeBackfill:
		m.frame, _, err = media.ParseFrame(body)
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
	case typeReady, typeSealed:
	default:
		m.sequences.Start = media.Sequence(binary.BigEndian.Uint64(body))
		m.sequences.End = media.Sequence(binary.BigEndian.Uint64(body[8:]))
	}
	return m, err
}
