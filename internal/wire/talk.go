package wire

import (
	"time"

	"example.com/fieldcam/internal/media"
)

// A message of talk-back is one of these tags and a CBOR map. No tag starts a CBOR map, so none starts a Notice or an AgentStatus.
const (
	speechTag = heartbeatTag + 1 + iota
	speechReceiptTag
	alertQueryTag
	alertAnswerTag
)

// MaxQueriedAlerts is the longest list in an AlertQuery or an AlertAnswer.
const MaxQueriedAlerts = 8

// Speech carries a part of a talk to an agent that has set Hello.AcceptsSpeech. One without packets only asks for a SpeechReceipt.
type Speech struct {
	Talk media.TalkID `cbor:"1,keyasint"`
	// Speaker has at most media.MaxSpeakerSize bytes.
	Speaker string `cbor:"2,keyasint,omitempty"`
	// Origin is a lower bound on the time from which the talk's offsets count. It is in the session time of the transport, and
	// between nodes it is a media.Instant of the sending node.
	Origin time.Duration `cbor:"3,keyasint,omitempty"`
	// SentMs is the offset at which the speaker's node sent the message.
	SentMs uint32 `cbor:"4,keyasint,omitempty"`
	// OldestIndex is that of the oldest packet that the speaker's node would send again.
	OldestIndex uint32 `cbor:"5,keyasint,omitempty"`
	// FirstIndex is that of Packets[0], or of the next packet if there is none. The others follow consecutively.
	FirstIndex uint32               `cbor:"6,keyasint,omitempty"`
	Packets    []media.SpeechPacket `cbor:"7,keyasint,omitempty"`
	// IsLast says that the talk has no later packet.
	IsLast bool `cbor:"8,keyasint,omitempty"`
}

// SpeechState says what becomes of a talk.
type SpeechState uint8

// The agent reports the states up to SpeechNoOutput, and its owner the others.
const (
	// SpeechPlaying means that the talk has the floor.
	SpeechPlaying SpeechState = iota + 1
	// SpeechFinished means that the talk has ended, and that no packet is left to play.
	SpeechFinished
	// SpeechLate means that the answered message was older than media.MaxSpeechAge.
	SpeechLate
	// SpeechBusy means that another talk has the floor. The detail is its speaker.
	SpeechBusy
	// SpeechNoOutput means that the agent has nothing to play on. The detail is the reason.
	SpeechNoOutput
	// SpeechOffline means that the owner has no session with the agent.
	SpeechOffline
	// SpeechUnsupported means that the agent has not set Hello.AcceptsSpeech.
	SpeechUnsupported
	// SpeechUnapproved means that the session is provisional.
	SpeechUnapproved
	// SpeechRevoked means that the stream key is revoked. The speaker's node knows that itself.
	SpeechRevoked
)

// SpeechReceipt answers a Speech.
type SpeechReceipt struct {
	Talk   media.TalkID `cbor:"1,keyasint"`
	State  SpeechState  `cbor:"2,keyasint"`
	Detail string       `cbor:"3,keyasint,omitempty"`
	// PlayedMs is the duration of the packets that the agent has given to its outputs.
	PlayedMs uint32 `cbor:"4,keyasint,omitempty"`
	// The agent waits for the packets from MissingStart until MissingEnd.
	MissingStart uint32 `cbor:"5,keyasint,omitempty"`
	MissingEnd   uint32 `cbor:"6,keyasint,omitempty"`
}

// AlertQuery asks the owner which of the agent's alerts a dispatcher has acknowledged.
type AlertQuery struct {
	Sequences []media.Sequence `cbor:"1,keyasint"`
}

// AlertAnswer lists the acknowledged alerts of an AlertQuery. It is not sent if there is none.
type AlertAnswer struct {
	Alerts []AlertAcknowledgement `cbor:"1,keyasint"`
}

// AlertAcknowledgement says who acknowledged an alert, and when.
type AlertAcknowledgement struct {
	Sequence media.Sequence  `cbor:"1,keyasint"`
	Time     media.Timestamp `cbor:"2,keyasint"`
	// Actor has at most media.MaxSpeakerSize bytes.
	Actor string `cbor:"3,keyasint"`
}

// IsTalkMessage reports whether message has the tag of a type in this file.
func IsTalkMessage(message []byte) bool {
	return len(message) > 0 && message[0] >= speechTag && message[0] <= alertAnswerTag
}

func encodeTagged(tag byte, message any) []byte { return append([]byte{tag}, encodeCBOR(message)...) }

func parseTagged[T any](tag byte, data []byte) (message T, isValid bool) {
	if len(data) == 0 || data[0] != tag {
		return message, false
	}
	message, err := decodeCBOR[T](data[1:])
	return message, err == nil
}

// Encode returns the message of s.
func (s Speech) Encode() []byte { return encodeTagged(speechTag, s) }

// Encode returns the message of r.
func (r SpeechReceipt) Encode() []byte { return encodeTagged(speechReceiptTag, r) }

// Encode returns the message of q.
func (q AlertQuery) Encode() []byte { return encodeTagged(alertQueryTag, q) }

// Encode returns the message of a.
func (a AlertAnswer) Encode() []byte { return encodeTagged(alertAnswerTag, a) }

// ParseSpeech decodes the result of Speech.Encode, and returns false for any other message.
func ParseSpeech(message []byte) (Speech, bool) { return parseTagged[Speech](speechTag, message) }

// ParseSpeechReceipt decodes the result of SpeechReceipt.Encode, and returns false for any other message.
func ParseSpeechReceipt(message []byte) (SpeechReceipt, bool) {
	return parseTagged[SpeechReceipt](speechReceiptTag, message)
}

// ParseAlertQuery decodes the result of AlertQuery.Encode, and returns false for any other message.
func ParseAlertQuery(message []byte) (AlertQuery, bool) {
	query, isValid := parseTagged[AlertQuery](alertQueryTag, message)
	return query, isValid && len(query.Sequences) <= MaxQueriedAlerts
}

// ParseAlertAnswer decodes the result of AlertAnswer.Encode, and returns false for any other message.
func ParseAlertAnswer(message []byte) (AlertAnswer, bool) {
	return parseTagged[AlertAnswer](alertAnswerTag, message)
}
