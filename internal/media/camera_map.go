package media

import "math/bits"

const minCameraSlotCount = 16

// CameraMap maps cameras to pointers. It is a hash table with linear probing that is at most half full, so a lookup takes
// one cache miss, where a built-in map has four. Its memory follows the number of values, whatever their IDs. The zero value is empty.
type CameraMap[T any] struct {
	// slots has a length that is zero or a power of two. A slot with a nil value is free.
	slots []cameraSlot[T]
	count int
}

type cameraSlot[T any] struct {
	camera CameraID
	value  *T
}

// getHome returns the first slot that camera may have. Fibonacci hashing spreads consecutive IDs, and those of one shard, evenly.
func (m *CameraMap[T]) getHome(camera CameraID) int {
	return int(uint64(camera) * 0x9e3779b97f4a7c15 >> (bits.LeadingZeros64(uint64(len(m.slots))) + 1))
}

// findSlot returns the slot of camera, or the free one where it belongs.
func (m *CameraMap[T]) findSlot(camera CameraID) int {
	index := m.getHome(camera)
	for m.slots[index].value != nil && m.slots[index].camera != camera {
		index = (index + 1) & (len(m.slots) - 1)
	}
	return index
}

// Get returns nil if camera has no value.
func (m *CameraMap[T]) Get(camera CameraID) *T {
	if m.count == 0 {
		return nil
	}
	return m.slots[m.findSlot(camera)].value
}

// CountValues returns the number of cameras that have a value.
func (m *CameraMap[T]) CountValues() int { return m.count }

// Set replaces the value of camera. A nil value removes it.
func (m *CameraMap[T]) Set(camera CameraID, value *T) {
	exists := m.Get(camera) != nil
	switch {
	case value == nil && exists:
		m.freeSlot(m.findSlot(camera))
		if m.count--; len(m.slots) > max(minCameraSlotCount, 8*m.count) {
			m.resize(len(m.slots) / 2)
		}
	case value != nil:
		if !exists {
			if m.count++; 2*m.count > len(m.slots) {
				m.resize(max(minCameraSlotCount, 2*len(m.slots)))
			}
		}
		m.slots[m.findSlot(camera)] = cameraSlot[T]{camera, value}
	}
}

// freeSlot moves back the later values of the run whose probes would otherwise end at the free slot.
func (m *CameraMap[T]) freeSlot(free int) {
	mask := len(m.slots) - 1
	for index := (free + 1) & mask; m.slots[index].value != nil; index = (index + 1) & mask {
		if (index-m.getHome(m.slots[index].camera))&mask >= (index-free)&mask {
			m.slots[free], free = m.slots[index], index
		}
	}
	m.slots[free] = cameraSlot[T]{}
}

func (m *CameraMap[T]) resize(slotCount int) {
	previous := m.slots
	m.slots = make([]cameraSlot[T], slotCount)
	for _, slot := range previous {
		if slot.value != nil {
			m.slots[m.findSlot(slot.camera)] = slot
		}
	}
}
