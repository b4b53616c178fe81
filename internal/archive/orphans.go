package archive

import (
	"maps"
	"sync"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// orphanSet has the objects that no manifest lists and that this node's last comparison could not adopt, as with a damaged
// table. It is safe for concurrent use.
type orphanSet struct {
	mutex    sync.Mutex
	byCamera map[media.CameraID][]*Object
}

func (s *orphanSet) listByCamera() map[media.CameraID][]*Object {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.byCamera)
}

func (s *orphanSet) replaceObjects(camera media.CameraID, orphans []*Object) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byCamera[camera] = orphans; len(orphans) == 0 {
		delete(s.byCamera, camera)
	}
}

// isUnlisted reports whether the log has neither an entry nor a tombstone of id, as far as the index can tell.
func (a *Archive) isUnlisted(v *view, id ObjectID) bool {
	_, exists := v.getObject(id)
	state := a.index.getState()
	return !exists && !v.hasTombstone(id, state.getTombstonePeriod()) && !v.isForeign(state, id.Camera)
}

// recordOrphans replaces the orphans of camera with those of inspected that are still unlisted. Their capture times are
// unknown, so each expires only with all footage from before its upload.
func (a *Archive) recordOrphans(camera media.CameraID, inspected map[ObjectID]bucket.Entry) error {
	var orphans []*Object
	err := a.index.view(func(v *view) {
		for id, entry := range inspected {
			if !a.isUnlisted(v, id) {
				continue
			}
			times := media.TimeRange{Start: allTimes.Start, End: id.End}
			if entry.ModifiedAt.After(id.End.Time()) {
				times.End = media.NewTimestamp(entry.ModifiedAt)
			}
			orphans = append(orphans, &Object{ID: id, PackSummary: store.PackSummary{Lost: store.SpanSet{{Time: times}}}})
		}
	})
	if err == nil {
		a.orphans.replaceObjects(camera, orphans)
	}
	return err
}
