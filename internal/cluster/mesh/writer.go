package mesh

import (
	"crypto/tls"
	"sync"

	"example.com/fieldcam/internal/eventloop"
)

const (
	// A lane of eventloop.PhaseBatchWrite waits for minBatchBytes, for at most maxBatchTicks. A system call costs
	// as much as many kilobytes.
	minBatchBytes = 128 << 10
	maxBatchTicks = 5
	// chunksPerWrite leaves room in the socket's buffer for the headers of TLS.
	chunksPerWrite = (eventloop.BufferSize - 1) / eventloop.ChunkSize
)

// laneWriter moves the messages of a sendQueue to one connection. It never blocks: the messages for a peer that has
// stopped reading stay in the queue until the failure detector closes the connection.
type laneWriter struct {
	queue          *sendQueue
	conn           *tls.Conn
	socket         *eventloop.Conn
	task           *eventloop.Task
	countSentBytes func(int)

	mutex sync.Mutex // Taken before the queue's.
	// taken holds the bytes from the last swap with the queue, and unsent its chunks that are not yet encrypted.
	taken       eventloop.ChunkQueue
	unsent      [][]byte
	waitedTicks int
	isClosed    bool
}

func newLaneWriter(loop *eventloop.Loop, queue *sendQueue, conn *tls.Conn, countSentBytes func(int)) *laneWriter {
	w := &laneWriter{queue: queue, conn: conn, socket: eventloop.FindConn(conn), countSentBytes: countSentBytes}
	w.task = loop.NewTask(lanes[queue.lane].writePhase, w.pollQueue)
	return w
}

func (w *laneWriter) startWrite() {
	if w.queue.lane == laneControl {
		w.pollQueue()
	} else {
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
	if w.waitedTicks++; isBatched && len(w.unsent) == 0 && w.waitedTicks <= maxBatchTicks && w.queue.countQueuedBytes() < minBatchBytes {
		w.task.Schedule()
		return false
	}
	w.waitedTicks = 0
	isBlocked, err := w.socket.WriteBatch(w.writeChunks)
	for err == nil && !isBlocked && !isBatched && len(w.unsent) > 0 {
		isBlocked, err = w.socket.WriteBatch(w.writeChunks)
	}
	if err != nil {
		w.isClosed = true
		w.socket.Close()
		return false
	}
	if isBlocked || w.queue.countQueuedBytes() > 0 {
		w.task.Schedule()
	}
	return !isBlocked && len(w.unsent) > 0
}

func (w *laneWriter) writeChunks() error {
	if len(w.unsent) == 0 {
		w.queue.swap(&w.taken)
		w.unsent = w.taken.Chunks()
	}
	for range min(len(w.unsent), chunksPerWrite) {
		if _, err := w.conn.Write(w.unsent[0]); err != nil {
			return err
		}
		w.countSentBytes(len(w.unsent[0]))
		w.unsent = w.unsent[1:]
	}
	if len(w.unsent) == 0 {
		w.queue.release(&w.taken)
	}
	return nil
}

// close leaves the queue to the lane's next connection.
func (w *laneWriter) close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isClosed = true
	w.queue.release(&w.taken)
}
