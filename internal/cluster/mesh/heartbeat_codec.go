package mesh

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/media"
)

// A node with viewers has a link to every other, so its heartbeats grow with the cluster. Their costly part is the same for
// all peers and seldom changes, so it is encoded once for each tick, and decoded only when it differs from the last one.
//
//	SentAt | WallOffset | EchoProcess | EchoSentAt | EchoReceivedAt | PollDelay |   flags   | the other fields
//	  8         8             8            8              8              8           1        CBOR
const heartbeatHeaderSize = 6*8 + 1

const (
	flagNeedsLink = 1 << iota
	flagUsesLink
)

// encodeHeartbeatBody returns the part that follows the header.
func encodeHeartbeatBody(h *Heartbeat) []byte {
	body, _ := cbor.Marshal(h) // Every field is encodable.
	return body
}

func appendHeartbeatHeader(message []byte, h *Heartbeat) []byte {
	for _, field := range [...]uint64{
		uint64(h.SentAt), uint64(h.WallOffset), uint64(h.EchoProcess), uint64(h.EchoSentAt), uint64(h.EchoReceivedAt), uint64(h.PollDelay),
	} {
		message = binary.BigEndian.AppendUint64(message, field)
	}
	var flags byte
	if h.NeedsLink {
		flags |= flagNeedsLink
	}
	if h.UsesLink {
		flags |= flagUsesLink
	}
	return append(message, flags)
}

// heartbeatDecoder decodes the heartbeats of one peer. They share their lists.
type heartbeatDecoder struct {
	body    []byte
	decoded Heartbeat
}

func (d *heartbeatDecoder) decodeHeartbeat(message []byte) (Heartbeat, error) {
	if len(message) <= heartbeatHeaderSize {
		return Heartbeat{}, fmt.Errorf("heartbeat has %d bytes, and its header alone needs %d", len(message), heartbeatHeaderSize)
	}
	if body := message[heartbeatHeaderSize:]; !bytes.Equal(body, d.body) {
		var decoded Heartbeat
		if err := cbor.Unmarshal(body, &decoded); err != nil {
			return Heartbeat{}, fmt.Errorf("parse heartbeat of %d bytes: %w", len(message), err)
		}
		d.body, d.decoded = slices.Clone(body), decoded
	}
	readField := func(index int) uint64 { return binary.BigEndian.Uint64(message[8*index:]) }
	h := d.decoded
	h.SentAt, h.WallOffset, h.EchoProcess = media.Instant(readField(0)), wallOffset(readField(1)), ProcessID(readField(2))
	h.EchoSentAt, h.EchoReceivedAt, h.PollDelay = media.Instant(readField(3)), media.Instant(readField(4)), time.Duration(readField(5))
	flags := message[heartbeatHeaderSize-1]
	h.NeedsLink, h.UsesLink = flags&flagNeedsLink != 0, flags&flagUsesLink != 0
	return h, nil
}
