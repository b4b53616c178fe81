package replication

import (
	"encoding/binary"
	"fmt"

	"example.com/fieldcam/internal/media"
)

// A mesh message is one frame message or a concatenation of other messages. Integers are big-endian.
//
//	0                       1        5       9
//	| version (4), type (4) | camera | epoch | body |
//
//	live:     | previous (8) | earliest capture (8) | watched (1) | frame |
//	backfill: | frame |
//	probe:    | attempt (4) | previous (8) | last accepted (8) |
//	resume:   | attempt (4) | previous (8) |
//	reports:  | start (8) | end (8) |
//	ready, sealed: no body
const (
	messageVersion    = 1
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
	// Reports, from the replica. typeLiveAccepted also covers every earlier live frame.
	typeLiveAccepted
	typeBackfillAccepted
	typeDurable
	typeDropped
	messageTypeCount
)

// bodySizes excludes the frame.
var bodySizes = [messageTypeCount]int{
	typeLive: 17, typeProbe: 20, typeResume: 12,
	typeLiveAccepted: 16, typeBackfillAccepted: 16, typeDurable: 16, typeDropped: 16,
}

type message struct {
	kind   messageType
	camera media.CameraID
	epoch  media.Epoch
	// previous is the newest live frame of this epoch that the sender had sent (owner) or accepted
	// (replica) before this message, or zero.
	previous media.Sequence
	// attempt matches a resume to its probe.
	attempt         uint32
	lastAccepted    media.Sequence
	isWatched       bool
	earliestCapture media.Instant
	sequences       media.SequenceRange
	frame           media.Frame
}

func (t messageType) hasFrame() bool { return t == typeLive || t == typeBackfill }

// CarriesFrame reports whether HandleMessage keeps a reference to data.
func CarriesFrame(data []byte) bool { return len(data) > 0 && messageType(data[0]&0xf).hasFrame() }

// appendHeader appends the encoding of m without the frame's payload.
func (m *message) appendHeader(buffer []byte) []byte {
	buffer = append(buffer, messageVersion<<4|byte(m.kind))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(m.camera))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(m.epoch))
	switch m.kind {
	case typeLive:
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(m.previous))
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(m.earliestCapture))
		return m.frame.AppendHeader(appendBool(buffer, m.isWatched))
	case typeBackfill:
		return m.frame.AppendHeader(buffer)
	case typeProbe, typeResume:
		buffer = binary.BigEndian.AppendUint32(buffer, m.attempt)
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(m.previous))
		if m.kind == typeProbe {
			buffer = binary.BigEndian.AppendUint64(buffer, uint64(m.lastAccepted))
		}
		return buffer
	case typeReady, typeSealed:
		return buffer
	default:
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(m.sequences.Start))
		return binary.BigEndian.AppendUint64(buffer, uint64(m.sequences.End))
	}
}

func appendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// parseMessage decodes the message at the start of data and returns the bytes after it. A frame's
// payload aliases data.
func parseMessage(data []byte) (m message, rest []byte, err error) {
	if len(data) < messageHeaderSize {
		return m, nil, fmt.Errorf("parse replication message: %d bytes is shorter than the header", len(data))
	}
	m.kind = messageType(data[0] & 0xf)
	if version := data[0] >> 4; version != messageVersion || m.kind >= messageTypeCount {
		return m, nil, fmt.Errorf("parse replication message: version %d, type %d is not supported", version, m.kind)
	}
	m.camera = media.CameraID(binary.BigEndian.Uint32(data[1:]))
	m.epoch = media.Epoch(binary.BigEndian.Uint32(data[5:]))
	body := data[messageHeaderSize:]
	if len(body) < bodySizes[m.kind] {
		return m, nil, fmt.Errorf("parse replication message: type %d has %d body bytes, expected %d", m.kind, len(body), bodySizes[m.kind])
	}
	switch m.kind {
	case typeLive:
		m.previous = media.Sequence(binary.BigEndian.Uint64(body))
		m.earliestCapture = media.Instant(binary.BigEndian.Uint64(body[8:]))
		m.isWatched = body[16] != 0
	case typeProbe, typeResume:
		m.attempt = binary.BigEndian.Uint32(body)
		m.previous = media.Sequence(binary.BigEndian.Uint64(body[4:]))
		if m.kind == typeProbe {
			m.lastAccepted = media.Sequence(binary.BigEndian.Uint64(body[12:]))
		}
	case typeBackfill, typeReady, typeSealed:
	default:
		m.sequences.Start = media.Sequence(binary.BigEndian.Uint64(body))
		m.sequences.End = media.Sequence(binary.BigEndian.Uint64(body[8:]))
	}
	rest = body[bodySizes[m.kind]:]
	if m.kind.hasFrame() {
		m.frame, rest, err = media.ParseFrame(rest)
	}
	return m, rest, err
}
