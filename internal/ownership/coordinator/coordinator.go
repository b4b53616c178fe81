// Package coordinator decides who serves each camera: takeovers and hand-overs by a promise, and by a commit first claims,
// replacements of members, moves and operators' edits.
//
// A promise changes the owner within a configuration, in one round trip between members and without the control store. See promise.go.
//
// Every other change takes the same steps: a linearizable read, a compare-and-swap that lists the replaced configuration, and an
// announcement, which seals that configuration at each node that applies it. The new owner serves, and an edit succeeds, once it has
// ended. See seal.go. Nothing is sealed before its commit, so a change that loses the quorum stops no camera.
//
// No input visits every camera: a timeout visits its own, and a change of view those of the affected groups.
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
	// Changes counts the committed changes that this process proposed, and the promised epochs that it started.
	Changes                                      [ReasonCount]uint64
	Conflicts, FailedRequests, MalformedMessages uint64
	// Announcements counts the records sent to other nodes.
	Announcements uint64
	// MemberCameras counts the records that name this process.
	MemberCameras int
	// UnsealedCameras counts the records that have unsealed epochs.
	UnsealedCameras int
	// HighEpochCameras counts the assigned records that have used three quarters of their epochs.
	HighEpochCameras int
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
	index          groupIndex
	cameras        map[media.CameraID]*cameraState
	// waitingCameras are evaluated at each change of view.
	waitingCameras []*cameraState
	timers         timerHeap
	// watchRevision is the revision up to which ApplyUpdate has delivered every change.
	watchRevision control.Revision
	// observedRevision is a revision that the view's node table is known to include.
	observedRevision control.Revision
	hasViewChanged   bool
	// votersReachedAt is when the mesh last began to reach most voters, or media.Never while it does not.
	votersReachedAt media.Instant

	proposals proposalQueue
	outbox    outbox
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
		index:     groupIndex{groups: map[groupKey]*memberGroup{}, nextScanAt: media.Never, takenOverAt: map[mesh.NodeID]media.Instant{}},
		outbox:    outbox{notices: map[noticeKey]noticeOptions{}, messages: map[messageKey]*message{}},
	}
}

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
	c.runProposalQueue()
	c.flushEffects()
}

// NextTickAt returns the time of the next timeout, which is at most moveInterval after the last Tick.
func (c *Coordinator) NextTickAt() media.Instant {
	if c.hasViewChanged || !c.proposals.isEmpty() {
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
	if c.votersReachedAt = min(c.votersReachedAt, now); mesh.LacksMostVoters(c.self.Node, observation.Nodes, observation.Links) {
		c.votersReachedAt = media.Never
	}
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
			camera.isClaimed, camera.requestedConfiguration = false, record.Configuration{}
			c.setRecord(camera, nil)
			c.evaluateCamera(camera)
		}
	}
	c.watchRevision = revision
}

// applyRecord applies a committed record from any source.
func (c *Coordinator) applyRecord(committed *record.Record) {
	if known := c.records.Get(committed.Camera); known == nil || committed.Revision > known.Revision || committed.Epoch > known.Epoch {
		camera := c.getOrCreateCamera(committed.Camera)
		c.mergeRecord(camera, committed)
		c.evaluateCamera(camera)
	}
}

// mergeRecord keeps the later revision of the known record and committed, and the later epoch if they have the same configuration.
func (c *Coordinator) mergeRecord(camera *cameraState, committed *record.Record) {
	known := camera.record
	isNewer := committed.Revision > c.watchRevision && (known == nil || committed.Revision > known.Revision)
	switch isSame := known != nil && known.IsSameAs(committed.Configuration); {
	case isNewer && isSame:
		c.replaceRecord(camera, committed.AtEpoch(known.Epoch))
	case isNewer:
		c.observeProgress(known, committed)
		camera.firstSealRequestAt, camera.nextSealRequestAt = 0, 0
		c.replaceRecord(camera, committed)
	case isSame:
		c.advanceEpoch(camera, committed.Epoch)
	}
}

// replaceRecord drops the intents that next makes obsolete.
func (c *Coordinator) replaceRecord(camera *cameraState, next *record.Record) {
	previous := camera.record
	if previous == nil || previous.Configuration != next.Configuration {
		camera.epochAppliedAt, camera.status.IsSynchronized, camera.promises = c.now, false, promises{}
		camera.isClaimed, camera.isSending, camera.requestedConfiguration, camera.adoption = false, false, record.Configuration{}, adoption{}
		if previous != nil && previous.IsAssigned() && previous.Owner != next.Owner {
			camera.ownerChanges.addChange(c.now)
		}
		if !next.HasMember(c.self) {
			camera.wakeAt = media.Never // A member's timer can be minutes away. The next evaluation sets those that still apply.
		}
		if next.IsEpochAhead && next.Owner == c.self {
			c.statistics.Changes[ReasonPromise]++
		}
	}
	if previous != nil && previous.KeyGeneration != next.KeyGeneration {
		camera.isClaimed, camera.newSpool, camera.hasCopiedSpool = false, 0, false
	}
	c.setRecord(camera, next)
}

func (c *Coordinator) setRecord(camera *cameraState, next *record.Record) {
	c.countRecord(camera.record, -1)
	c.countRecord(next, 1)
	c.index.visitGroups(camera.record, func(group *memberGroup) { delete(group.cameras, camera.id) })
	c.index.visitGroups(next, func(group *memberGroup) { group.cameras[camera.id] = camera.epochAppliedAt })
	camera.record = next
	c.records.Set(camera.id, next)
	c.updateLoad(camera)
	c.concludeEnds(camera)
	c.emitUpdate(camera)
}

func (c *Coordinator) countRecord(counted *record.Record, count int) {
	if counted != nil && counted.HasMember(c.self) {
		c.statistics.MemberCameras += count
	}
	if counted != nil && counted.IsAssigned() && counted.Epoch > media.MaxEpoch/4*3 {
		c.statistics.HighEpochCameras += count
	}
	if counted != nil && len(counted.Unsealed) > 0 {
		c.statistics.UnsealedCameras += count
	}
}

// updateLoad recomputes camera.countedConfiguration.
func (c *Coordinator) updateLoad(camera *cameraState) {
	var counted record.Configuration
	switch {
	case camera.record == nil:
	case camera.proposal != nil && camera.proposal.Revision == camera.record.Revision && camera.reason != ReasonMetadata:
		counted = camera.proposal.Configuration
	case camera.requestedConfiguration.IsAssigned():
		counted = camera.requestedConfiguration
	default:
		counted = camera.record.Configuration
	}
	c.view.MoveLoad(camera.countedConfiguration, counted)
	camera.countedConfiguration = counted
}
