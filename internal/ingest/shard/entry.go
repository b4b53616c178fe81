package shard

import (
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/ownership/record"
)

// entry is the state of a camera that this node serves, or whose datagrams it has had in the current epoch.
type entry struct {
	// A datagram of a camera whose owner works needs only the first cache line, which ends with the replica.
	// nextMemberCheckAt paces checkMembers.
	nextMemberCheckAt media.Instant
	// camera is nil unless this node has recently had a Hello with the camera's MAC, or has its session.
	camera *camera
	// isDeferred is set while the camera's owner handles its datagrams in batches.
	isDeferred bool
	// hasLoggedFormat says that a refusal of the agent's transport format has been logged.
	hasLoggedFormat bool
	// agentEpoch is the highest epoch in the last authentic Hello.
	agentEpoch media.Epoch
	// Configuration repeats that of record, which saves a cache miss per datagram.
	record.Configuration
	record *record.Record
	// wakeRoute is nil unless the camera has been idle while this node was one of its other members.
	wakeRoute *wakeRoute
	// nextAnnouncementAt paces informEdge.
	nextAnnouncementAt media.Instant
	// sessionCount counts the camera's sessions with this process. It must never fall, because tokens depend on it.
	sessionCount uint64
}

func (e *entry) hasOwner() bool { return e != nil && e.IsAssigned() }

// getRecordIndex returns the key of camera in s.records, which has no holes for the other shards' cameras.
func (s *Shard) getRecordIndex(camera media.CameraID) media.CameraID {
	return camera / media.CameraID(s.config.ShardCount)
}

// findEntry returns nil if the camera does not exist, and otherwise its entry, which it creates if needed.
func (s *Shard) findEntry(camera media.CameraID) *entry {
	e := s.entries.Get(camera)
	if e != nil {
		return e
	}
	if current := s.records.Get(s.getRecordIndex(camera)); current != nil {
		e = &entry{Configuration: current.Configuration, record: current}
		s.entries.Set(camera, e)
	}
	return e
}

func (s *Shard) applyUpdate(update coordinator.Update) {
	s.effects.routes = append(s.effects.routes, update)
	s.records.Set(s.getRecordIndex(update.Camera), update.Record)
	e := s.entries.Get(update.Camera)
	if update.Record == nil {
		s.replicator.RemoveCamera(update.Camera)
		if e != nil {
			if s.entries.Set(update.Camera, nil); e.camera != nil {
				s.removeCamera(e.camera)
			}
		}
		return
	}
	switch isMember := update.Record.HasMember(s.self); {
	case e == nil && !isMember:
		return
	case e == nil:
		e = s.findEntry(update.Camera)
	case !isMember && e.Configuration != update.Record.Configuration && e.camera == nil && e.sessionCount == 0 && e.agentEpoch == 0:
		s.entries.Set(update.Camera, nil)
	}
	e.isDeferred = e.isDeferred && e.Configuration == update.Record.Configuration
	e.Configuration, e.record = update.Record.Configuration, update.Record
	if e.camera != nil {
		e.camera.scheduleTimers()
	}
	s.wakeAfterTakeover(e)
	s.replicator.ApplyRecord(s.now, update.Record, update.IsWaiting)
	s.replicator.SetHasReaders(update.Camera, s.config.Demand(update.Camera) != 0)
}
