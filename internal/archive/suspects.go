package archive

import (
	"maps"
	"slices"
	"sync"
)

const (
	// maxSuspects bounds a suspectSet. The next read or comparison finds any other object again.
	maxSuspects = 1024
	// minUnreadableFailures is the number of consecutive failed inspections that makes an object unreadable.
	minUnreadableFailures = 2
)

// suspectSet has the objects that await InspectSuspects. It is safe for concurrent use.
type suspectSet struct {
	mutex sync.Mutex
	// failureCounts counts the inspections in which the server failed for that object while it answered the probe.
	failureCounts map[ObjectID]int
}

// addObject adds failureCount to that of id, and returns the sum.
func (s *suspectSet) addObject(id ObjectID, failureCount int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isKnown := s.failureCounts[id]; isKnown || len(s.failureCounts) < maxSuspects {
		s.failureCounts[id] += failureCount
	}
	return s.failureCounts[id]
}

func (s *suspectSet) removeObject(id ObjectID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.failureCounts, id)
}

func (s *suspectSet) listObjects() []ObjectID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.failureCounts))
}

func (s *suspectSet) countUnreadable() (count int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, failureCount := range s.failureCounts {
		if failureCount >= minUnreadableFailures {
			count++
		}
	}
	return count
}
