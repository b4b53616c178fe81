package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
)

// skippedIDsPerSecond is how fast the step of AdvanceForRestore grows.
const skippedIDsPerSecond = 10

// NewSeedOp returns the write that starts the registry of a new cluster, so that every backup has
// the row that AdvanceForRestore rewrites. The first start of the first node is a resume that needs no skip.
func NewSeedOp() control.Op {
	return allocatorSchema.PutOp("", allocator{ResumeCount: 1, SkippedAt: media.NewTimestamp(time.Now())})
}

// AdvanceForRestore rewrites an entry of a backup that is elapsed old, so that the IDs of cameras
// added since, whose footage may still be stored, are not issued again. The step grows with elapsed
// because one backup may be restored more than once.
func AdvanceForRestore(entry control.Entry, elapsed time.Duration) (control.Entry, error) {
	if entry.Key != allocatorSchema.Key("") {
		return entry, nil
	}
	codec := control.Codec[allocator]{Version: allocatorSchema.Version}
	value, err := codec.Decode(entry.Value)
	if err != nil {
		return entry, err
	}
	value.skipIDsUntil(media.NewTimestamp(time.Now())) // The cluster may have skipped since the backup.
	lastID := int64(value.LastID) + MaxCameraCount + int64(max(elapsed, 0)/time.Second)*skippedIDsPerSecond
	if lastID > math.MaxUint32-MaxCameraCount {
		return entry, fmt.Errorf("advance camera IDs: a backup that is %v old would exhaust them", elapsed)
	}
	value.LastID = media.CameraID(lastID)
	entry.Value = codec.Encode(value)
	return entry, nil
}

// MergeAllocators passes the IDs that either history has issued.
var MergeAllocators = allocatorSchema.NewMergeFunc(func(m *control.Merge[allocator]) {
	if m.Current = cmp.Or(m.Current, m.Other); m.Other != nil {
		m.Current.LastID = max(m.Current.LastID, m.Other.LastID)
	}
})

// MergeCameras adds a missing camera, even a deleted one, since the other history may have its footage. The footage so far gets the
// retention of all groups of both rows, and a caller's link that either has ended stays ended.
var MergeCameras = cameraSchema.NewMergeFunc(func(m *control.Merge[Camera]) {
	current, other := m.Current, m.Other
	switch {
	case other == nil && current != nil && m.IsChanged:
		m.ListUnapplied("Camera %q was deleted.", current.Name)
	case other == nil || current == nil && m.IsQuarantined:
	case current == nil:
		if m.Current = other; m.IsPolicy {
			m.ListUnapplied("Camera %q got a stream key, which the archive lacks. Unless a disk brings it back, rotate it.", other.Name)
		}
	case current.isPlaceholder() && !m.IsQuarantined:
		group := other.Group
		other.Group, m.Current = current.Group, other
		other.moveToGroup(group, parseRecoveryEnd(current.Group)) // Its holds may be lost, so the recovered footage keeps that group's period.
	default:
		if link, otherLink := current.GetCallerLink(), other.GetCallerLink(); link != nil && otherLink != nil {
			link.EndedAt, link.PhoneDigest = cmp.Or(link.EndedAt, otherLink.EndedAt), cmp.Or(link.PhoneDigest, otherLink.PhoneDigest)
		}
		if m.IsQuarantined {
			return
		}
		if other.Name != current.Name && (other.RenamedAt >= current.RenamedAt || other.CreatedAt != current.CreatedAt) {
			m.ListUnapplied("Camera %q had the name %q.", current.Name, other.Name)
		}
		if m.IsEarlier && other.ExternalID == "" && current.ExternalID != "" {
			m.ListUnapplied("Camera %q no longer had the external ID %q.", current.Name, current.ExternalID)
		} else if m.IsEarlier && other.ExternalID != current.ExternalID {
			m.ListUnapplied("Camera %q had the external ID %q.", current.Name, other.ExternalID)
		}
		if m.IsEarlier && other.Source != nil && current.Source != nil && other.Source.URL != current.Source.URL {
			m.ListUnapplied("Camera %q had another source URL.", current.Name)
		}
		leftTimes := maps.Collect(maps.All(other.FormerGroups))
		if other.Group != current.Group && current.FormerGroups[other.Group] <= other.findLastMoveTime() {
			m.ListUnapplied("Camera %q was in the group %q.", current.Name, other.Group)
			leftTimes[other.Group] = max(media.NewTimestamp(time.Now()), other.findLastMoveTime()+1)
		}
		for group, leftAt := range current.FormerGroups {
			leftTimes[group] = max(leftAt, leftTimes[group])
		}
		current.FormerGroups = leftTimes
	}
})

// findLastMoveTime returns zero if c was never moved.
func (c Camera) findLastMoveTime() media.Timestamp {
	return slices.Max(slices.AppendSeq([]media.Timestamp{0}, maps.Values(c.FormerGroups)))
}
