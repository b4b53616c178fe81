package upload

import (
	"cmp"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	maxHeldRanges = 8
	// MaxRequestedRanges limits Directive.Requests.
	MaxRequestedRanges = MaxOpenRequests + maxHeldRanges
)

// Directive is what a camera's owner tells its agent.
type Directive struct {
	Policy
	// Requests has the highest priority first.
	Requests []RequestedRange
}

// RequestedRange is a period of capture times that uploads before the rest of the backlog.
type RequestedRange struct {
	// ID is 0 for a legal hold, whose End may be in the future.
	ID RequestID
	media.TimeRange
}

// GetDirective returns the Directive of camera. Its cost does not depend on the size of the fleet.
func (s *Service) GetDirective(camera media.CameraID) Directive {
	directive := Directive{Policy: s.GetPolicy(camera)}
	for _, request := range sortByPriority(s.listStoredRequests(camera)) {
		directive.Requests = append(directive.Requests, RequestedRange{request.ID, request.TimeRange})
	}
	s.mutex.Lock()
	held := slices.Clone(s.heldTimes[camera])
	s.mutex.Unlock()
	for _, times := range selectHeldRanges(held) {
		directive.Requests = append(directive.Requests, RequestedRange{TimeRange: times})
	}
	return directive
}

// sortByPriority returns the open ones of requests. Someone waits in front of the newest replay, so replays come first, newest first.
// The others keep their order, so that none starves.
func sortByPriority(requests []Request) (open []Request) {
	for _, request := range requests {
		if request.IsOpen() && request.Origin == OriginReplay {
			open = slices.Insert(open, 0, request)
		} else if request.IsOpen() {
			open = append(open, request)
		}
	}
	return open
}

// selectHeldRanges reorders held, and returns the latest periods of its union. A backlog is recent, so earlier periods have been uploaded.
func selectHeldRanges(held []media.TimeRange) (union []media.TimeRange) {
	slices.SortFunc(held, func(a, b media.TimeRange) int { return cmp.Compare(a.Start, b.Start) })
	for _, times := range held {
		if last := len(union) - 1; last >= 0 && times.Start <= union[last].End {
			union[last].End = max(union[last].End, times.End)
		} else {
			union = append(union, times)
		}
	}
	return union[max(0, len(union)-maxHeldRanges):]
}

type hold struct {
	cameras []media.CameraID
	times   media.TimeRange
}

// ApplyHold replaces the legal hold called id. A released hold has no cameras.
func (s *Service) ApplyHold(id string, cameras []media.CameraID, times media.TimeRange) {
	s.mutex.Lock()
	previous := s.holds[id]
	if s.holds[id] = (hold{cameras, times}); len(cameras) == 0 {
		delete(s.holds, id)
	}
	s.mutex.Unlock()
	// The data plane waits for the mutex, so a hold of the whole fleet takes it once for each camera.
	for _, camera := range cameras {
		s.mutex.Lock()
		s.heldTimes[camera] = append(s.heldTimes[camera], times)
		s.mutex.Unlock()
	}
	for _, camera := range previous.cameras {
		s.mutex.Lock()
		index := slices.Index(s.heldTimes[camera], previous.times)
		if s.heldTimes[camera] = slices.Delete(s.heldTimes[camera], index, index+1); len(s.heldTimes[camera]) == 0 {
			delete(s.heldTimes, camera)
		}
		s.mutex.Unlock()
	}
	s.MarkChanged(previous.cameras...)
	s.MarkChanged(cameras...)
}

// ApplyRetention records the retention period of group, which is 0 if its footage is kept for ever.
func (s *Service) ApplyRetention(group string, period time.Duration) {
	s.mutex.Lock()
	if s.retentionByGroup[group] = period; period == 0 {
		delete(s.retentionByGroup, group)
	}
	s.mutex.Unlock()
	s.markAllChanged()
}
