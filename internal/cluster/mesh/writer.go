package mesh

import (
	"sync"
	"sync/atomic"

	"example.com/fieldcam/internal/eventloop"
)

const (
	// A lane of eventloop.PhaseBatchWrite waits for minBatchBytes, for at most maxBatchTicks. A system call costs
	// as much as many kilobytes.
	minBatchBytes = 128 << 10
	maxBatchTicks = 5
)

// laneWriter moves the messages of a sendQueue to one connection. It never blocks: the messages for a peer that has
// stopped reading stay in the queue until the failure detector closes the connection.
type laneWriter struct {
	queue  *sendQueue
	socket *eventloop.Conn
	// outsideTask starts the writes of an urgent lane while isOutside is set, and task does all others.
	task, outsideTask *eventloop.Task
	isOutside         *atomic.Bool
	countSentBytes    func(int)

	mutex sync.Mutex // Taken before the queue's.
	// taken holds the unsent bytes from the last swap with the queue.
	taken        eventloop.ChunkQueue
	waitedTicks  int
	isClosed     bool
	writtenBytes int64
	// ackedBytes is the last result of measureProgress. While it equals writtenBytes, that needs no system call.
	ackedBytes int64
}

func newLaneWriter(loop *eventloop.Loop, queue *sendQueue, socket *eventloop.Conn, isOutside *atomic.Bool, countSentBytes func(int)) *laneWriter {
	w := &laneWriter{queue: queue, socket: socket, isOutside: isOutside, countSentBytes: countSentBytes}
	w.task = loop.NewTask(lanes[queue.lane].writePhase, w.pollQueue)
	w.outsideTask = loop.NewTask(eventloop.PhaseOutsideWrite, w.pollQueue)
	return w
}

func (w *laneWriter) startWrite() {
	switch {
	case w.queue.lane == laneControl:
		w.pollQueue()
	case w.queue.lane == laneUrgent && w.isOutside.Load():
		w.outsideTask.Schedule()
	default:
		w.task.Schedule()
	}
}

// pollQueue makes one system call on a batched lane. On the others it writes all that the kernel accepts.
func (w *laneWriter) pollQueue() (hasBacklog bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed {
		return false
	}
	isBatched := lanes[w.queue.lane].writePhase == eventloop.PhaseBatchWrite
	if w.waitedTicks++; isBatched && w.taken.Len() == 0 && w.waitedTicks <= maxBatchTicks && w.queue.countQueuedBytes() < minBatchBytes {
		w.task.Schedule()
		return false
	}
	w.waitedTicks = 0
	isBlocked, err := w.writeChunks()
	for err == nil && !isBlocked && !isBatched && w.taken.Len() > 0 {
		isBlocked, err = w.writeChunks()
	}
	if err != nil {
		w.isClosed = true
		w.socket.Close()
		return false
	}
	if isBlocked || w.queue.countQueuedBytes() > 0 {
		w.task.Schedule()
	}
	return !isBlocked && w.taken.Len() > 0
}

func (w *laneWriter) writeChunks() (isBlocked bool, err error) {
	if w.taken.Len() == 0 {
		if w.queue.swap(&w.taken); w.taken.Len() == 0 {
			return false, nil
		}
	}
	byteCount, isBlocked, err := w.socket.WriteChunks(&w.taken)
	w.writtenBytes += int64(byteCount)
	w.countSentBytes(byteCount)
	w.queue.releaseBytes(byteCount)
	return isBlocked, err
}

// measureProgress returns how many bytes the peer has acknowledged, and how many have entered the lane.
func (w *laneWriter) measureProgress() (ackedBytes, enteredBytes int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.ackedBytes != w.writtenBytes {
		w.ackedBytes = w.writtenBytes - int64(w.socket.CountUnackedBytes())
	}
	return w.ackedBytes, w.writtenBytes + int64(w.taken.Len()+w.queue.countQueuedBytes())
}

// close leaves the queue to the lane's next connection.
func (w *laneWriter) close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isClosed = true
	w.queue.releaseBytes(w.taken.Len())
	w.taken.Reset()
}
