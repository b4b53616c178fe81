package shard

import (
	"cmp"
	"slices"

	"example.com/fieldcam/internal/media"
)

// Polls and batches visit only Shard.activeCameras. A camera enters that list with any input, and leaves it at the first review
// that finds it idle or offline with nothing to send. See journal/idle-cameras.md.

// sweepBatchCount is the number of batches in which sweepCameras visits all cameras.
const sweepBatchCount = 2

// ReviewCameras has the shards read the Demand and the UploadDirective of cameras again, or of all cameras if it is nil.
func (g *Group) ReviewCameras(cameras []media.CameraID) {
	for _, camera := range cameras {
		g.SelectShard(camera).inbox.edit(func(in *input) { in.reviews = append(in.reviews, camera) })
	}
	if cameras == nil {
		for _, s := range g.shards {
			s.inbox.edit(func(in *input) { in.reviewsAll = true })
		}
	}
}

func (s *Shard) handleReviews(in *input) {
	for _, id := range in.reviews {
		e := s.entries.Get(id)
		if e == nil {
			continue
		}
		s.replicator.SetHasReaders(id, s.config.Demand(id) != 0)
		if s.wakeAfterTakeover(e); e.camera != nil {
			e.camera.activate()
			wasDeferred := e.camera.isDeferred
			if e.camera.applyPolicy(); wasDeferred && !e.camera.isDeferred {
				s.inbox.moveDeferred(id, &in.urgent) // The viewer needs them, and the next ack would report them as missing.
			}
			e.camera.refreshDirective()
		}
	}
	if in.reviewsAll {
		for _, c := range s.cameras {
			c.refreshDirective()
		}
	}
}

// searchCameras returns the index of the first of cameras whose ID is at least id.
func searchCameras(cameras []*camera, id media.CameraID) int {
	index, _ := slices.BinarySearchFunc(cameras, id, func(c *camera, id media.CameraID) int { return cmp.Compare(c.id, id) })
	return index
}

func insertCamera(cameras []*camera, c *camera) []*camera {
	return slices.Insert(cameras, searchCameras(cameras, c.id), c)
}

func deleteCamera(cameras []*camera, c *camera) []*camera {
	index := searchCameras(cameras, c.id)
	return slices.Delete(cameras, index, index+1)
}

// activate has the next batch review c.
func (c *camera) activate() {
	if !c.isActive {
		c.isActive, c.shard.activeCameras = true, insertCamera(c.shard.activeCameras, c)
	}
}

func (c *camera) deactivate() {
	if c.isActive {
		c.isActive, c.shard.activeCameras = false, deleteCamera(c.shard.activeCameras, c)
	}
}

// scheduleTimers makes runTimers due.
func (c *camera) scheduleTimers() {
	c.deadline = c.shard.now
	c.activate()
}

// needsReviews reports whether c has work that no further input would announce.
func (c *camera) needsReviews() bool {
	if s := c.session; s != nil && (!c.isDeferred || c.isConnected && !s.isIdle || s.receiver.HasScheduledPacket()) {
		return true
	}
	return len(c.attempts) > 0 || c.uploader != nil
}

// sweepCameras activates the silent cameras, of the next part of the list, whose state changes with time.
func (s *Shard) sweepCameras() {
	for range (len(s.cameras) + sweepBatchCount - 1) / sweepBatchCount {
		s.sweepIndex = (s.sweepIndex + 1) % len(s.cameras)
		if c := s.cameras[s.sweepIndex]; s.now.Sub(c.lastContactAt) >= ConnectedTimeout && (c.isConnected || c.deadline <= s.now || c.isUnused()) {
			c.activate()
		}
	}
}
