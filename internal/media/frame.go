package media

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"
)

// Flags are a frame's boolean properties.
type Flags uint8

const (
	// FlagKeyframe marks a frame at which its series can be entered: a video frame at which decoding can
	// start, and every audio frame and event.
	FlagKeyframe Flags = 1 << iota
	// FlagEstimatedTime marks a CaptureTime that was not measured against cluster time.
	FlagEstimatedTime
	// FlagProvisional marks a frame from a spool that no operator had approved when it arrived.
	FlagProvisional
	// FlagEncrypted marks a payload that is still encrypted under an earlier agent run's key. The
	// owner decrypts it, so the flag is set only between the agent and the owner.
	FlagEncrypted
	// FlagContinuous marks a video frame that can be decoded after the previous one of a replay although
	// the sequence has jumped between them. It is set only in replays.
	FlagContinuous
	// FlagDamaged marks a picture that is incomplete, or may refer to a missing picture, because data was lost
	// between the encoder and the agent. It is stored, but never shown or exported, and is never a keyframe.
	FlagDamaged
	// FlagH265 marks a video frame in CodecH265. One without it is in CodecH264.
	FlagH265
)

const (
	// MaxPayloadSize is the largest frame payload in bytes.
	MaxPayloadSize = 4 << 20
	// MaxEncryptedPayloadSize is the size of such a payload with FlagEncrypted, which adds a wrapped key, an index and a tag.
	MaxEncryptedPayloadSize = MaxPayloadSize + 104
	// FrameHeaderSize is the number of bytes that an encoded frame has before its payload.
	FrameHeaderSize = 42
	// SettledUncertainty is the TimeUncertainty up to which a capture time is final when the agent spools its frame.
	SettledUncertainty = 750 * time.Millisecond
)

// Frame is the unit of capture, acknowledgement, storage and delivery.
type Frame struct {
	Camera   CameraID
	Track    Track
	Flags    Flags
	Sequence Sequence
	Run      RunID
	// CaptureTime is the decoding timestamp in cluster time.
	CaptureTime Timestamp
	// TimeUncertainty bounds the error of CaptureTime. It is encoded in milliseconds, rounded up.
	TimeUncertainty time.Duration
	// PresentationOffset is the presentation timestamp minus the decoding timestamp, which is not
	// zero in streams with B-frames. It is encoded in microseconds.
	PresentationOffset time.Duration
	Payload            []byte
	// buffer is nil except in a node's data plane.
	buffer *Buffer
}

// Delivery is a complete frame as the owner received it.
type Delivery struct {
	Frame
	// The live frames of a series arrive in rising sequence order, and the first video frame after a jump
	// is a keyframe. All other frames are backfill: they are stored and never sent to live viewers.
	Live bool
	// EarliestCapture less SourceDelay is a lower bound, on this process's clock, on when a live frame was captured.
	SourceDelay     SourceDelay
	EarliestCapture Instant
	// RetainedBytes, unless zero, is the memory that the frame's release frees. The last of the frames that share an
	// allocation has all of it.
	RetainedBytes uint32
}

// IsKeyframe reports whether decoding can start at f.
func (f *Frame) IsKeyframe() bool { return f.Flags&FlagKeyframe != 0 }

// IsDamaged reports whether f has FlagDamaged.
func (f *Frame) IsDamaged() bool { return f.Flags&FlagDamaged != 0 }

// EncodedSize returns the number of bytes that Append adds.
func (f *Frame) EncodedSize() int { return FrameHeaderSize + len(f.Payload) }

// AppendHeader appends the encoding of f without its payload. Integers are big-endian. Each format
// that embeds frames carries the version.
//
//	0        4       5       6          14    22             30            34       38             42
//	| camera | track | flags | sequence | run | capture time | uncertainty | offset | payload size |
func (f *Frame) AppendHeader(buffer []byte) []byte {
	uncertaintyMs := (min(f.TimeUncertainty, math.MaxUint32*time.Millisecond) + time.Millisecond - 1).Milliseconds()
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(f.Camera))
	buffer = append(buffer, byte(f.Track), byte(f.Flags))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(f.Sequence))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(f.Run))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(f.CaptureTime))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(uncertaintyMs))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(f.PresentationOffset.Microseconds()))
	return binary.BigEndian.AppendUint32(buffer, uint32(len(f.Payload)))
}

// Append appends the encoding of f: its header, then its payload.
func (f *Frame) Append(buffer []byte) []byte { return append(f.AppendHeader(buffer), f.Payload...) }

// ParseFrame decodes the frame at the start of data and returns the bytes after it. The frame's
// payload aliases data.
func ParseFrame(data []byte) (frame Frame, rest []byte, err error) {
	return parseFrame(data, MaxPayloadSize)
}

// ParseEncryptedFrame is ParseFrame for a frame whose payload an agent has encrypted.
func ParseEncryptedFrame(data []byte) (frame Frame, rest []byte, err error) {
	return parseFrame(data, MaxEncryptedPayloadSize)
}

func parseFrame(data []byte, maxPayloadSize uint32) (frame Frame, rest []byte, err error) {
	if len(data) < FrameHeaderSize {
		return Frame{}, nil, fmt.Errorf("parse frame: %d bytes is shorter than the %d-byte header", len(data), FrameHeaderSize)
	}
	payloadSize := binary.BigEndian.Uint32(data[38:])
	if payloadSize > maxPayloadSize {
		return Frame{}, nil, fmt.Errorf("parse frame: payload size %d exceeds the limit of %d", payloadSize, maxPayloadSize)
	}
	end := FrameHeaderSize + int(payloadSize)
	if end > len(data) {
		return Frame{}, nil, fmt.Errorf("parse frame: payload size %d exceeds the remaining %d bytes", payloadSize, len(data)-FrameHeaderSize)
	}
	return Frame{
		Camera:             CameraID(binary.BigEndian.Uint32(data)),
		Track:              Track(data[4]),
		Flags:              Flags(data[5]),
		Sequence:           Sequence(binary.BigEndian.Uint64(data[6:])),
		Run:                RunID(binary.BigEndian.Uint64(data[14:])),
		CaptureTime:        Timestamp(binary.BigEndian.Uint64(data[22:])),
		TimeUncertainty:    time.Duration(binary.BigEndian.Uint32(data[30:])) * time.Millisecond,
		PresentationOffset: time.Duration(int32(binary.BigEndian.Uint32(data[34:]))) * time.Microsecond,
		Payload:            data[FrameHeaderSize:end:end],
	}, data[end:], nil
}
