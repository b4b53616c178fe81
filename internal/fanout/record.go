package fanout

import (
	"encoding/binary"
	"fmt"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

const (
	afterOffset      = 22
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
	// recordFollow asks a replica for a recordRoute at the next epoch. That also answers any request of an earlier epoch.
	recordFollow
	recordRoute
)

// record is the unit of the protocol between hubs. A mesh message holds one or more, and the mesh
// carries the format version. Integers are big-endian.
//
//	0      1        5              9       13       14                 22                 54
//	| type | camera | subscription | epoch | demand | earliest capture | after, by series | frame, in recordFrame only |
type record struct {
	recordType     recordType
	camera         media.CameraID
	subscriptionID uint32
	// owner and replica are encoded instead of subscriptionID in recordRoute.
	owner, replica mesh.NodeID
	epoch          media.Epoch
	// demand is that of the subscriber's viewers, in recordSubscribe.
	demand media.Demand
	// sourceDelay is encoded instead of demand in recordFrame.
	sourceDelay media.SourceDelay
	// after is the subscriber's last sequence of each series: as it is in recordSubscribe, and as the owner assumes
	// it to be in the answers, which exposes a lost message.
	after media.SeriesSequences
	// earliestCapture is on the sender's clock.
	earliestCapture media.Instant
	frame           media.Frame
}

func (r *record) appendHeader(buffer []byte) []byte {
	buffer = append(buffer, byte(r.recordType))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(r.camera))
	buffer = binary.BigEndian.AppendUint32(buffer, r.subscriptionID|uint32(r.owner)<<16|uint32(r.replica))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(r.epoch))
	if r.recordType == recordFrame {
		buffer = append(buffer, byte(r.sourceDelay))
	} else {
		buffer = append(buffer, byte(r.demand))
	}
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(r.earliestCapture))
	for _, sequence := range r.after {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(sequence))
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
		epoch:           media.Epoch(binary.BigEndian.Uint32(data[9:])),
		earliestCapture: media.Instant(binary.BigEndian.Uint64(data[14:])),
	}
	for series := range parsed.after {
		parsed.after[series] = media.Sequence(binary.BigEndian.Uint64(data[afterOffset+8*series:]))
	}
	rest = data[recordHeaderSize:]
	switch parsed.recordType {
	case recordFrame:
		parsed.sourceDelay = media.SourceDelay(data[13])
		parsed.frame, rest, err = media.ParseFrame(rest)
	case recordSubscribe:
		parsed.demand = media.Demand(data[13])
	case recordRoute:
		parsed.owner, parsed.replica, parsed.subscriptionID = mesh.NodeID(parsed.subscriptionID>>16), mesh.NodeID(parsed.subscriptionID), 0
	case recordConnected, recordOffline, recordFollow:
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
		case recordFollow:
			s.handleFollow(now, from.Node, &received)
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
