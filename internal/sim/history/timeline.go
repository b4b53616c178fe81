package history

import (
	"slices"

	"example.com/fieldcam/internal/media"
)

// The states of a timeline's range that the checker compares with the recording.
const (
	StateSaved       = "saved"
	StateUnavailable = "unavailable"
	StateLost        = "lost"
	StateNotUploaded = "not_uploaded"
	StateUnknown     = "unknown"
)

// Timeline is one node's answer to a request for a camera's timeline.
type Timeline struct {
	// Node is the index of the node that answered.
	Node                int
	Requested, Answered media.Instant
	Ranges              []TimelineRange
}

// TimelineRange is a range of capture times with one state.
type TimelineRange struct {
	media.TimeRange
	State string
}

// DeniesFootage reports whether r says that frames which were recorded cannot be read.
func (r TimelineRange) DeniesFootage() bool {
	return r.State == StateUnavailable || r.State == StateLost
}

// HasDeniedFootage reports whether any timeline of c has a range that denies footage.
func (c *Camera) HasDeniedFootage() bool {
	return slices.ContainsFunc(c.Timelines, func(timeline *Timeline) bool {
		return slices.ContainsFunc(timeline.Ranges, TimelineRange.DeniesFootage)
	})
}

// Holding is what one node's data directories hold of a camera after the drain, whether or not the node runs.
type Holding struct {
	Node      int
	Sequences media.SequenceSet
}
