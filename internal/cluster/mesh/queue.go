package mesh

import (
	"encoding/binary"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/chunkqueue"
	"example.com/fieldcam/internal/wait"
)

// A message on a connection is:
//
//	0      1                  4
//	| kind | size, big-endian | body |
const messageHeaderSize = 4

// queueBudget is the memory that the send queues to all peers share.
type queueBudget struct {
	limitBytes int64
	usedBytes  atomic.Int64
}

// sendQueue holds the encoded messages of one lane until its writer has written them. It is full at a share
// of the budget's free bytes, so a slow peer cannot take the memory of the others, whatever their number.
type sendQueue struct {
	lane   lane
	budget *queueBudget
	// ready wakes the writer, and timer signals it when the lane's delay has passed.
	ready chan struct{}
	timer *time.Timer

	mutex  sync.Mutex // A leaf lock.
	buffer chunkqueue.Queue
	// usedBytes includes the bytes that the writer has taken and not released.
	usedBytes int
	isOpen    bool
}

func newSendQueue(l lane, budget *queueBudget) *sendQueue {
	q := &sendQueue{lane: l, budget: budget, ready: make(chan struct{}, 1)}
	q.timer = time.AfterFunc(math.MaxInt64, func() { wait.Notify(q.ready) })
	return q
}

func (q *sendQueue) push(kind Kind, parts ...[]byte) bool {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if size > MaxMessageSize || q.computeUsage() >= 1 {
		return false
	}
	if delay := lanes[q.lane].maxDelay; delay == 0 {
		wait.Notify(q.ready)
	} else if q.buffer.Len() == 0 {
		q.timer.Reset(delay)
	}
	q.buffer.Append(binary.BigEndian.AppendUint32(make([]byte, 0, messageHeaderSize), uint32(kind)<<24|uint32(size)))
	for _, part := range parts {
		q.buffer.Append(part)
	}
	q.addUsedBytes(messageHeaderSize + size)
	return true
}

func (q *sendQueue) addUsedBytes(count int) {
	q.usedBytes += count
	q.budget.usedBytes.Add(int64(count))
}

// flush wakes the writer if messages are queued.
func (q *sendQueue) flush() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.buffer.Len() > 0 {
		wait.Notify(q.ready)
	}
}

// swap exchanges the queued bytes with buffer, which is empty. The caller must release them.
func (q *sendQueue) swap(buffer *chunkqueue.Queue) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.timer.Stop()
	q.buffer, *buffer = *buffer, q.buffer
}

// release empties buffer and returns its bytes to the budget.
func (q *sendQueue) release(buffer *chunkqueue.Queue) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.addUsedBytes(-buffer.Len())
	buffer.Reset()
}

// setOpen discards the queued bytes and sets whether push accepts more.
func (q *sendQueue) setOpen(isOpen bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.timer.Stop()
	q.addUsedBytes(-q.buffer.Len())
	q.buffer.Reset()
	q.isOpen = isOpen
}

func (q *sendQueue) readUsage() float64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.computeUsage()
}

func (q *sendQueue) computeUsage() float64 {
	limit := float64(q.budget.limitBytes-q.budget.usedBytes.Load()) * lanes[q.lane].budgetShare
	if q.lane == laneControl {
		limit = MaxMessageSize
	}
	if !q.isOpen || float64(q.usedBytes) >= limit {
		return 1
	}
	return float64(q.usedBytes) / limit
}
