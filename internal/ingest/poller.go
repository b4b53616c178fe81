package ingest

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/eventloop"
	"example.com/fieldcam/internal/eventloop/udpsocket"
	"example.com/fieldcam/internal/ingest/shard"
	"example.com/fieldcam/internal/ingest/tunnel"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/shortage/controller"
)

// maxReadsPerPoll keeps a flood on the socket from starving the shard's other input.
const maxReadsPerPoll = 16

// poller connects one shard to its socket and its outputs.
type poller struct {
	group   *shard.Group
	index   int
	socket  *udpsocket.Socket
	tunnel  *tunnel.Server
	outputs shard.Outputs
	task    *eventloop.Task

	// These are the results of Service.TakeObservations.
	observedPollInterval time.Duration
	observations         []controller.Camera

	// urgentDelay and urgentHandledAt repeat pollInterval and polledAt for readers that must not wait for mutex.
	urgentDelay, urgentHandledAt atomic.Int64

	mutex sync.Mutex // Held during a poll, and taken before the locks of the outputs.
	shard *shard.Shard
	// pollInterval is the time between the starts of the last two polls.
	polledAt     media.Instant
	pollInterval time.Duration
}

// pollShard runs in every tick.
func (p *poller) pollShard() (hasBacklog bool) {
	p.task.Schedule()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isSocketEmpty := p.readSocket()
	p.tunnel.ReceiveDatagrams(p.index, p.shard.ReceiveDatagram)
	now := media.Now()
	p.polledAt, p.pollInterval = now, now.Sub(p.polledAt)
	p.urgentDelay.Store(int64(p.pollInterval))
	p.urgentHandledAt.Store(int64(now))
	p.shard.ApplyEffects(p.shard.Poll(now), &p.outputs)
	if errorCount := p.socket.Flush(); errorCount > 0 {
		p.group.CountDrops(shard.DropSendError, errorCount)
	}
	return !isSocketEmpty || p.shard.HasBacklog()
}

func (p *poller) sendDatagram(to *udpsocket.Endpoint, data []byte) {
	if !p.tunnel.SendDatagram(to, data) {
		p.socket.Send(to, data)
	}
}

func (p *poller) readSocket() (isEmpty bool) {
	for range maxReadsPerPoll {
		datagrams := p.socket.Receive()
		p.shard.ReceiveDatagrams(datagrams)
		if len(datagrams) < udpsocket.BatchSize {
			return true
		}
	}
	return false
}
