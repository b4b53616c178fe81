package link

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/scenario"
)

// NodeQueueLimit is the longest wait behind a degraded node's rate limit.
const NodeQueueLimit = 200 * time.Millisecond

// Degradation is the effect of a node_degrade event.
type Degradation struct {
	Delay, Jitter time.Duration
	// BytesPerSecond is 0 for an unlimited rate.
	BytesPerSecond float64
	// Packets is zero for no limit. Under one, each call of Send or Receive is one packet.
	Packets PacketLimit
}

// NodePort models the network port that all traffic of one node shares. The zero value passes
// everything at once. It is safe for concurrent use.
type NodePort struct {
	// wasDegraded saves the mutex until the first degradation.
	wasDegraded atomic.Bool

	mutex         sync.Mutex
	degradations  []Degradation
	send, receive portQueue
	packets       packetQueue
	lastDelivery  media.Instant
}

// portQueue is one direction of a NodePort.
type portQueue struct {
	busyUntil media.Instant
	// limitedBytes counts what was accepted under a rate limit.
	limitedBytes int
}

// CountLimitedBytes returns what the busier direction has accepted under a rate limit.
func (p *NodePort) CountLimitedBytes() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return max(p.send.limitedBytes, p.receive.limitedBytes)
}

// GetPacketUsage covers the packet limits that have ended.
func (p *NodePort) GetPacketUsage() PacketUsage {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.packets.usage
}

// AddDegradation starts a degradation. Where several overlap, delays add and the lowest rate applies.
func (p *NodePort) AddDegradation(degradation Degradation) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.degradations = append(p.degradations, degradation)
	p.packets.selectLimit(media.Now(), p.degradations)
	p.wasDegraded.Store(true)
}

// RemoveDegradation ends a degradation that was added.
func (p *NodePort) RemoveDegradation(degradation Degradation) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.Index(p.degradations, degradation)
	p.degradations = slices.Delete(p.degradations, index, index+1)
	p.packets.selectLimit(media.Now(), p.degradations)
}

// Send returns when size bytes that the node sends at now reach their destination. If the queue is
// full it accepts nothing, and returns when the queue will have room.
func (p *NodePort) Send(now media.Instant, size int) (delivery media.Instant, isAccepted bool) {
	if !p.wasDegraded.Load() {
		return now, true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if delivery, isAccepted = p.enqueueBytes(&p.send, now, size); !isAccepted {
		return delivery, false
	}
	for _, degradation := range p.degradations {
		delivery = delivery.Add(degradation.Delay + rand.N(degradation.Jitter+1))
	}
	p.lastDelivery = max(p.lastDelivery, delivery)
	return p.lastDelivery, true
}

// Receive is Send for bytes toward the node, which are limited in rate and not delayed.
func (p *NodePort) Receive(now media.Instant, size int) (delivery media.Instant, isAccepted bool) {
	if !p.wasDegraded.Load() {
		return now, true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.enqueueBytes(&p.receive, now, size)
}

func (p *NodePort) enqueueBytes(q *portQueue, now media.Instant, size int) (media.Instant, bool) {
	if q.busyUntil.Sub(now) > NodeQueueLimit {
		return q.busyUntil.Add(-NodeQueueLimit), false
	}
	now, isAccepted := p.packets.enqueuePacket(now)
	if !isAccepted {
		return now, false
	}
	var serviceTime time.Duration
	for _, degradation := range p.degradations {
		if degradation.BytesPerSecond > 0 {
			serviceTime = max(serviceTime, scenario.Seconds(float64(size)/degradation.BytesPerSecond).Duration())
		}
	}
	if serviceTime == 0 {
		return max(q.busyUntil, now), true
	}
	q.busyUntil = max(q.busyUntil, now).Add(serviceTime)
	q.limitedBytes += size
	return q.busyUntil, true
}
