package mesh

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"example.com/fieldcam/internal/eventloop"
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

	mutex  sync.Mutex // A leaf lock.
	buffer eventloop.ChunkQueue
	// usedBytes includes the bytes that the writer has taken and not released.
	usedBytes int
	// startWrite is called, without the mutex, when buffer stops being empty. It is nil while disconnected.
	startWrite func()
}

func newSendQueue(l lane, budget *queueBudget) *sendQueue {
	return &sendQueue{lane: l, budget: budget}
}

func (q *sendQueue) push(kind Kind, parts ...[]byte) bool {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	q.mutex.Lock()
	if size > MaxMessageSize || q.computeUsage() >= 1 {
		q.mutex.Unlock()
		return false
	}
	wasEmpty, startWrite := q.buffer.Len() == 0, q.startWrite
	q.buffer.Append(binary.BigEndian.AppendUint32(make([]byte, 0, messageHeaderSize), uint32(kind)<<24|uint32(size)))
	for _, part := range parts {
		q.buffer.Append(part)
	}
	q.addUsedBytes(messageHeaderSize + size)
	q.mutex.Unlock()
	if wasEmpty {
		startWrite()
	}
	return true
}

func (q *sendQueue) addUsedBytes(count int) {
	q.usedBytes += count
	q.budget.usedBytes.Add(int64(count))
}

func (q *sendQueue) countQueuedBytes() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.buffer.Len()
}

// swap exchanges the queued bytes with buffer, which is empty. The caller must release them.
func (q *sendQueue) swap(buffer *eventloop.ChunkQueue) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.buffer, *buffer = *buffer, q.buffer
}

// release empties buffer and returns its bytes to the budget.
func (q *sendQueue) release(buffer *eventloop.ChunkQueue) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.addUsedBytes(-buffer.Len())
	buffer.Reset()
}

// setWriter discards the queued bytes. push accepts more unless startWrite is nil.
func (q *sendQueue) setWriter(startWrite func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.addUsedBytes(-q.buffer.Len())
	q.buffer.Reset()
	q.startWrite = startWrite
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
	if q.startWrite == nil || float64(q.usedBytes) >= limit {
		return 1
	}
	return float64(q.usedBytes) / limit
}
