package mesh

import (
	"encoding/binary"
	"io"
	"sync"
	"sync/atomic"

	"example.com/fieldcam/internal/eventloop"
	"example.com/fieldcam/internal/prefetch"
)

// A message on a connection is:
//
//	0      1                  4
//	| kind | size, big-endian | body |
const messageHeaderSize = 4

// minRecordBytes is the size from which a part's own record costs less than its copy into a shared one.
const minRecordBytes = 1 << 10

// queueBudget is the memory that the send queues to all peers share.
type queueBudget struct {
	limitBytes int64
	usedBytes  atomic.Int64
}

// sendQueue holds the encrypted messages of one lane until its writer has written them. It is full at a share
// of the budget's free bytes, so a slow peer cannot take the memory of the others, whatever their number.
type sendQueue struct {
	lane   lane
	budget *queueBudget

	mutex  sync.Mutex // A leaf lock.
	buffer eventloop.ChunkQueue
	// plaintext collects small parts, which follow the bytes of buffer.
	plaintext []byte
	// usedBytes includes the bytes that the writer has taken and not released.
	usedBytes int
	// output is nil while disconnected.
	output *queueOutput
	// isHolding is set while plaintext collects whole messages for the lane's first connection.
	isHolding bool
}

// queueOutput is the connection of a sendQueue.
type queueOutput struct {
	// encryptor writes to the queue's buffer.
	encryptor io.Writer
	// startWrite is called, without the queue's mutex, when the queue stops being empty.
	startWrite      func()
	closeConnection func()
	measureProgress func() (ackedBytes, enteredBytes int64)
	countSegments   func() SegmentCounts
	// Only the heartbeat goroutine uses delay.
	delay laneDelay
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
	previousBytes, output := q.countQueuedBytesLocked(), q.output
	q.plaintext = binary.BigEndian.AppendUint32(q.plaintext, uint32(kind)<<24|uint32(size))
	for index, part := range parts {
		// Headers alternate with payloads, which have left the CPU cache.
		if index+2 < len(parts) {
			prefetch.Pages(parts[index+2])
		}
		q.appendPart(part)
	}
	q.addUsedBytes(q.countQueuedBytesLocked() - previousBytes)
	q.mutex.Unlock()
	if previousBytes == 0 && output != nil {
		output.startWrite()
	}
	return true
}

func (q *sendQueue) appendPart(part []byte) {
	if q.isHolding {
		q.plaintext = append(q.plaintext, part...)
	} else if len(part) >= minRecordBytes {
		q.flushPlaintext()
		q.encryptBytes(part)
	} else if q.plaintext = append(q.plaintext, part...); len(q.plaintext) >= minRecordBytes {
		q.flushPlaintext()
	}
}

func (q *sendQueue) flushPlaintext() {
	if len(q.plaintext) > 0 {
		q.encryptBytes(q.plaintext)
		q.plaintext = q.plaintext[:0]
	}
}

func (q *sendQueue) encryptBytes(plaintext []byte) {
	if _, err := q.output.encryptor.Write(plaintext); err != nil {
		q.output.closeConnection()
	}
}

func (q *sendQueue) addUsedBytes(count int) {
	q.usedBytes += count
	q.budget.usedBytes.Add(int64(count))
}

func (q *sendQueue) countQueuedBytes() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.countQueuedBytesLocked()
}

func (q *sendQueue) countQueuedBytesLocked() int { return q.buffer.Len() + len(q.plaintext) }

// swap exchanges the queued bytes with buffer, which is empty. The caller must release them.
func (q *sendQueue) swap(buffer *eventloop.ChunkQueue) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	previousBytes := q.countQueuedBytesLocked()
	q.flushPlaintext()
	q.addUsedBytes(q.buffer.Len() - previousBytes)
	q.buffer, *buffer = *buffer, q.buffer
}

// releaseBytes returns count of the swapped bytes to the budget.
func (q *sendQueue) releaseBytes(count int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.addUsedBytes(-count)
}

// startHolding makes push accept messages until the next setOutput.
func (q *sendQueue) startHolding() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isHolding = true
}

// setOutput passes held messages to output, and discards all other queued bytes. push accepts more unless output is nil.
func (q *sendQueue) setOutput(output *queueOutput) (wasAccepting bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	wasAccepting = q.output != nil || q.isHolding
	previousBytes := q.countQueuedBytesLocked()
	q.buffer.Reset()
	if q.output = output; q.isHolding && output != nil {
		q.flushPlaintext()
	}
	q.plaintext, q.isHolding = nil, false
	q.addUsedBytes(q.countQueuedBytesLocked() - previousBytes)
	return wasAccepting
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
	if q.output == nil && !q.isHolding || float64(q.usedBytes) >= limit {
		return 1
	}
	return float64(q.usedBytes) / limit
}
