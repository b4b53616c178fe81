package mesh

import (
	"encoding/binary"
	"math"
	"sync"
	"time"

	"example.com/fieldcam/internal/chunkqueue"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

// A message on a connection is:
//
//	0      1                  4
//	| kind | size, big-endian | body |
const messageHeaderSize = 4

// flushTimeout is how long past its lane's interval a message waits for a call of Mesh.Flush.
const flushTimeout = 6 * time.Millisecond

// sendQueue holds the encoded messages of one lane until its writer takes them.
type sendQueue struct {
	// ready wakes the writer.
	ready chan struct{}
	// timer signals ready if no flush does.
	timer *time.Timer

	mutex  sync.Mutex // A leaf lock.
	buffer chunkqueue.Queue
	limit  int
	isOpen bool
	// interval is the least time between two flushes. With 0, every message is written at once.
	interval  time.Duration
	flushedAt media.Instant
}

func newSendQueue() *sendQueue {
	q := &sendQueue{ready: make(chan struct{}, 1), limit: MaxMessageSize}
	q.timer = time.AfterFunc(math.MaxInt64, func() { wait.Notify(q.ready) })
	return q
}

func (q *sendQueue) push(kind Kind, parts [][]byte) bool {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isOpen || size > MaxMessageSize || q.buffer.Len()+size > q.limit {
		return false
	}
	if q.interval == 0 {
		wait.Notify(q.ready)
	} else if q.buffer.Len() == 0 {
		q.timer.Reset(q.interval + flushTimeout)
	}
	q.buffer.Append(binary.BigEndian.AppendUint32(make([]byte, 0, messageHeaderSize), uint32(kind)<<24|uint32(size)))
	for _, part := range parts {
		q.buffer.Append(part)
	}
	return true
}

// flush wakes the writer if messages are queued and the interval has passed.
func (q *sendQueue) flush(now media.Instant) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.buffer.Len() > 0 && now.Sub(q.flushedAt) >= q.interval {
		q.flushedAt = now
		wait.Notify(q.ready)
	}
}

// swap returns the queued bytes and continues in nextBuffer, which is empty.
func (q *sendQueue) swap(nextBuffer chunkqueue.Queue) chunkqueue.Queue {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.timer.Stop()
	queued := q.buffer
	q.buffer = nextBuffer
	return queued
}

// setOpen discards the queued bytes and sets whether push accepts more.
func (q *sendQueue) setOpen(isOpen bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.timer.Stop()
	q.buffer.Reset()
	q.isOpen = isOpen
}

func (q *sendQueue) configure(limit int, interval time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.limit, q.interval = max(limit, MaxMessageSize), interval
}

func (q *sendQueue) getUsage() float64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isOpen {
		return 1
	}
	return min(1, float64(q.buffer.Len())/float64(q.limit))
}
