package footage

import (
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// Evidence is all that is known about the footage of one camera at one moment. The state of each time follows from it alone.
type Evidence struct {
	// GatheredAt is that moment, or zero if it is long after all footage.
	GatheredAt media.Timestamp
	// Readable holds the frames that a node or the archive can read.
	Readable store.SpanSet
	// Missing holds frames that are known to have been stored and cannot be read now.
	Missing store.SpanSet
	// Unreadable holds the frames whose files a node has, and may read again.
	Unreadable store.SpanSet
	Estimates  store.Estimates
	// IsComplete is set when every acknowledged frame is readable or missing.
	IsComplete bool
	// IsExhaustive is set when every disk that may hold a frame has been searched, so missing frames are gone.
	IsExhaustive bool
	// AwaitsRebuild is set while a restore leaves it open which subclusters have footage of the camera.
	AwaitsRebuild bool
	// DeletedBefore is the end of the newest footage that any node has deleted.
	DeletedBefore media.Timestamp
	// Held are the times from which holds and former groups have prevented any deletion.
	Held         []media.TimeRange
	Registration Camera
	Backlog      Backlog
	Records      CaptureRecords
	// IsBacklogAfterDeletion is set if all deleted footage had already expired when the backlog was reported.
	IsBacklogAfterDeletion bool
}
