package archive

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"example.com/fieldcam/internal/media"
)

// maxLoggedChanges is a quarter of an hour of objects at 20,000 cameras. A reader that is further behind gets all cameras.
const maxLoggedChanges = 1 << 16

// Cursor names one state of a node's index. The zero value precedes all.
type Cursor struct {
	// Log is drawn at random whenever the index is opened.
	Log, Count uint64
}

// changeLog has the cameras of the latest manifests. It is safe for concurrent use.
type changeLog struct {
	mutex   sync.Mutex
	end     Cursor
	cameras []media.CameraID
}

func (l *changeLog) reset() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.end, l.cameras = Cursor{Log: rand.Uint64() | 1}, nil
}

func (l *changeLog) addCameras(cameras []media.CameraID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.cameras = append(l.cameras, cameras...); len(l.cameras) > 2*maxLoggedChanges {
		l.cameras = slices.Clone(l.cameras[len(l.cameras)-maxLoggedChanges:])
	}
	l.end.Count += uint64(len(cameras))
}

func (l *changeLog) readSince(cursor Cursor) (cameras []media.CameraID, end Cursor, isLogged bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if count := l.end.Count - cursor.Count; cursor.Log == l.end.Log && count <= uint64(len(l.cameras)) {
		return slices.Clone(l.cameras[len(l.cameras)-int(count):]), l.end, true
	}
	return nil, l.end, false
}

// Changes lists cameras whose objects have changed.
type Changes struct {
	Cursor Cursor
	// Indexed are those whose objects this node indexes, and Foreign the others.
	Indexed, Foreign []media.CameraID
	// IsWhole is set if they are all cameras of the archive.
	IsWhole bool
}

// ListChanges returns the cameras that manifests have named since cursor. It sends no request.
func (a *Archive) ListChanges(cursor Cursor) (Changes, error) {
	cameras, end, isLogged := a.index.changes.readSince(cursor)
	changes := Changes{Cursor: end, IsWhole: !isLogged}
	return changes, a.index.viewComplete(func(v *view) {
		if changes.IsWhole {
			cameras = slices.Collect(maps.Keys(v.listCameras()))
			for key := range v.scan(encodeKey(prefixHome), encodeKey(prefixHome+1), false) {
				cameras = append(cameras, media.CameraID(getField(key, 0)))
			}
		}
		slices.Sort(cameras)
		state := a.index.getState()
		for _, camera := range slices.Compact(cameras) {
			if v.isForeign(state, camera) {
				changes.Foreign = append(changes.Foreign, camera)
			} else {
				changes.Indexed = append(changes.Indexed, camera)
			}
		}
	})
}
