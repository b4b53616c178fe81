package footage

import (
	"maps"
	"slices"

	"example.com/fieldcam/internal/media"
)

// Gap is an interval in which one track has no saved frames. A gap of main video also stands for the
// positions, which share its series.
type Gap struct {
	Interval
	Track media.Track
}

// State says whether a time range is recorded, or why it is not.
type State string

const (
	// StateSaved marks video that can be replayed.
	StateSaved State = "saved"
	// StateLowRate marks a range that has low-rate video and no main video, if both series were requested.
	StateLowRate State = "low_rate"
	// StateLost marks footage that was captured and is gone.
	StateLost State = "lost"
	// StateNeverConnected marks the time since the registration of a camera that has never connected.
	StateNeverConnected State = "never_connected"
	// StateUnknown marks a range without footage for which nothing proves a reason.
	StateUnknown State = "unknown"
	// StateNotUploaded marks a range whose frames, if there are any, are still on the camera.
	StateNotUploaded State = "not_uploaded"
	// StateNeverCaptured marks a range in which the camera produced no video.
	StateNeverCaptured State = "never_captured"
	// StateExpired marks a range that is past its retention period.
	StateExpired State = "expired"
	// StateUnavailable marks a range whose content is unknown, because nodes that may hold it are
	// unreachable or have a failed disk.
	StateUnavailable State = "unavailable"
)

// MayBeDeleted says of every State whether its footage can have been recorded and be gone.
var MayBeDeleted = map[State]bool{
	StateExpired: true, StateLost: true, StateUnavailable: true,
	StateSaved: false, StateLowRate: false, StateNotUploaded: false, StateNeverCaptured: false, StateNeverConnected: false, StateUnknown: false,
}

// ListStates returns every State.
func ListStates() []State { return slices.Sorted(maps.Keys(MayBeDeleted)) }

// Interval is a time range of one camera with a single State.
type Interval struct {
	media.TimeRange
	State State `json:"state" cbor:"3,keyasint"`
}
