package webhook

import (
	"cmp"
	"container/heap"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
)

const (
	// maxInFlight limits the concurrent requests of one node on one lane.
	maxInFlight = 8
	// The pause after a failure doubles from minBackoff to maxBackoff.
	minBackoff = 2 * time.Second
	maxBackoff = 30 * time.Second
	// earlyAttemptCount is the number of attempts until the pause of an event reaches maxBackoff.
	earlyAttemptCount = 5
)

// laneKind separates the events of cameras, of which a storm makes thousands, from those that must not wait behind them.
type laneKind uint8

const (
	laneUrgent laneKind = iota
	laneCameras
	laneCount
)

func (s subject) getLane() laneKind {
	if s.Kind == subjectCamera {
		return laneCameras
	}
	return laneUrgent
}

// computeBackoff shortens the pause by up to a quarter at random, so that the index nodes do not retry together.
func computeBackoff(failureCount int) time.Duration {
	backoff := min(minBackoff<<min(failureCount-1, 10), maxBackoff)
	return backoff - rand.N(backoff/4)
}

// subjectQueue has the events of one subject that one webhook has not accepted, oldest first.
type subjectQueue struct {
	events []*event
	// dueAt is when this node learned of the first event, or may repeat it.
	dueAt        time.Time
	failureCount int
	// wasRefused is set once the receiver has refused the first event.
	wasRefused bool
	// heapIndex is -1 while a request is in flight.
	heapIndex int
}

// queueHeap has the queues whose first event this node has not tried yet before the others, and then the earliest due first.
type queueHeap []*subjectQueue

func (h queueHeap) Len() int { return len(h) }

func (h queueHeap) Less(i, j int) bool {
	a, b := h[i], h[j]
	return cmp.Or(min(a.failureCount, 1)-min(b.failureCount, 1), a.dueAt.Compare(b.dueAt), cmp.Compare(a.events[0].Time, b.events[0].Time)) < 0
}

func (h queueHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *queueHeap) Push(element any) {
	queue := element.(*subjectQueue)
	queue.heapIndex, *h = len(*h), append(*h, queue)
}

func (h *queueHeap) Pop() any {
	last := (*h)[len(*h)-1]
	last.heapIndex, *h = -1, slices.Delete(*h, len(*h)-1, len(*h))
	return last
}

// retryGroup has the queues of a lane that share a backoff, so that the requests to a failing receiver do not grow with the backlog.
type retryGroup struct {
	waiting       queueHeap
	inFlightCount int
	failureCount  int
	retryAt       time.Time
}

// The groups of a lane, in their order of precedence.
const (
	// groupEarly has the urgent events until earlyAttemptCount attempts have failed. They wait for no other event.
	groupEarly = iota
	groupOrdinary
	// groupRefused has the events that the receiver has refused. Their failures say nothing about other events.
	groupRefused
	groupCount
)

// lane schedules one node's attempts for one kind of event of one webhook. It does no I/O.
//
// Each event backs off by itself. While the latest attempt of its group has failed, the group also backs off as a whole, and repeats
// one event at a time.
type lane struct {
	kind          laneKind
	queues        map[subject]*subjectQueue
	groups        [groupCount]retryGroup
	pendingCount  int
	inFlightCount int
	// peerDeliveredAt is when this node learned of the latest delivery by another.
	peerDeliveredAt time.Time
}

func newLane(kind laneKind) *lane { return &lane{kind: kind, queues: map[subject]*subjectQueue{}} }

func (l *lane) findGroup(queue *subjectQueue) *retryGroup {
	switch {
	case l.kind == laneUrgent && queue.failureCount < earlyAttemptCount:
		return &l.groups[groupEarly]
	case queue.wasRefused:
		return &l.groups[groupRefused]
	}
	return &l.groups[groupOrdinary]
}

// insertByTime keeps the events of one subject in order. Two nodes can have stored one alert at different times, so its
// acknowledgement comes last whatever its time.
func insertByTime(events []*event, added *event) []*event {
	position, _ := slices.BinarySearchFunc(events, added, func(a, b *event) int {
		switch {
		case a.Type == client.WebhookAlertRaised && b.Type == client.WebhookAlertAcknowledged:
			return -1
		case a.Type == client.WebhookAlertAcknowledged && b.Type == client.WebhookAlertRaised:
			return 1
		}
		return cmp.Or(cmp.Compare(a.Time, b.Time), slices.Compare(a.ID[:], b.ID[:]))
	})
	return slices.Insert(events, position, added)
}

func (l *lane) addEvent(added *event, now time.Time) {
	l.pendingCount++
	if queue := l.queues[added.Subject]; queue != nil {
		queue.events = insertByTime(queue.events, added)
		return
	}
	l.queues[added.Subject] = &subjectQueue{events: []*event{added}, dueAt: now}
	l.releaseQueue(added.Subject, l.queues[added.Subject])
}

// removeEvent reports whether removed was pending.
func (l *lane) removeEvent(removed *event, now time.Time) bool {
	queue := l.queues[removed.Subject]
	if queue == nil || !slices.Contains(queue.events, removed) {
		return false
	}
	isInFlight := queue.heapIndex < 0
	if !isInFlight {
		heap.Remove(&l.findGroup(queue).waiting, queue.heapIndex)
	}
	position := slices.Index(queue.events, removed)
	if queue.events, l.pendingCount = slices.Delete(queue.events, position, position+1), l.pendingCount-1; position == 0 && queue.failureCount > 0 {
		queue.dueAt, queue.failureCount, queue.wasRefused = now, 0, false
	}
	if !isInFlight {
		l.releaseQueue(removed.Subject, queue)
	}
	return true
}

func (l *lane) releaseQueue(about subject, queue *subjectQueue) {
	if len(queue.events) == 0 {
		delete(l.queues, about)
	} else {
		heap.Push(&l.findGroup(queue).waiting, queue)
	}
}

// startAttempt returns the next request, whose event is nil if there is none. delay is how long this node leaves an event to the nodes
// before it, counted from the later of its due time and their latest delivery.
func (l *lane) startAttempt(now time.Time, delay time.Duration) attempt {
	if l.inFlightCount >= maxInFlight || now.Sub(l.peerDeliveredAt) < delay {
		return attempt{}
	}
	for index := range l.groups {
		group := &l.groups[index]
		if len(group.waiting) == 0 {
			continue
		}
		next := group.waiting[0]
		if now.Sub(next.dueAt) < delay {
			if next.failureCount == 0 {
				break // A delivery would make this node the first while another is sending next.
			}
			continue
		}
		isBackingOff := group.inFlightCount > 0 || now.Before(group.retryAt)
		if index == groupEarly { // Repetitions that time out leave requests for new events.
			isBackingOff = next.failureCount > 0 && l.inFlightCount >= maxInFlight/2
		}
		if group.failureCount == 0 || !isBackingOff {
			l.inFlightCount++
			group.inFlightCount++
			return attempt{lane: l, group: group, event: heap.Pop(&group.waiting).(*subjectQueue).events[0]}
		}
	}
	return attempt{}
}

// finishAttempt must follow each request of startAttempt. After a success, removeEvent must have preceded it.
func (l *lane) finishAttempt(finished attempt, now time.Time) {
	queue, group := l.queues[finished.event.Subject], finished.group
	l.inFlightCount--
	group.inFlightCount--
	switch {
	case finished.err == nil:
		for index := range l.groups {
			l.groups[index].failureCount = 0
		}
	case isRefusal(finished.err) && group == &l.groups[groupOrdinary]: // The receiver works, and the event leaves this group.
		group.failureCount = 0
	case group.failureCount == 0 || !now.Before(group.retryAt): // Concurrent failures count as one.
		group.failureCount++
		group.retryAt = now.Add(computeBackoff(group.failureCount))
	}
	if finished.err != nil && len(queue.events) > 0 && queue.events[0] == finished.event {
		queue.failureCount++
		queue.dueAt, queue.wasRefused = now.Add(computeBackoff(queue.failureCount)), queue.wasRefused || isRefusal(finished.err)
	}
	l.releaseQueue(finished.event.Subject, queue)
}

// findOldest returns the time of the oldest pending event, or 0.
func (l *lane) findOldest() (oldest media.Timestamp) {
	for _, queue := range l.queues {
		if len(queue.events) > 0 {
			oldest = min(cmp.Or(oldest, queue.events[0].Time), queue.events[0].Time)
		}
	}
	return oldest
}
