package ingest

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/ingest/shard"
	"example.com/fieldcam/internal/ingest/udpsocket"
	"example.com/fieldcam/internal/media"
)

// maxReadsPerPoll keeps a flood on the socket from starving the shard's other input.
const maxReadsPerPoll = 16

// poller connects one shard to its socket and its outputs.
type poller struct {
	group   *shard.Group
	socket  *udpsocket.Socket
	outputs shard.Outputs
	// isScheduled is set while the poller is in the run queue or in a poll.
	isScheduled atomic.Bool

	mutex sync.Mutex // Held during a poll, and taken before the locks of the outputs.
	shard *shard.Shard
}

// task is a shard or an inbound mesh lane. Poll does a bounded amount of work, and reports whether more is waiting.
type task interface {
	Poll() (hasBacklog bool)
}

// flushTask starts the writes of the urgent messages that the shards ahead of it have sent.
type flushTask struct{ mesh *mesh.Mesh }

func (t flushTask) Poll() bool {
	t.mesh.Flush()
	return false
}

// runQueue holds the tasks that are due.
type runQueue struct {
	mutex sync.Mutex // A leaf lock.
	tasks []task
}

func (q *runQueue) push(tasks ...task) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.tasks = append(q.tasks, tasks...)
}

// pop returns nil if the queue is empty.
func (q *runQueue) pop() (first task) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.tasks) > 0 {
		first = q.tasks[0]
		q.tasks = slices.Delete(q.tasks, 0, 1)
	}
	return first
}

// Run polls the mesh and the shards until ctx ends. Each tick queues the idle tasks and starts one worker, which
// ends when the queue is empty. Workers overlap only if they outlast a tick, so their number follows the load,
// and no shard waits for a particular other one.
func (s *Service) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	var queue runQueue
	ticker := time.NewTicker(shard.PollInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		<-ticker.C
		s.queueTasks(&queue)
		workers.Go(func() { s.runWorker(ctx, &queue) })
	}
	return nil
}

// queueTasks puts the urgent lanes ahead of the shards, which then have their messages in the same tick.
func (s *Service) queueTasks(queue *runQueue) {
	var otherLanes []task
	for reader := range s.meshPoller.TakeReady {
		if reader.IsUrgent() {
			queue.push(reader)
		} else {
			otherLanes = append(otherLanes, reader)
		}
	}
	for _, p := range s.pollers {
		if p.isScheduled.CompareAndSwap(false, true) {
			queue.push(p)
		}
	}
	queue.push(flushTask{s.config.Mesh})
	queue.push(otherLanes...)
}

func (s *Service) runWorker(ctx context.Context, queue *runQueue) {
	for next := queue.pop(); next != nil && ctx.Err() == nil; next = queue.pop() {
		if hasBacklog := next.Poll(); hasBacklog {
			queue.push(next)
		}
	}
}

// Poll implements task.
func (p *poller) Poll() (hasBacklog bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isSocketEmpty := p.readSocket()
	p.shard.ApplyEffects(p.shard.Poll(media.Now()), &p.outputs)
	if errorCount := p.socket.Flush(); errorCount > 0 {
		p.group.CountDrops(shard.DropSendError, errorCount)
	}
	hasBacklog = !isSocketEmpty || p.shard.HasBacklog()
	p.isScheduled.Store(hasBacklog)
	return hasBacklog
}

func (p *poller) readSocket() (isEmpty bool) {
	for range maxReadsPerPoll {
		datagrams := p.socket.Receive()
		for index := range datagrams {
			p.shard.ReceiveDatagram(&datagrams[index])
		}
		if len(datagrams) < udpsocket.BatchSize {
			return true
		}
	}
	return false
}
