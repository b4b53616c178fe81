// Package coordinator changes ownership records: first claims, takeovers, hand-overs, rebalancing, moves
// between subclusters and operators' edits.
//
// Every change takes the same steps in the same order: a linearizable read, a seal of the epoch that
// was read, a compare-and-swap on the revision that was read, and an announcement. The read also
// shows that a quorum exists, so no working pair is sealed while the control state is unavailable.
// Only a move of a working camera omits the seal: see record.Record.Previous.
//
// No input visits every camera: a timeout visits its own, and a change of view those of the affected pairs.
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
)

// Statistics holds a Coordinator's counters and gauges.
type Statistics struct {
	// Changes counts the committed changes that this process proposed.
	Changes                                      [ReasonCount]uint64
	Conflicts, FailedRequests, MalformedMessages uint64
	// Announcements counts the records sent to other nodes.
	Announcements uint64
	// MemberCameras counts the records that name this process.
	MemberCameras int
	// UnsealedCameras counts the records that have unsealed epochs.
	UnsealedCameras int
	// TrackedCameras counts the cameras for which this process keeps more than the record.
	TrackedCameras int
	// Evaluations counts the times that this process checked whether a camera's record should change.
	Evaluations uint64
}

// Coordinator is one process's part in changing ownership.
type Coordinator struct {
	self       mesh.Member
	effects    Effects
	view       *placement.View
	statistics Statistics

	// now is the time of the latest input.
	now, startedAt media.Instant
	records        record.Table
	index          pairIndex
	cameras        map[media.CameraID]*cameraState
	// waitingCameras are evaluated at each change of view.
	waitingCameras []*cameraState
	timers         timerHeap
	// watchRevision is the revision up to which ApplyUpdate has delivered every change.
	watchRevision control.Revision
	// observedRevision is a revision that the view's node table is known to include.
	observedRevision control.Revision
	hasViewChanged   bool
	usesStandbys     bool

	pipeline
	balancer
}

// New returns the Coordinator of the process self. It knows no nodes and no records.
func New(now media.Instant, self mesh.Member) *Coordinator {
	return &Coordinator{
		self:      self,
		view:      placement.NewView(self),
		now:       now,
		startedAt: now,
		cameras:   map[media.CameraID]*cameraState{},
		index:     pairIndex{groups: map[groupKey]*pairGroup{}, nextScanAt: media.Never, takenOverAt: map[mesh.NodeID]media.Instant{}},
		pipeline:  pipeline{outbox: map[outboxKey]*message{}},
	}
}

// EnableStandbys lets this process choose configurations of three members.
func (c *Coordinator) EnableStandbys() { c.usesStandbys = true }

// View returns this process's view of the nodes. The caller must not modify it.
func (c *Coordinator) View() *placement.View { return c.view }

// Statistics returns the current counters.
func (c *Coordinator) Statistics() Statistics {
	c.statistics.TrackedCameras = len(c.cameras)
	return c.statistics
}

// Lookup returns the newest known record of camera, or nil. Unlike the other methods, it is safe for concurrent use.
func (c *Coordinator) Lookup(camera media.CameraID) *record.Record { return c.records.Get(camera) }

// Tick runs the timeouts and starts the queued changes. Call it soon after any other input, and at NextTickAt.
func (c *Coordinator) Tick(now media.Instant) {
	c.now = now
	c.runBalancer()
	if c.hasViewChanged {
		c.evaluateWaitingCameras()
	}
	c.scanGroups(c.hasViewChanged)
	c.hasViewChanged = false
	c.runTimers()
	c.checkSealTimeouts()
	c.flushEffects()
}

// NextTickAt returns the time of the next timeout, which is at most moveInterval after the last Tick.
func (c *Coordinator) NextTickAt() media.Instant {
	if len(c.sealingCameras) > 0 || c.hasViewChanged {
		return c.now
	}
	nextAt := min(c.nextMoveAt, c.index.nextScanAt)
	if len(c.timers) > 0 {
		nextAt = min(nextAt, c.timers[0].at)
	}
	return nextAt
}

// ApplyObservation replaces the view of the nodes, whose table must not be older than the last
// ApplyUpdate. The next Tick acts on it. Call it on every change, and at least every few seconds.
func (c *Coordinator) ApplyObservation(now media.Instant, observation placement.Observation) {
	c.now, c.hasViewChanged, c.observedRevision = now, true, c.watchRevision
	c.view.ApplyObservation(now, observation)
}

// ApplyUpdate applies the changes that the watch delivered up to revision.
func (c *Coordinator) ApplyUpdate(now media.Instant, revision control.Revision, changed []*record.Record, deleted []media.CameraID) {
	c.now = now
	for _, committed := range changed {
		c.applyRecord(committed)
	}
	for _, id := range deleted {
		if c.records.Get(id) != nil {
			camera := c.getOrCreateCamera(id)
			camera.sealedEpoch, camera.isClaimed, camera.requestedConfiguration = 0, false, record.Configuration{}
			c.setRecord(camera, nil)
			c.evaluateCamera(camera)
		}
	}
	c.watchRevision = revision
}

// applyRecord applies a committed record from any source, unless a newer state is known.
func (c *Coordinator) applyRecord(committed *record.Record) {
	previous := c.records.Get(committed.Camera)
	if committed.Revision <= c.watchRevision || (previous != nil && committed.Revision <= previous.Revision) {
		return
	}
	c.observeProgress(previous, committed)
	camera := c.getOrCreateCamera(committed.Camera)
	if camera.record == nil || camera.record.Configuration != committed.Configuration {
		camera.epochAppliedAt = c.now
		camera.status.IsSynchronized = false
		camera.isClaimed, camera.isSending, camera.requestedConfiguration, camera.adoption = false, false, record.Configuration{}, adoption{}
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
	c.index.visitGroups(camera.record, func(group *pairGroup) { delete(group.cameras, camera.id) })
	c.index.visitGroups(committed, func(group *pairGroup) { group.cameras[camera.id] = camera.epochAppliedAt })
	camera.record = committed
	c.records.Set(camera.id, committed)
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

// updateLoad recomputes camera.countedConfiguration.
func (c *Coordinator) updateLoad(camera *cameraState) {
	var pair record.Configuration
	switch {
	case camera.record == nil:
	case camera.proposal != nil && camera.proposal.Revision == camera.record.Revision:
		pair = camera.proposal.Configuration
	case camera.requestedConfiguration.IsAssigned():
		pair = camera.requestedConfiguration
	default:
		pair = camera.record.Configuration
	}
	c.view.MoveLoad(camera.countedConfiguration, pair)
	camera.countedConfiguration = pair
}
