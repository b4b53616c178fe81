package client

import (
	"time"

	"example.com/fieldcam/internal/media"
)

type (
	// CameraID names a camera. The cluster assigns it and never reuses it.
	CameraID = media.CameraID
	// Epoch numbers the successive ownerships of one camera.
	Epoch = media.Epoch
	// Sequence names one frame of one camera.
	Sequence = media.Sequence
	// SequenceRange is the half-open range [Start, End) of sequences.
	SequenceRange = media.SequenceRange
	// Frame is one video access unit, audio packet or position, with its Camera, Track, Flags, Sequence,
	// CaptureTime and Payload.
	Frame = media.Frame
	// Track says what a frame's payload is.
	Track = media.Track
	// VideoCodec is the encoding of a video frame, which its method VideoCodec returns.
	VideoCodec = media.VideoCodec
	// Flags are a frame's boolean properties.
	Flags = media.Flags
	// Timestamp is a UTC time in microseconds since the Unix epoch.
	Timestamp = media.Timestamp
	// TimeRange is the half-open range [Start, End) of timestamps.
	TimeRange = media.TimeRange
	// Position is one GPS fix in WGS 84.
	Position = media.Position
	// AudioPacket is one packet of AAC, Opus or G.711 with its format.
	AudioPacket = media.AudioPacket
)

// Values of Frame.Track.
const (
	// TrackVideo is an access unit of Frame.VideoCodec as NAL units with 4-byte big-endian lengths.
	TrackVideo = media.TrackVideo
	// TrackPosition is a position, which ParsePosition decodes.
	TrackPosition = media.TrackPosition
	// TrackLowVideo is the camera's low-rate stream, in the format of TrackVideo.
	TrackLowVideo = media.TrackLowVideo
	// TrackAudio is an audio packet, which ParseAudioPacket decodes.
	TrackAudio = media.TrackAudio
)

// Bits of Frame.Flags.
const (
	// FlagKeyframe marks a frame at which decoding can start.
	FlagKeyframe = media.FlagKeyframe
	// FlagEstimatedTime marks a capture time that was not measured against cluster time.
	FlagEstimatedTime = media.FlagEstimatedTime
	// FlagProvisional marks a frame from a device that no operator had approved when it arrived.
	FlagProvisional = media.FlagProvisional
	// FlagContinuous marks a replayed video frame that can be decoded after the previous one although the
	// sequence has jumped between them.
	FlagContinuous = media.FlagContinuous
	// FlagDamaged marks a replayed picture with a missing reference. It must not be shown.
	FlagDamaged = media.FlagDamaged
)

// Values of VideoCodec.
const (
	CodecH264 = media.CodecH264
	CodecH265 = media.CodecH265
)

// Values of AudioPacket.Codec.
const (
	CodecAAC   = media.CodecAAC
	CodecOpus  = media.CodecOpus
	CodecMuLaw = media.CodecMuLaw
	CodecALaw  = media.CodecALaw
)

// NewTimestamp converts t.
func NewTimestamp(t time.Time) Timestamp { return media.NewTimestamp(t) }

// NewTimeRange returns the range [start, end).
func NewTimeRange(start, end time.Time) TimeRange {
	return TimeRange{Start: NewTimestamp(start), End: NewTimestamp(end)}
}

// ParsePosition decodes the payload of a TrackPosition frame.
func ParsePosition(payload []byte) (Position, error) { return media.ParsePosition(payload) }

// ParseAudioPacket decodes the payload of a TrackAudio frame. The result aliases payload.
func ParseAudioPacket(payload []byte) (AudioPacket, error) { return media.ParseAudioPacket(payload) }
