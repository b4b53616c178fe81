// Package admission divides a node's memory for replays or exports among its users. Requests beyond that memory wait, and the
// user with the fewest running requests goes first. It imports no other fieldcam package, and is safe for concurrent use.
package admission

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// MaxWaitingPerUser limits the requests of one user that wait in a Queue.
	MaxWaitingPerUser = 1000
	// A user is admitted while it has fewer than maxSlotsPerFreeSlot slots for each free one. One user's burst thus leaves
	// a fifth of the slots to those who come later, without preemption.
	maxSlotsPerFreeSlot = 4
)

// ErrQueueFull is returned to a user that has MaxWaitingPerUser waiting requests.
var ErrQueueFull = fmt.Errorf("%d requests of this user already wait on this node", MaxWaitingPerUser)

// WaitingError is returned for a request whose context ended while it waited.
type WaitingError struct {
	// Position is 1 for the request that would have been admitted next.
	Position int
}

func (e *WaitingError) Error() string { return fmt.Sprint("the request is at position ", e.Position) }

// Queue admits up to a fixed number of requests at a time.
type Queue struct {
	slotCount int
	waitTimes prometheus.Counter
	timeouts  prometheus.Counter

	mutex                      sync.Mutex
	runningCount, waitingCount int
	// users has those with a running or waiting request.
	users map[string]*user
}

type user struct {
	runningCount int
	// waiting is sorted by queuedAt.
	waiting []*waiter
	// reserved are running slots that wait for TakeReserved.
	reserved []*time.Timer
}

type waiter struct {
	queuedAt time.Time
	admitted chan struct{}
}

// NewQueue returns a queue with as many slots of requestBytes as fit in budgetBytes, and at least one. Its metrics have the label kind.
func NewQueue(kind string, budgetBytes, requestBytes int64, registerer prometheus.Registerer) *Queue {
	q := &Queue{slotCount: int(max(1, budgetBytes/requestBytes)), users: map[string]*user{}}
	factory := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"kind": kind}, registerer))
	addGauge := func(name, help string, value *int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "fieldcam_admission_" + name, Help: help}, func() float64 {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			return float64(*value)
		})
	}
	addGauge("slots", "Replays or exports that fit in this node's memory.", &q.slotCount)
	addGauge("running", "Replays or exports that this node serves.", &q.runningCount)
	addGauge("waiting", "Replays or exports in this node's queue.", &q.waitingCount)
	q.waitTimes = factory.NewCounter(prometheus.CounterOpts{Name: "fieldcam_admission_wait_seconds_total", Help: "Time that requests spent in the queue."})
	q.timeouts = factory.NewCounter(prometheus.CounterOpts{Name: "fieldcam_admission_timeouts_total", Help: "Requests that left the queue unserved."})
	return q
}

// Acquire waits for a slot, which the caller passes to Release or Reserve. A free slot is granted even if ctx has ended. Among users
// with equally many slots, the earliest queuedAt goes first, so a request that is repeated with its first time keeps its position.
func (q *Queue) Acquire(ctx context.Context, name string, queuedAt time.Time) error {
	w := &waiter{queuedAt, make(chan struct{})}
	if err := q.addWaiter(name, w); err != nil {
		return err
	}
	start := time.Now()
	select {
	case <-w.admitted:
	case <-ctx.Done():
	}
	q.waitTimes.Add(time.Since(start).Seconds())
	q.mutex.Lock()
	defer q.mutex.Unlock()
	u := q.users[name]
	index := slices.Index(u.waiting, w)
	if index < 0 {
		return nil
	}
	err := &WaitingError{q.findPosition(u, index)}
	u.waiting = slices.Delete(u.waiting, index, index+1)
	q.waitingCount--
	q.forgetIdleUser(name)
	q.timeouts.Inc()
	return errors.Join(err, context.Cause(ctx))
}

// Release frees a slot of the user name.
func (q *Queue) Release(name string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.freeSlot(name)
}

// Reserve keeps a slot of the user name for TakeReserved, and frees it if timeout passes first.
func (q *Queue) Reserve(name string, timeout time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	u := q.users[name]
	var timer *time.Timer
	timer = time.AfterFunc(timeout, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if index := slices.Index(u.reserved, timer); index >= 0 {
			u.reserved = slices.Delete(u.reserved, index, index+1)
			q.freeSlot(name)
		}
	})
	u.reserved = append(u.reserved, timer)
}

// TakeReserved acquires the oldest reserved slot of the user name, and reports whether there was one.
func (q *Queue) TakeReserved(name string) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	u := q.users[name]
	if u == nil || len(u.reserved) == 0 {
		return false
	}
	u.reserved[0].Stop()
	u.reserved = u.reserved[1:]
	return true
}

func (q *Queue) addWaiter(name string, w *waiter) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	u := q.users[name]
	if u == nil {
		u = &user{}
		q.users[name] = u
	}
	if len(u.waiting) >= MaxWaitingPerUser {
		q.timeouts.Inc()
		return ErrQueueFull
	}
	u.waiting = slices.Insert(u.waiting, u.countEarlier(w.queuedAt), w)
	q.waitingCount++
	q.admitWaiters()
	return nil
}

// countEarlier returns the number of waiting requests that were not queued after queuedAt.
func (u *user) countEarlier(queuedAt time.Time) int {
	count, _ := slices.BinarySearchFunc(u.waiting, queuedAt.Add(1), func(w *waiter, t time.Time) int { return w.queuedAt.Compare(t) })
	return count
}

func (q *Queue) freeSlot(name string) {
	q.users[name].runningCount--
	q.runningCount--
	q.forgetIdleUser(name)
	q.admitWaiters()
}

func (q *Queue) forgetIdleUser(name string) {
	if u := q.users[name]; u.runningCount+len(u.waiting) == 0 {
		delete(q.users, name)
	}
}

func (q *Queue) admitWaiters() {
	for q.waitingCount > 0 {
		var next *user
		for _, u := range q.users {
			if len(u.waiting) > 0 && (next == nil || u.runningCount < next.runningCount ||
				u.runningCount == next.runningCount && u.waiting[0].queuedAt.Before(next.waiting[0].queuedAt)) {
				next = u
			}
		}
		if next.runningCount >= maxSlotsPerFreeSlot*(q.slotCount-q.runningCount) {
			return
		}
		close(next.waiting[0].admitted)
		next.waiting = next.waiting[1:]
		next.runningCount++
		q.runningCount++
		q.waitingCount--
	}
}

// findPosition returns the rank of u.waiting[index] in the order of admission, if no running request ended meanwhile.
func (q *Queue) findPosition(u *user, index int) int {
	position, level := index+1, u.runningCount+index
	for _, other := range q.users {
		if count := min(level-other.runningCount, len(other.waiting)); other != u && count >= 0 {
			if count < len(other.waiting) && other.waiting[count].queuedAt.Before(u.waiting[index].queuedAt) {
				count++
			}
			position += count
		}
	}
	return position
}
