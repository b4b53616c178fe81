package wire

import (
	"encoding/binary"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// HeartbeatInterval is the period of an idle agent's messages. They are never twice as far apart.
	HeartbeatInterval = time.Second
	// IdleStatusInterval is the longest time between two statuses of an idle agent.
	IdleStatusInterval = 20 * time.Second

	// heartbeatTag starts no CBOR map, and so no AgentStatus.
	heartbeatTag      = 0
	heartbeatTimeSize = 8
)

// Heartbeat stands in for the AgentStatus of an idle agent. It has only the tag if Fix.Position is nil.
//
//	0     1                       9
//	| tag | time, big-endian (64) | position |
type Heartbeat struct {
	// Fix is the newest GPS fix.
	Fix Fix
}

// Append appends the encoding of h.
func (h Heartbeat) Append(buffer []byte) []byte {
	if buffer = append(buffer, heartbeatTag); h.Fix.Position == nil {
		return buffer
	}
	return append(binary.BigEndian.AppendUint64(buffer, uint64(h.Fix.Time)), h.Fix.Position...)
}

// ParseHeartbeat decodes the result of Heartbeat.Append, and returns false for any other message. The position aliases message.
func ParseHeartbeat(message []byte) (heartbeat Heartbeat, isHeartbeat bool) {
	if len(message) == 0 || message[0] != heartbeatTag {
		return Heartbeat{}, false
	}
	if fix := message[1:]; len(fix) > heartbeatTimeSize {
		heartbeat.Fix = Fix{Time: media.Timestamp(binary.BigEndian.Uint64(fix)), Position: fix[heartbeatTimeSize:]}
	}
	return heartbeat, true
}
