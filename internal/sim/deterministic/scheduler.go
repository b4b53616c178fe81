package deterministic

import (
	"container/heap"
	"time"

	"example.com/fieldcam/internal/media"
)

type event struct {
	at media.Instant
	// index orders the events of one instant by their scheduling.
	index uint64
	run   func()
}

type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h eventHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || (h[i].at == h[j].at && h[i].index < h[j].index)
}
func (h *eventHeap) Push(value any) { *h = append(*h, value.(*event)) }
func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// scheduler is the simulated clock and its queue of events.
type scheduler struct {
	now        media.Instant
	events     eventHeap
	eventCount uint64
}

func (s *scheduler) scheduleAt(at media.Instant, run func()) {
	s.eventCount++
	heap.Push(&s.events, &event{max(at, s.now), s.eventCount, run})
}

func (s *scheduler) scheduleAfter(delay time.Duration, run func()) {
	s.scheduleAt(s.now.Add(delay), run)
}

// scheduleEvery calls run at each interval until it returns false.
func (s *scheduler) scheduleEvery(interval time.Duration, run func() bool) {
	var repeat func()
	repeat = func() {
		if run() {
			s.scheduleAfter(interval, repeat)
		}
	}
	s.scheduleAfter(interval, repeat)
}

// runNextEvent runs the next event that is due by end. If there is none, it moves the clock to end
// and returns false.
func (s *scheduler) runNextEvent(end media.Instant) bool {
	if len(s.events) == 0 || s.events[0].at > end {
		s.now = end
		return false
	}
	next := heap.Pop(&s.events).(*event)
	s.now = next.at
	next.run()
	return true
}
