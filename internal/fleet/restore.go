package fleet

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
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

// MergeAllocators returns the value of the allocator's row that is past the IDs of both entries.
func MergeAllocators(first, second control.Entry, _ bool) ([]byte, error) {
	firstRow, firstErr := allocatorSchema.DecodeEntry(first)
	secondRow, err := allocatorSchema.DecodeEntry(second)
	merged := firstRow.Value
	merged.LastID = max(merged.LastID, secondRow.Value.LastID)
	return allocatorSchema.PutOp("", merged).Value, errors.Join(firstErr, err)
}

// MergeCameras returns the value of a camera's row that changed after a restored state was saved. In a
// conflict the current name and the later move win, and the retention of every group of either row applies.
func MergeCameras(current, surviving control.Entry, isConflict bool) ([]byte, error) {
	if !isConflict || !surviving.Exists() {
		return control.KeepLaterChange(current, surviving, isConflict)
	}
	present, presentErr := cameraSchema.DecodeEntry(current)
	earlier, err := cameraSchema.DecodeEntry(surviving)
	if present.Value.isPlaceholder() {
		return present.Value.replacePlaceholder(earlier.Value).newPutOp().Value, err
	}
	if present.Value.sharesOnlyIDWith(earlier.Value) {
		return MergeAbandonedCamera(current, surviving)
	}
	first, last := earlier.Value, present.Value
	if first.findLastMoveTime() > last.findLastMoveTime() {
		first, last = last, first
	}
	merged := present.Value
	merged.Group, merged.FormerGroups = first.Group, map[string]media.Timestamp{}
	maps.Copy(merged.FormerGroups, first.FormerGroups)
	for group, leftAt := range last.FormerGroups {
		merged.FormerGroups[group] = max(leftAt, merged.FormerGroups[group])
	}
	merged.moveToGroup(last.Group, max(last.findLastMoveTime(), parseRecoveryEnd(first.Group)))
	return merged.newPutOp().Value, errors.Join(presentErr, err)
}

// AdoptLostEdits is the control.RollbackMergeFunc of cameras. Renames and moves have times, which order them across a rollback.
func AdoptLostEdits(later, lost control.Entry, _ control.Revision) ([]byte, error) {
	laterRow, laterErr := cameraSchema.DecodeEntry(later)
	lostRow, err := cameraSchema.DecodeEntry(lost)
	if err := errors.Join(laterErr, err); err != nil {
		return nil, err
	}
	if camera := laterRow.Value; lostRow.Value.RenamedAt > camera.RenamedAt && !camera.sharesOnlyIDWith(lostRow.Value) {
		camera.Name, camera.RenamedAt = lostRow.Value.Name, lostRow.Value.RenamedAt
		later.Value = camera.newPutOp().Value
	}
	return MergeCameras(later, lost, true)
}

// MergeAbandonedCamera keeps the current name and group. The groups of the abandoned row only extend the retention of the
// footage so far.
func MergeAbandonedCamera(current, abandoned control.Entry) ([]byte, error) {
	if !current.Exists() {
		return abandoned.Value, nil
	}
	present, presentErr := cameraSchema.DecodeEntry(current)
	other, err := cameraSchema.DecodeEntry(abandoned)
	const separator = " or "
	if name := present.Value.Name; present.Value.sharesOnlyIDWith(other.Value) && !slices.Contains(strings.Split(name, separator), other.Value.Name) {
		const partLength = (maxNameLength - len(separator)) / 2 // The footage may be that of either camera.
		present.Value.Name = normalizeText(fmt.Sprintf("%.*s%s%.*s", partLength, name, separator, partLength, other.Value.Name))
	}
	leftTimes := map[string]media.Timestamp{}
	maps.Copy(leftTimes, other.Value.FormerGroups)
	if _, isKnown := present.Value.FormerGroups[other.Value.Group]; !isKnown || other.Value.findLastMoveTime() > present.Value.findLastMoveTime() {
		leftTimes[other.Value.Group] = media.NewTimestamp(time.Now())
	}
	for group, leftAt := range present.Value.FormerGroups {
		leftTimes[group] = max(leftAt, leftTimes[group])
	}
	delete(leftTimes, present.Value.Group)
	present.Value.FormerGroups = leftTimes
	return present.Value.newPutOp().Value, errors.Join(presentErr, err)
}

// sharesOnlyIDWith reports whether rolled-back voters have issued the ID of c to another camera.
func (c Camera) sharesOnlyIDWith(other Camera) bool {
	return c.CreatedAt != other.CreatedAt && c.CreatedAt != 0 && other.CreatedAt != 0
}

// findLastMoveTime returns zero if c was never moved. The replacement of a placeholder sorts before every move by a user.
func (c Camera) findLastMoveTime() (last media.Timestamp) {
	for group, leftAt := range c.FormerGroups {
		if leftAt == parseRecoveryEnd(group) {
			leftAt = min(leftAt, 1)
		}
		last = max(last, leftAt)
	}
	return last
}
