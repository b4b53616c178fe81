package shard

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/prefetch"
)

// A camera gets less than one datagram per poll, so its state has always left the CPU cache. The datagrams of
// cameras that nobody watches therefore wait, and are handled camera by camera. See journal/data-plane.md.
const (
	batchInterval = 16 * PollInterval
	// maxBatchStep is the number of datagrams of a batch that one poll handles, in about a millisecond.
	maxBatchStep = 256
)

// batch holds the deferred datagrams that arrived before closedAt.
type batch struct {
	datagramList
	// order holds each datagram's camera in the high half and its index in the low half, sorted.
	order        []uint64
	handledCount int
	closedAt     media.Instant
	isRunning    bool
	// phase staggers the batches of a node's shards.
	phase time.Duration
}

// HasBacklog reports whether the last Poll left work for the next.
func (s *Shard) HasBacklog() bool { return s.batch.isRunning }

// closeBatch starts to handle the deferred datagrams, once per batchInterval.
func (s *Shard) closeBatch() {
	b := &s.batch
	toInterval := func(instant media.Instant) time.Duration { return (instant.Sub(0) + b.phase) / batchInterval }
	if b.isRunning || toInterval(s.now) == toInterval(b.closedAt) {
		return
	}
	s.inbox.swapDeferred(&b.datagramList)
	for index := range b.datagrams {
		b.order = append(b.order, uint64(b.datagrams[index].header.Camera)<<32|uint64(index))
	}
	slices.Sort(b.order)
	b.closedAt, b.isRunning = s.now, true
}

// advanceBatch handles the next datagrams of the batch, and reports whether they were its last.
func (s *Shard) advanceBatch() (isFinished bool) {
	b := &s.batch
	if !b.isRunning {
		return false
	}
	for end := min(b.handledCount+maxBatchStep, len(b.order)); b.handledCount < end; b.handledCount++ {
		s.dueDatagrams = append(s.dueDatagrams, &b.datagrams[uint32(b.order[b.handledCount])])
		prefetch.Value(s.dueDatagrams[len(s.dueDatagrams)-1])
	}
	s.handleDatagrams(true)
	if b.handledCount < len(b.order) {
		return false
	}
	b.reset()
	b.order, b.handledCount, b.isRunning = b.order[:0], 0, false
	return true
}

// reviewCameras does each camera's periodic work. It runs between batches, when the deferred cameras' acks are complete.
func (s *Shard) reviewCameras() {
	s.health = s.config.Health()
	for _, c := range slices.Backward(s.cameras) {
		c.updateConnected()
		c.applyPolicy()
		s.replicator.SendExtent(s.now, c.id)
		if c.deadline <= s.now {
			c.runTimers()
		}
		if c.isUnused() {
			s.removeCamera(c)
		}
	}
}
