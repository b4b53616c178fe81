package mesh

import (
	"encoding/binary"
	"sync"
)

// A message on a connection is:
//
//	0      1                  4
//	| kind | size, big-endian | body |
const messageHeaderSize = 4

// sendQueue holds the encoded messages of one lane until its writer takes them.
type sendQueue struct {
	// ready is signaled when the queue stops being empty.
	ready chan struct{}

	mutex  sync.Mutex // A leaf lock.
	buffer []byte
	limit  int
	isOpen bool
}

func (q *sendQueue) push(kind Kind, parts [][]byte) bool {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isOpen || size > MaxMessageSize || len(q.buffer)+size > q.limit {
		return false
	}
	if len(q.buffer) == 0 {
		signal(q.ready)
	}
	q.buffer = binary.BigEndian.AppendUint32(q.buffer, uint32(kind)<<24|uint32(size))
	for _, part := range parts {
		q.buffer = append(q.buffer, part...)
	}
	return true
}

// swap returns the queued bytes and continues in spare.
func (q *sendQueue) swap(spare []byte) []byte {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queued := q.buffer
	q.buffer = spare[:0]
	return queued
}

// setOpen discards the queued bytes and sets whether push accepts more.
func (q *sendQueue) setOpen(isOpen bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.buffer, q.isOpen = nil, isOpen
}

func (q *sendQueue) setLimit(limit int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.limit = max(limit, MaxMessageSize)
}

func (q *sendQueue) getUsage() float64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isOpen {
		return 1
	}
	return min(1, float64(len(q.buffer))/float64(q.limit))
}
