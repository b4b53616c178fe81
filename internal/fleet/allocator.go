package fleet

import (
	"math"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
)

// maxSkippedID leaves IDs to issue after a clock that is far ahead.
const maxSkippedID = math.MaxUint32 / 2

// firstSkipTime precedes every cluster.
var firstSkipTime = media.NewTimestamp(time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC))

// allocator is the row that every change of the registry rewrites conditionally. That serializes
// the changes, so names checked against the cache are unique without an index in the store.
type allocator struct {
	LastID media.CameraID `json:"last_id"`
	// ResumeCount and SkippedAt are the arguments of the last skip. Earlier releases drop both.
	ResumeCount int             `json:"resume_count,omitempty"`
	SkippedAt   media.Timestamp `json:"skipped_at,omitzero"`
	// IsReserved says that a large import is about to commit. It is advisory: the row's revision alone guards each commit.
	IsReserved bool `json:"reserved,omitempty"`
}

var allocatorSchema = control.Schema[allocator]{Prefix: "fleet/allocator", Version: 1}

// skipIDsAfterResume skips one ID for each second since the last skip, if the voters have resumed from their disks since.
// Those disks may be a snapshot, and only the clock shows for how long the cluster issued IDs after it.
func (a *allocator) skipIDsAfterResume(resumeCount int, now media.Timestamp) {
	if resumeCount > a.ResumeCount {
		a.ResumeCount = resumeCount
		a.skipIDsUntil(now)
	}
}

func (a *allocator) skipIDsUntil(now media.Timestamp) {
	lastID := int64(now.Sub(firstSkipTime) / time.Second)
	if a.SkippedAt != 0 {
		lastID = int64(a.LastID) + int64(now.Sub(a.SkippedAt)/time.Second)
	}
	a.LastID = media.CameraID(max(int64(a.LastID), min(lastID, maxSkippedID)))
	a.SkippedAt = now
}
