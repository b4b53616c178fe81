package footage

import (
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

// Camera is what the control state says about a camera.
type Camera struct {
	Group string
	// FormerGroups has the cluster time at which the camera last left each group.
	FormerGroups map[string]media.Timestamp
	// CreatedAt is zero if it is not known.
	CreatedAt media.Timestamp
	// HasUnusedKey is set while no device has connected with the current stream key.
	HasUnusedKey bool
	// SharedKeyEnd is the time before which several devices may have captured, so that one's pause proves nothing.
	SharedKeyEnd media.Timestamp
	// Record is the camera's ownership record, or nil.
	Record *record.Record
}

// Backlog is what a camera last said about the frames that it has not uploaded.
type Backlog struct {
	ReportedAt media.Timestamp
	// Pending covers the capture times of those frames.
	Pending []media.TimeRange
	Bytes   int64
	// IdleSince is the time after which the camera has captured no main video, or zero if that is not known.
	IdleSince media.Timestamp
	// HasSourceEnded says that the camera's gateway had no source at ReportedAt, so no later footage is expected.
	HasSourceEnded bool
	// LastContact can be later than ReportedAt, since a camera that uploads on demand reports rarely.
	LastContact media.Timestamp
}
