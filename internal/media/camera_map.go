package media

// maxIndexedCamera bounds the array of a CameraMap at 512 KiB.
const maxIndexedCamera = 1<<16 - 1

// CameraMap maps cameras to pointers. IDs are issued in sequence, so most index an array: one cache miss, where a
// built-in map has four. The zero value is empty.
type CameraMap[T any] struct {
	indexed []*T
	others  map[CameraID]*T
}

// Get returns nil if camera has no value.
func (m *CameraMap[T]) Get(camera CameraID) *T {
	if camera < CameraID(len(m.indexed)) {
		return m.indexed[camera]
	}
	return m.others[camera]
}

// CountValues returns the number of cameras that have a value.
func (m *CameraMap[T]) CountValues() int {
	count := len(m.others)
	for _, value := range m.indexed {
		if value != nil {
			count++
		}
	}
	return count
}

// Set replaces the value of camera. A nil value removes it.
func (m *CameraMap[T]) Set(camera CameraID, value *T) {
	switch {
	case camera <= maxIndexedCamera:
		m.indexed = append(m.indexed, make([]*T, max(int(camera)+1-len(m.indexed), 0))...)
		m.indexed[camera] = value
	case value == nil:
		delete(m.others, camera)
	case m.others == nil:
		m.others = map[CameraID]*T{camera: value}
	default:
		m.others[camera] = value
	}
}
