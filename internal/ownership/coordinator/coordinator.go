// Package coordinator changes ownership records: first claims, takeovers, hand-overs, rebalancing and
// operators' edits.
//
// Every change takes the same steps in the same order: a linearizable read, a seal of the epoch that
// was read, a compare-and-swap on the revision that was read, and an announcement. The read also
// shows that a quorum exists, so no working pair is sealed while the control state is unavailable.
// Only a move of a working camera omits the seal: see record.Record.Previous.
//
// A Coordinator is a state machine: it does no I/O, reads no clock, starts no goroutine and does not
// depend on map order. It is not safe for concurrent use. TakeEffects returns its effects.
package coordinator

import (
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/placement"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/ownership/replication"
)

// Statistics holds a Coordinator's counters and gauges.
type Statistics struct {
	// Changes counts the committed changes that this process proposed.
	Changes                                      [ReasonCount]uint64
	Conflicts, FailedRequests, MalformedMessages uint64
	// MemberCameras counts the records that name this process.
	MemberCameras int
	// UnsealedCameras counts the records that have unsealed epochs.
	UnsealedCameras int
}

// cameraState is one camera's newest known record and the work that is outstanding on it.
type cameraState struct {
	id media.CameraID
	// record is nil if the camera is not known to exist.
	record *record.Record
	// pairAppliedAt is when this process learned of record.Pair.
	pairAppliedAt media.Instant
	// countedPair is the pair under which the view counts the camera: the requested or proposed one
	// if there is one, so that the choices within a batch see each other.
	countedPair record.Pair
	// sealedEpoch is the highest epoch that this process has sealed. It may be ahead of record.
	sealedEpoch media.Epoch
	sealedAt    media.Instant
	// status is from the latest Report.
	status replication.Status

	intents
	change
}

// Coordinator is one process's part in changing ownership.
type Coordinator struct {
	self       mesh.Member
	effects    Effects
	view       *placement.View
	statistics Statistics

	// now is the time of the latest input.
	now, startedAt media.Instant
	cameras        map[media.CameraID]*cameraState
	// orderedCameras fixes the order of scans.
	orderedCameras []*cameraState
	// watchRevision is the revision up to which ApplyUpdate has delivered every change.
	watchRevision control.Revision
	// observedRevision is a revision that the view's node table is known to include.
	observedRevision control.Revision
	nextScanAt       media.Instant

	pipeline
	balancer
}

// New returns the Coordinator of the process self. It knows no nodes and no records.
func New(now media.Instant, self mesh.Member) *Coordinator {
	return &Coordinator{
		self:       self,
		view:       placement.NewView(self),
		now:        now,
		startedAt:  now,
		cameras:    map[media.CameraID]*cameraState{},
		nextScanAt: media.Never,
		pipeline:   pipeline{outbox: map[mesh.NodeID]*message{}},
	}
}

// View returns this process's view of the nodes. The caller must not modify it.
func (c *Coordinator) View() *placement.View { return c.view }

// Statistics returns the current counters.
func (c *Coordinator) Statistics() Statistics { return c.statistics }

// Tick runs the timeouts and starts the queued changes. Call it soon after any other input, and at NextTickAt.
func (c *Coordinator) Tick(now media.Instant) {
	c.now = now
	c.runBalancer()
	if now >= c.nextScanAt {
		c.nextScanAt = media.Never
		for _, camera := range c.orderedCameras {
			c.evaluateCamera(camera)
		}
	}
	c.checkSealTimeouts()
	c.flushEffects()
}

// NextTickAt returns the time of the next timeout, which is at most moveInterval after the last Tick.
func (c *Coordinator) NextTickAt() media.Instant {
	if len(c.sealingCameras) > 0 {
		return c.now
	}
	return min(c.nextMoveAt, c.nextScanAt)
}

// ApplyObservation replaces the view of the nodes, whose table must not be older than the last
// ApplyUpdate. The next Tick acts on it. Call it on every change, and at least every few seconds.
func (c *Coordinator) ApplyObservation(now media.Instant, observation placement.Observation) {
	c.now, c.nextScanAt, c.observedRevision = now, now, c.watchRevision
	c.view.ApplyObservation(now, observation)
}

// ApplyUpdate applies the changes that the watch delivered up to revision.
func (c *Coordinator) ApplyUpdate(now media.Instant, revision control.Revision, changed []*record.Record, deleted []media.CameraID) {
	c.now = now
	for _, committed := range changed {
		c.applyRecord(committed)
	}
	for _, id := range deleted {
		if camera := c.cameras[id]; camera != nil && camera.record != nil {
			c.setRecord(camera, nil)
		}
	}
	c.watchRevision = revision
}

// applyRecord applies a committed record from any source, unless a newer state is known.
func (c *Coordinator) applyRecord(committed *record.Record) {
	camera := c.getOrCreateCamera(committed.Camera)
	if committed.Revision <= c.watchRevision || (camera.record != nil && committed.Revision <= camera.record.Revision) {
		return
	}
	if camera.record == nil || camera.record.Pair != committed.Pair {
		camera.pairAppliedAt = c.now
		camera.status.IsSynchronized = false
		camera.isClaimed, camera.requestedPair = false, record.Pair{}
	}
	if camera.record != nil && camera.record.KeyGeneration != committed.KeyGeneration {
		camera.isClaimed, camera.newSpool, camera.hasCopiedSpool = false, 0, false
	}
	c.setRecord(camera, committed)
	c.evaluateCamera(camera)
}

func (c *Coordinator) setRecord(camera *cameraState, committed *record.Record) {
	c.countRecord(camera.record, -1)
	c.countRecord(committed, 1)
	camera.record = committed
	c.updateLoad(camera)
	c.emitUpdate(camera)
}

func (c *Coordinator) countRecord(counted *record.Record, count int) {
	if counted != nil && counted.HasMember(c.self) {
		c.statistics.MemberCameras += count
	}
	if counted != nil && len(counted.Unsealed) > 0 {
		c.statistics.UnsealedCameras += count
	}
}

// updateLoad recomputes camera.countedPair.
func (c *Coordinator) updateLoad(camera *cameraState) {
	var pair record.Pair
	switch {
	case camera.record == nil:
	case camera.proposal != nil && camera.proposal.Revision == camera.record.Revision:
		pair = camera.proposal.Pair
	case camera.requestedPair.IsAssigned():
		pair = camera.requestedPair
	default:
		pair = camera.record.Pair
	}
	c.view.MoveLoad(camera.countedPair, pair)
	camera.countedPair = pair
}

func (c *Coordinator) getOrCreateCamera(id media.CameraID) *cameraState {
	camera := c.cameras[id]
	if camera == nil {
		camera = &cameraState{id: id}
		camera.retryAt = c.now
		c.cameras[id] = camera
		c.orderedCameras = append(c.orderedCameras, camera)
	}
	return camera
}

// checkOrSchedule reports whether deadline has passed. If not, it schedules a scan for then.
func (c *Coordinator) checkOrSchedule(deadline media.Instant) bool {
	if c.now < deadline {
		c.scheduleScan(deadline)
	}
	return c.now >= deadline
}

func (c *Coordinator) scheduleScan(at media.Instant) { c.nextScanAt = min(c.nextScanAt, at) }
