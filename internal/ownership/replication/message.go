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
//	live:     | live count (8) | live flags (1) | entries; see extent.go |
//	history:  | entries |
//	backfill: | frame |
//	probe:    | live count (8) | attempt (4) | demand (1) | position |
//	resume:   | live count (8) | attempt (4) |
//	live accepted: | live count (8) | live flags (1) |
//	ready, fetch:  | position |
//	reports:  | start (8) | end (8) |
const (
	messageVersion    = 3
	messageHeaderSize = 9
)

type messageType uint8

const (
	// From the owner.
	typeLive messageType = iota
	typeBackfill
	typeProbe
	typeFetch
	// From a follower.
	typeReady
	typeHistory
	typeResume
	typeLiveAccepted
	// Reports, from a follower.
	typeBackfillAccepted
	typeDurable
	typeDropped
	messageTypeCount
)

// bodySizes excludes frames and entries.
var bodySizes = [messageTypeCount]int{
	typeLive: 9, typeProbe: 13 + positionSize, typeFetch: positionSize, typeReady: positionSize, typeResume: 12, typeLiveAccepted: 9,
	typeBackfillAccepted: 16, typeDurable: 16, typeDropped: 16,
}

// liveFlags apply to all frames of a live message, or to the sender of an acceptance.
type liveFlags uint8

const (
	// flagStore asks the follower for the frames' second copy.
	flagStore liveFlags = 1 << iota
	// flagFollowsReleased says that every earlier frame has been accepted by a follower, so that this one may skip them.
	flagFollowsReleased
	// flagHasReaders says that the follower passes the camera on to viewers.
	flagHasReaders
)

type message struct {
	kind   messageType
	flags  liveFlags
	demand media.Demand
	camera media.CameraID
	epoch  media.Epoch
	// attempt matches a resume to its probe.
	attempt uint32
	// liveCount is the number of live frames of this epoch, in all series, that the sender had sent
	// (owner) or accepted (follower) before this message. It includes those that the follower skips.
	liveCount uint64
	position  position
	sequences media.SequenceRange
	frame     media.Frame
	// entries is the rest of a parsed live or history message.
	entries []byte
	// buffer holds a received message that has frames.
	buffer *media.Buffer
}

// startsEpoch reports whether m is one of the messages by which members find each other in an epoch.
func (m *message) startsEpoch() bool {
	return m.kind == typeReady || m.kind == typeProbe || m.kind == typeFetch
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
	case typeHistory:
		return buffer
	case typeLive, typeLiveAccepted:
		return append(binary.BigEndian.AppendUint64(buffer, m.liveCount), byte(m.flags))
	case typeProbe, typeResume:
		buffer = binary.BigEndian.AppendUint64(buffer, m.liveCount)
		if buffer = binary.BigEndian.AppendUint32(buffer, m.attempt); m.kind == typeProbe {
			buffer = m.position.appendEncoding(append(buffer, byte(m.demand)))
		}
		return buffer
	case typeReady, typeFetch:
		return m.position.appendEncoding(buffer)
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
		m.liveCount, m.flags, m.entries = binary.BigEndian.Uint64(body), liveFlags(body[8]), body[9:]
	case typeHistory:
		m.entries = body
	case typeBackfill:
		m.frame, _, err = media.ParseFrame(body)
	case typeLiveAccepted:
		m.liveCount, m.flags = binary.BigEndian.Uint64(body), liveFlags(body[8])
	case typeProbe, typeResume:
		m.liveCount = binary.BigEndian.Uint64(body)
		if m.attempt = binary.BigEndian.Uint32(body[8:]); m.kind == typeProbe {
			m.demand, m.position = media.Demand(body[12]), parsePosition(body[13:])
		}
	case typeReady, typeFetch:
		m.position = parsePosition(body)
	default:
		m.sequences.Start = media.Sequence(binary.BigEndian.Uint64(body))
		m.sequences.End = media.Sequence(binary.BigEndian.Uint64(body[8:]))
	}
	return m, err
}
