package ingest

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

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

// Run polls the shards until ctx ends. Each tick queues the idle shards and starts one worker, which ends when
// the queue is empty. Workers overlap only if they outlast a tick, so their number follows the load, and no
// shard waits for a particular other one.
func (s *Service) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	runQueue := make(chan *poller, len(s.pollers))
	ticker := time.NewTicker(shard.PollInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		<-ticker.C
		for _, p := range s.pollers {
			if p.isScheduled.CompareAndSwap(false, true) {
				runQueue <- p
			}
		}
		workers.Go(func() { s.runWorker(ctx, runQueue) })
	}
	return nil
}

func (s *Service) runWorker(ctx context.Context, runQueue chan *poller) {
	defer s.config.Mesh.Flush()
	for ctx.Err() == nil {
		select {
		case p := <-runQueue:
			if hasBacklog := p.poll(); hasBacklog {
				runQueue <- p
			} else {
				p.isScheduled.Store(false)
			}
		default:
			return
		}
	}
}

func (p *poller) poll() (hasBacklog bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isSocketEmpty := p.readSocket()
	p.shard.ApplyEffects(p.shard.Poll(media.Now()), &p.outputs)
	if errorCount := p.socket.Flush(); errorCount > 0 {
		p.group.CountDrops(shard.DropSendError, errorCount)
	}
	return !isSocketEmpty || p.shard.HasBacklog()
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
