package media

import (
	"encoding/binary"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
)

// Limits of talk-back.
const (
	// MaxSpeechAge is the time after its capture from which a packet of speech is discarded, not played.
	MaxSpeechAge = time.Second
	// MaxTalkDuration ends the talk of a key that is stuck.
	MaxTalkDuration = time.Minute
	// MaxSpeakerSize limits a speaker's name, in bytes.
	MaxSpeakerSize = 64
	// MaxSpeechPacketSize lets a packet travel in one datagram.
	MaxSpeechPacketSize = 1000
	// MinSpeechPacketDuration bounds the packet rate. MaxSpeechPacketDuration is the limit of RFC 6716.
	MinSpeechPacketDuration = 10 * time.Millisecond
	MaxSpeechPacketDuration = 120 * time.Millisecond
	// SpeechSampleRate is the rate at which Opus counts samples.
	SpeechSampleRate = 48000
)

// TalkID names one talk: all that a dispatcher says during one press of the key.
type TalkID uint64

func (id TalkID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// SpeechPacket is one Opus packet of a talk.
type SpeechPacket struct {
	_ struct{} `cbor:",toarray"`
	// OffsetMs is the time of its first sample.
	OffsetMs uint32
	Data     []byte
}

// Offset returns OffsetMs as a duration.
func (p SpeechPacket) Offset() time.Duration { return time.Duration(p.OffsetMs) * time.Millisecond }

// Duration returns the playing time of p, or zero if its header is malformed.
func (p SpeechPacket) Duration() time.Duration {
	return time.Duration(opus.PacketDuration2(p.Data)) * time.Second / SpeechSampleRate
}

// Validate checks the size and the duration of a packet that came from a client.
func (p SpeechPacket) Validate() error {
	if duration := p.Duration(); len(p.Data) > MaxSpeechPacketSize || duration < MinSpeechPacketDuration || duration > MaxSpeechPacketDuration {
		return fmt.Errorf("an Opus packet has %d bytes and lasts %v, expected at most %d bytes and %v to %v",
			len(p.Data), duration, MaxSpeechPacketSize, MinSpeechPacketDuration, MaxSpeechPacketDuration)
	}
	return nil
}

// TruncateSpeaker returns the part of name that fits MaxSpeakerSize.
func TruncateSpeaker(name string) string {
	return strings.ToValidUTF8(name[:min(len(name), MaxSpeakerSize)], "")
}

// MaxSpeechRecordDuration bounds the time from the start of a SpeechRecord to the end of its last packet. A crash of the agent loses
// one record, and each costs a sync of its spool.
const MaxSpeechRecordDuration = 200*time.Millisecond + MaxSpeechPacketDuration

const speechRecordHeaderSize, speechPacketHeaderSize = 10, 4

// SpeechRecord is the payload of a TrackSpeech frame: packets of one talk that the agent has played. Each offset counts from the
// frame's capture time to when that packet was played.
type SpeechRecord struct {
	Talk    TalkID
	Speaker string
	Packets []SpeechPacket
}

// Append appends the encoding of r, whose speaker, offsets and packets must be within the limits. Integers are big-endian. No
// other payload of the event series starts with a zero.
//
//	0      1      9              10
//	| zero | talk | speaker size | speaker | for each packet: offset in ms (16), size (16), data |
func (r SpeechRecord) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, 0), uint64(r.Talk))
	buffer = append(append(buffer, byte(len(r.Speaker))), r.Speaker...)
	for _, packet := range r.Packets {
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(min(packet.OffsetMs, math.MaxUint16)))
		buffer = append(binary.BigEndian.AppendUint16(buffer, uint16(len(packet.Data))), packet.Data...)
	}
	return buffer
}

// ParseSpeechRecord decodes the payload of a TrackSpeech frame. The packets alias payload.
func ParseSpeechRecord(payload []byte) (SpeechRecord, error) {
	if len(payload) < speechRecordHeaderSize || payload[0] != 0 || len(payload) < speechRecordHeaderSize+int(payload[9]) {
		return SpeechRecord{}, fmt.Errorf("parse speech record: its %d bytes do not start with a header and a speaker", len(payload))
	}
	speakerEnd := speechRecordHeaderSize + int(payload[9])
	record := SpeechRecord{Talk: TalkID(binary.BigEndian.Uint64(payload[1:])), Speaker: string(payload[speechRecordHeaderSize:speakerEnd])}
	for rest := payload[speakerEnd:]; len(rest) > 0; {
		if len(rest) < speechPacketHeaderSize || len(rest) < speechPacketHeaderSize+int(binary.BigEndian.Uint16(rest[2:])) {
			return SpeechRecord{}, fmt.Errorf("parse speech record: packet %d is truncated", len(record.Packets))
		}
		end := speechPacketHeaderSize + int(binary.BigEndian.Uint16(rest[2:]))
		packet := SpeechPacket{OffsetMs: uint32(binary.BigEndian.Uint16(rest)), Data: rest[speechPacketHeaderSize:end:end]}
		if err := packet.Validate(); err != nil {
			return SpeechRecord{}, fmt.Errorf("parse speech record: %w", err)
		}
		record.Packets, rest = append(record.Packets, packet), rest[end:]
	}
	return record, nil
}
