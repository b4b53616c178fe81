package wire

import (
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/media"
)

// MaxRanges is the longest list of ranges in a message. It keeps every message within one datagram.
const MaxRanges = 8

// Hello is the agent's half of the handshake.
type Hello struct {
	Spool media.SpoolID `cbor:"1,keyasint"`
	Run   media.RunID   `cbor:"2,keyasint"`
	// Incarnation is the one under which this run numbers new frames, or zero to ask for one.
	Incarnation media.Incarnation `cbor:"3,keyasint"`
	// HighestEpoch is the highest epoch that this spool has accepted.
	HighestEpoch media.Epoch `cbor:"4,keyasint"`
}

// Refusal is the authenticated reason for which a Welcome grants no session. Zero means granted.
type Refusal uint8

// Reasons for a refusal.
const (
	RefusalUnknownCamera Refusal = iota + 1
	RefusalWrongKey
	RefusalRevoked
	RefusalAlreadyConnected
)

func (r Refusal) String() string {
	switch r {
	case RefusalUnknownCamera:
		return "the cluster has no camera for this stream key"
	case RefusalWrongKey:
		return "the stream key is not the camera's current key"
	case RefusalRevoked:
		return "the stream key is revoked"
	case RefusalAlreadyConnected:
		return "another agent is connected with this stream key"
	default:
		return fmt.Sprintf("refusal code %d", uint8(r))
	}
}

// Welcome is the cluster's half of the handshake.
type Welcome struct {
	Refusal Refusal     `cbor:"1,keyasint,omitempty"`
	Epoch   media.Epoch `cbor:"2,keyasint,omitempty"`
	// Incarnation numbers every frame that the agent has never sent, if it differs from Hello's.
	Incarnation media.Incarnation `cbor:"3,keyasint,omitempty"`
	// Provisional is set while no operator has approved this spool.
	Provisional bool `cbor:"4,keyasint,omitempty"`
	// LastLive is the newest live frame that the owner has, or zero.
	LastLive media.Sequence `cbor:"5,keyasint,omitempty"`
	// Held lists at most MaxRanges ranges that the owner has and will acknowledge.
	Held []media.SequenceRange `cbor:"6,keyasint,omitempty"`
	// Withheld lists at most MaxRanges ranges of capture time that the agent keeps and does not send.
	Withheld []media.TimeRange `cbor:"7,keyasint,omitempty"`
	// ClusterTime was read when the owner granted the session.
	ClusterTime     media.Timestamp `cbor:"8,keyasint,omitempty"`
	TimeUncertainty time.Duration   `cbor:"9,keyasint,omitempty"`
	// OwnerNode and OwnerProcess identify the process that announces Epoch.
	OwnerNode    uint16 `cbor:"10,keyasint,omitempty"`
	OwnerProcess uint64 `cbor:"11,keyasint,omitempty"`
}

// ModemStatus describes one path as the agent sees it.
type ModemStatus struct {
	// Name is at most 32 bytes.
	Name         string  `json:"name" cbor:"1,keyasint,omitempty"`
	State        string  `json:"state" cbor:"2,keyasint,omitempty"`
	RateKbps     uint32  `json:"rate_kbps" cbor:"3,keyasint,omitempty"`
	EstimateKbps uint32  `json:"estimate_kbps" cbor:"4,keyasint,omitempty"`
	RTTMs        uint32  `json:"rtt_ms" cbor:"5,keyasint,omitempty"`
	Loss         float32 `json:"loss" cbor:"6,keyasint,omitempty"`
}

// AgentStatus goes from the agent to the owner about once a second.
type AgentStatus struct {
	// SentAt is the agent's monotonic time. A Notice echoes it.
	SentAt            media.Instant `json:"-" cbor:"1,keyasint,omitempty"`
	Modems            []ModemStatus `json:"modems" cbor:"2,keyasint,omitempty"`
	BitrateTargetKbps uint32        `json:"bitrate_target_kbps" cbor:"3,keyasint,omitempty"`
	// BacklogBytes and BacklogFrames count spooled frames with no durable acknowledgement.
	BacklogBytes  uint64 `json:"backlog_bytes" cbor:"4,keyasint,omitempty"`
	BacklogFrames uint64 `json:"backlog_frames" cbor:"5,keyasint,omitempty"`
	// Pending covers the capture times of the backlog in at most MaxRanges ranges.
	Pending   []media.TimeRange `json:"pending" cbor:"6,keyasint,omitempty"`
	SpoolFull bool              `json:"spool_full" cbor:"7,keyasint,omitempty"`
	// LostFrames counts captured frames that the spool could not keep and the cluster never acknowledged.
	LostFrames uint64 `json:"lost_frames" cbor:"8,keyasint,omitempty"`
}

// Notice goes from the owner to the agent in answer to a session's first AgentStatus, and about
// every 10 s after that.
type Notice struct {
	// StatusSentAt echoes AgentStatus.SentAt. ClusterTime was read between that instant and the
	// arrival of this Notice.
	StatusSentAt    media.Instant   `cbor:"1,keyasint,omitempty"`
	ClusterTime     media.Timestamp `cbor:"2,keyasint,omitempty"`
	TimeUncertainty time.Duration   `cbor:"3,keyasint,omitempty"`
	// Addresses are the cluster's current ingest addresses, as host:port.
	Addresses []string `cbor:"4,keyasint,omitempty"`
}

// Encode returns the CBOR form of s.
func (s AgentStatus) Encode() []byte { return encodeCBOR(s) }

// Encode returns the CBOR form of n.
func (n Notice) Encode() []byte { return encodeCBOR(n) }

// ParseAgentStatus decodes the result of AgentStatus.Encode.
func ParseAgentStatus(data []byte) (AgentStatus, error) {
	// The limit of 64 TiB keeps the sum over all cameras within the API's signed integers.
	const maxBacklogBytes = 1 << 46
	status, err := decodeCBOR[AgentStatus](data)
	status.BacklogBytes = min(status.BacklogBytes, maxBacklogBytes)
	return status, err
}

// ParseNotice decodes the result of Notice.Encode.
func ParseNotice(data []byte) (Notice, error) { return decodeCBOR[Notice](data) }

// messageDecoder refuses NaN and infinity, which the JSON API could not pass on.
var messageDecoder, _ = cbor.DecOptions{NaN: cbor.NaNDecodeForbidden, Inf: cbor.InfDecodeForbidden}.DecMode()

func encodeCBOR(message any) []byte {
	data, err := cbor.Marshal(message)
	if err != nil {
		panic(err) // Every message type consists of encodable fields.
	}
	return data
}

// decodeCBOR decodes the first item of data. What follows is padding.
func decodeCBOR[T any](data []byte) (T, error) {
	var message T
	if _, err := messageDecoder.UnmarshalFirst(data, &message); err != nil {
		return *new(T), fmt.Errorf("%w: parse %T: %w", ErrMalformed, message, err)
	}
	return message, nil
}
