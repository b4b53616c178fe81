package fanout

import (
	"encoding/binary"
	"fmt"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

const (
	afterOffset      = 23
	routeBodySize    = 6
	frameEpochSize   = 4
	recordHeaderSize = afterOffset + 8*media.SeriesCount
)

type recordType uint8

const (
	// recordSubscribe starts or renews a subscription. The next three types answer it.
	recordSubscribe recordType = iota + 1
	recordFrame
	// recordConnected and recordOffline give the camera's state, after all cached frames.
	recordConnected
	recordOffline
	// recordRoute gives a subscriber the members of a later epoch than its own.
	recordRoute
)

// record is the unit of the protocol between hubs. A mesh message holds one or more, and the mesh
// carries the format version. Integers are big-endian.
//
//	0      1        5              9       13       14               15                 23                 55
//	| type | camera | subscription | epoch | demand | omitted series | earliest capture | after, by series | body |
//
// The body of recordFrame is the frame's own epoch and the frame, and that of recordRoute and recordSubscribe the owner, replica and standby, in 2 bytes each.
type record struct {
	recordType     recordType
	camera         media.CameraID
	subscriptionID uint32
	// route has members only in recordRoute and recordSubscribe.
	route
	omittedSeries media.SeriesSet
	// demand is that of the subscriber's viewers, in recordSubscribe.
	demand media.Demand
	// sourceDelay is encoded instead of demand in recordFrame.
	sourceDelay media.SourceDelay
	// after is the subscriber's last sequence of each series: as it is in recordSubscribe, and as the source assumes
	// it to be in the answers, which exposes a lost message.
	after media.SeriesSequences
	// earliestCapture is on the sender's clock.
	earliestCapture media.Instant
	// frameEpoch is the one in which frame was accepted. That of the route may not have started, and a viewer must not see it before.
	frameEpoch media.Epoch
	frame      media.Frame
}

func (r *record) appendHeader(buffer []byte) []byte {
	buffer = append(buffer, byte(r.recordType))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(r.camera))
	buffer = binary.BigEndian.AppendUint32(buffer, r.subscriptionID)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(r.epoch))
	if r.recordType == recordFrame {
		buffer = append(buffer, byte(r.sourceDelay))
	} else {
		buffer = append(buffer, byte(r.demand))
	}
	buffer = append(buffer, byte(r.omittedSeries))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(r.earliestCapture))
	for _, sequence := range r.after {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(sequence))
	}
	if r.recordType == recordFrame {
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(r.frameEpoch))
	}
	if r.recordType == recordRoute || r.recordType == recordSubscribe {
		for _, member := range r.listMembers() {
			buffer = binary.BigEndian.AppendUint16(buffer, uint16(member))
		}
	}
	return buffer
}

// parseRecord decodes the record at the start of data. Its frame's payload aliases data.
func parseRecord(data []byte) (parsed record, rest []byte, err error) {
	if len(data) < recordHeaderSize {
		return record{}, nil, fmt.Errorf("parse fan-out record: %d bytes is shorter than the %d-byte header", len(data), recordHeaderSize)
	}
	parsed = record{
		recordType:      recordType(data[0]),
		camera:          media.CameraID(binary.BigEndian.Uint32(data[1:])),
		subscriptionID:  binary.BigEndian.Uint32(data[5:]),
		route:           route{epoch: media.Epoch(binary.BigEndian.Uint32(data[9:]))},
		demand:          media.Demand(data[13]),
		omittedSeries:   media.SeriesSet(data[14]),
		earliestCapture: media.Instant(binary.BigEndian.Uint64(data[15:])),
	}
	for series := range parsed.after {
		parsed.after[series] = media.Sequence(binary.BigEndian.Uint64(data[afterOffset+8*series:]))
	}
	rest = data[recordHeaderSize:]
	switch parsed.recordType {
	case recordFrame:
		if len(rest) < frameEpochSize {
			return record{}, nil, fmt.Errorf("parse fan-out frame: %d bytes is shorter than its %d-byte epoch", len(rest), frameEpochSize)
		}
		parsed.demand, parsed.sourceDelay, parsed.frameEpoch = 0, media.SourceDelay(data[13]), media.Epoch(binary.BigEndian.Uint32(rest))
		parsed.frame, rest, err = media.ParseFrame(rest[frameEpochSize:])
	case recordRoute, recordSubscribe:
		if len(rest) < routeBodySize {
			return record{}, nil, fmt.Errorf("parse fan-out route: %d bytes is shorter than the %d-byte body", len(rest), routeBodySize)
		}
		for _, member := range [...]*mesh.NodeID{&parsed.owner, &parsed.replica, &parsed.standby} {
			*member, rest = mesh.NodeID(binary.BigEndian.Uint16(rest)), rest[2:]
		}
	case recordConnected, recordOffline:
	default:
		err = fmt.Errorf("parse fan-out record: type %d is unknown", parsed.recordType)
	}
	return parsed, rest, err
}

func (h *Hub) handleMessage(from mesh.Member, message []byte) {
	now, buffer := h.config.Now(), media.NewBuffer(message)
	defer buffer.Release()
	for len(message) > 0 {
		received, rest, err := parseRecord(message)
		if err != nil {
			h.config.Logger.Warn("dropped a malformed fan-out message", "peer", from.Node, "error", err)
			return
		}
		s := h.lockStream(received.camera)
		switch received.recordType {
		case recordSubscribe:
			s.handleSubscribe(now, from.Node, &received)
		case recordRoute:
			s.handleRoute(now, &received)
		default:
			received.frame.SetBuffer(buffer)
			s.handleUpstreamRecord(now, from, &received)
		}
		s.mutex.Unlock()
		message = rest
	}
}
