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
	batchInterval = 32 * PollInterval
	// batchStepSize datagrams fit the CPU cache with their sessions. The steps of one poll take about a millisecond.
	batchStepSize     = 64
	batchStepsPerPoll = 4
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

// closeBatch starts to handle the deferred datagrams, once per batchInterval, and sooner if their memory is short.
func (s *Shard) closeBatch() {
	b := &s.batch
	toInterval := func(instant media.Instant) time.Duration { return (instant.Sub(0) + b.phase) / batchInterval }
	if b.isRunning || toInterval(s.now) == toInterval(b.closedAt) && !s.inbox.isDeferredHalfFull() {
		return
	}
	s.inbox.swapDeferred(&b.datagramList)
	for index := range b.datagrams {
		b.order = append(b.order, uint64(b.datagrams[index].header.Camera)<<32|uint64(index))
	}
	slices.Sort(b.order)
	b.closedAt, b.isRunning = s.now, true
	s.health = s.config.Health()
	s.sweepCameras()
}

// advanceBatch handles the next step of the batch, and reviews the cameras that have no further datagram in it.
func (s *Shard) advanceBatch() {
	b := &s.batch
	if !b.isRunning {
		return
	}
	firstIndex := 0
	if b.handledCount > 0 {
		firstIndex = searchCameras(s.activeCameras, b.getNextCamera())
	}
	for end := min(b.handledCount+batchStepSize, len(b.order)); b.handledCount < end; b.handledCount++ {
		s.dueDatagrams = append(s.dueDatagrams, &b.datagrams[uint32(b.order[b.handledCount])])
		prefetch.Value(s.dueDatagrams[len(s.dueDatagrams)-1])
	}
	s.handleDatagrams(true)
	if b.handledCount == len(b.order) {
		b.reset()
		b.order, b.handledCount, b.isRunning = b.order[:0], 0, false
	}
	s.reviewCameras(firstIndex)
}

// getNextCamera requires an unhandled datagram.
func (b *batch) getNextCamera() media.CameraID { return media.CameraID(b.order[b.handledCount] >> 32) }

// hasPassed reports whether every datagram of camera in the batch has been handled.
func (b *batch) hasPassed(camera media.CameraID) bool {
	return b.handledCount == len(b.order) || camera < b.getNextCamera()
}

// requestBatchAck makes a scheduled ack of a deferred camera due, because the next batch is later than the agent expects it.
func (c *camera) requestBatchAck() {
	if c.isDeferred && c.session.receiver.HasScheduledPacket() {
		c.session.receiver.RequestAck()
		c.deadline = c.shard.now
	}
}

// reviewCameras does the periodic work of the active cameras from firstIndex on that the batch has passed.
func (s *Shard) reviewCameras(firstIndex int) {
	for index := firstIndex; index < len(s.activeCameras) && s.batch.hasPassed(s.activeCameras[index].id); {
		c := s.activeCameras[index]
		c.updateConnected()
		c.applyPolicy()
		s.replicator.SendExtent(s.now, c.id)
		c.requestBatchAck()
		if c.deadline <= s.now {
			c.runTimers()
		}
		switch {
		case c.isUnused():
			s.removeCamera(c)
		case c.needsReviews():
			index++
		default:
			c.deactivate()
		}
	}
}
