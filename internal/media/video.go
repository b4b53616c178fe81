package media

import (
	"fmt"
	"slices"
)

// VideoCodec is the encoding of a video frame's payload. Its text form is its name in the API. It may differ between a
// camera's two video tracks, and may change at any keyframe. Video is never transcoded.
type VideoCodec uint8

// The video codecs.
const (
	CodecH264 VideoCodec = iota
	CodecH265
)

var videoCodecNames = [...]string{CodecH264: "h264", CodecH265: "h265"}

func (c VideoCodec) String() string { return videoCodecNames[c] }

// DisplayName returns the name of c for messages.
func (c VideoCodec) DisplayName() string {
	return [...]string{CodecH264: "H.264", CodecH265: "H.265 (HEVC)"}[c]
}

// MarshalText implements encoding.TextMarshaler.
func (c VideoCodec) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *VideoCodec) UnmarshalText(text []byte) error {
	index := slices.Index(videoCodecNames[:], string(text))
	if index < 0 {
		return fmt.Errorf("video codec %.20q is not one of %q", text, videoCodecNames)
	}
	*c = VideoCodec(index)
	return nil
}

// Flags returns the flags that mark a video frame as being in c.
func (c VideoCodec) Flags() Flags {
	if c == CodecH265 {
		return FlagH265
	}
	return 0
}

// VideoCodec returns the codec of a video frame. It returns CodecH264 for a frame of any other track.
func (f *Frame) VideoCodec() VideoCodec {
	if f.Flags&FlagH265 != 0 {
		return CodecH265
	}
	return CodecH264
}

// VideoCodecSet is the codecs that a client decodes. Every set contains CodecH264, so the zero value describes a client
// that names none.
type VideoCodecSet uint8

// AllVideoCodecs contains every codec.
const AllVideoCodecs VideoCodecSet = 1<<len(videoCodecNames) - 1

// ParseVideoCodecSet returns the set of the codecs in names. It ignores unknown names, which a later version may define.
func ParseVideoCodecSet(names []string) (set VideoCodecSet) {
	for codec, name := range videoCodecNames {
		if slices.Contains(names, name) {
			set |= 1 << codec
		}
	}
	return set
}

// Contains reports whether codec is in s.
func (s VideoCodecSet) Contains(codec VideoCodec) bool {
	return codec == CodecH264 || s&(1<<codec) != 0
}
