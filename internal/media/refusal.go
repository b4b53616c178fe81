package media

import "fmt"

// FrameRefusal is the reason for which an owner will never store a frame, however often it is sent.
type FrameRefusal uint8

// Reasons for refusing a frame. Zero means that the frame is not refused.
const (
	RefusedMalformed FrameRefusal = iota + 1
	RefusedUndecryptable
	RefusedInvalidTime
	RefusedInvalidTrack
	// MaxFrameRefusal is the highest reason that the transport can carry.
	MaxFrameRefusal FrameRefusal = 14
)

func (r FrameRefusal) String() string {
	switch r {
	case RefusedMalformed:
		return "the frame is malformed"
	case RefusedUndecryptable:
		return "the cluster cannot decrypt the frame"
	case RefusedInvalidTime:
		return "the frame's capture time is invalid"
	case RefusedInvalidTrack:
		return "the frame's track is unknown or not in the series of its sequence"
	default:
		return fmt.Sprintf("frame refusal code %d", uint8(r))
	}
}
