package store

import (
	"maps"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

// changeSet has the cameras whose part of a disk's contents may have changed since the last call of TakeChanges. It is
// guarded by disk.mutex.
type changeSet struct {
	cameras map[media.CameraID]struct{}
	// wasWorking is the state of the disk at that call.
	wasWorking bool
}

func (c *changeSet) addCamera(camera media.CameraID) {
	if c.cameras == nil {
		c.cameras = map[media.CameraID]struct{}{}
	}
	c.cameras[camera] = struct{}{}
}

// markExtentsChanged requires d.mutex.
func (d *disk) markExtentsChanged(extents []extent) {
	for i := range extents {
		d.changes.addCamera(extents[i].camera)
	}
	d.isRecordedBytesCurrent = false
}

// markAllChanged requires d.mutex.
func (d *disk) markAllChanged() {
	for camera := range d.cameras {
		d.changes.addCamera(camera)
	}
	d.isRecordedBytesCurrent = false
}

// Changes is the part of ListContents and ListHistories that concerns Cameras.
type Changes struct {
	Cameras []media.CameraID
	Contents
	Histories map[media.CameraID]CameraHistory
}

// TakeChanges returns every camera whose entries in ListContents or ListHistories may have changed since the previous call.
// Its cost does not depend on the other cameras. A Store supports one caller, whose calls must not overlap.
func (s *Store) TakeChanges(maxStall time.Duration) Changes {
	changed := map[media.CameraID]struct{}{}
	for _, d := range s.disks {
		d.mutex.Lock()
		if isWorking := d.countsAsWorking(maxStall); isWorking != d.changes.wasWorking {
			d.changes.wasWorking = isWorking
			d.markAllChanged()
		}
		maps.Copy(changed, d.changes.cameras)
		d.changes.cameras = nil
		d.mutex.Unlock()
	}
	changes := Changes{slices.Collect(maps.Keys(changed)), newContents(), map[media.CameraID]CameraHistory{}}
	for _, d := range s.disks {
		d.mutex.RLock()
		d.addToContents(&changes.Contents, slices.Values(changes.Cameras), d.changes.wasWorking)
		d.addToHistories(changes.Histories, slices.Values(changes.Cameras))
		d.mutex.RUnlock()
	}
	return changes
}
