package wire

import (
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/media"
)

// MaxRanges is the longest list of ranges in a message. It keeps every message within one datagram.
const MaxRanges = 8

// MinFormat to LatestFormat are the supported transport formats, which docs/bonding.md specifies.
const (
	MinFormat    uint8 = 1
	LatestFormat uint8 = 1
)

// Hello is the agent's half of the handshake.
type Hello struct {
	Spool media.SpoolID `cbor:"1,keyasint"`
	Run   media.RunID   `cbor:"2,keyasint"`
	// Incarnation is the one under which this run numbers new frames, or zero to ask for one.
	Incarnation media.Incarnation `cbor:"3,keyasint"`
	// HighestEpoch is the highest epoch that this spool has accepted.
	HighestEpoch media.Epoch `cbor:"4,keyasint"`
	// MinFormat to Format are the transport formats that the agent speaks.
	Format    uint8 `cbor:"5,keyasint,omitempty"`
	MinFormat uint8 `cbor:"6,keyasint,omitempty"`
	// SourceDelay applies to the live frames of the session.
	SourceDelay media.SourceDelay `cbor:"7,keyasint,omitempty"`
	// AcceptsSpeech says that the agent answers a Speech.
	AcceptsSpeech bool `cbor:"8,keyasint,omitempty"`
	// AcceptsManagement says that the agent answers a Read and follows an Offer.
	AcceptsManagement bool `cbor:"9,keyasint,omitempty"`
}

// SelectFormat returns the newest supported format that the agent speaks.
// If there is none, the owner answers with RefusalUnsupportedVersion.
func (h Hello) SelectFormat() (format uint8, ok bool) {
	format = min(h.Format, LatestFormat)
	return format, format >= max(h.MinFormat, MinFormat)
}

// Refusal is the authenticated reason for which a Welcome grants no session. Zero means granted.
type Refusal uint8

// Reasons for a refusal.
const (
	RefusalUnknownCamera Refusal = iota + 1
	RefusalWrongKey
	RefusalRevoked
	RefusalAlreadyConnected
	RefusalUnsupportedVersion
	RefusalEpochLimit
	RefusalNotEnrolled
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
	case RefusalUnsupportedVersion:
		return "the agent and the cluster have no protocol version in common; upgrade the older one"
	case RefusalEpochLimit:
		return "the camera has used all of its epochs; register it as a new camera"
	case RefusalNotEnrolled:
		return "this device is not approved, and unreachable nodes may be serving the enrolled one; approve it or restore those nodes"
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
	// LastLive is the newest live frame of the main series that the owner has, or zero.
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
	// Format is the session's transport format, from Hello.SelectFormat.
	Format uint8 `cbor:"12,keyasint,omitempty"`
	// FurtherLastLive is LastLive for those further series that have one.
	FurtherLastLive []media.Sequence `cbor:"13,keyasint,omitempty"`
	// OwnerAddress is the owner's own ingest address, as host:port.
	OwnerAddress string `cbor:"14,keyasint,omitempty"`
	// NodeCount bounds the agent's search for the owner. An owner that answers no TypeOwnerQuery omits it.
	NodeCount uint8 `cbor:"15,keyasint,omitempty"`
	// AllowsLargePackets is always set. Without it, an agent of ee665e8 sends no datagram above BaseDatagramSize.
	AllowsLargePackets bool `cbor:"16,keyasint,omitempty"`
}

// ResumeAfter returns the newest live frame of each series that the owner has.
func (w *Welcome) ResumeAfter() (sequences media.SeriesSequences) {
	sequences.Advance(w.LastLive)
	for _, sequence := range w.FurtherLastLive {
		sequences.Advance(sequence)
	}
	return sequences
}

// SetResumeAfter sets LastLive and FurtherLastLive.
func (w *Welcome) SetResumeAfter(sequences media.SeriesSequences) {
	w.LastLive, w.FurtherLastLive = sequences[media.SeriesMain], nil
	for _, sequence := range sequences[media.SeriesMain+1:] {
		if sequence != 0 {
			w.FurtherLastLive = append(w.FurtherLastLive, sequence)
		}
	}
}

// encode returns the CBOR form of w. To fit maxWelcomePayloadSize it omits hints, whose absence costs only a resend or a relay.
func (w Welcome) encode() []byte {
	for {
		switch data := encodeCBOR(w); {
		case len(data) <= maxWelcomePayloadSize || len(w.Held) == 0 && w.OwnerAddress == "":
			return data
		case w.OwnerAddress != "":
			w.OwnerAddress = ""
		default:
			w.Held = w.Held[1:]
		}
	}
}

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
