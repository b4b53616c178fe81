package coordinator

import (
	"container/heap"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/ownership/replication"
)

// cameraState is the work that is outstanding on one camera. It exists only while there is some, or while this process is a member.
type cameraState struct {
	id media.CameraID
	// record is nil if the camera is not known to exist.
	record *record.Record
	// epochAppliedAt is when this process learned of record.Configuration.
	epochAppliedAt media.Instant
	ownerChanges   ownerChangeCount
	// countedConfiguration is the one under which the view counts the camera: the requested or proposed one
	// if there is one, so that the choices within a batch see each other.
	countedConfiguration record.Configuration
	// status is from the latest Report.
	status replication.Status
	// wakeAt is the camera's earliest timer, or media.Never.
	wakeAt media.Instant
	// These say that Coordinator.waitingCameras, balancer.tokenQueue and Coordinator.proposals list the camera.
	isWaiting, isAwaitingToken, isAwaitingProposalToken bool

	intents
	promises
	seals
	change
}

// getOrCreateCamera returns the camera's state. A later evaluateCamera releases a state that is not needed.
func (c *Coordinator) getOrCreateCamera(id media.CameraID) *cameraState {
	camera := c.cameras[id]
	if camera == nil {
		camera = &cameraState{id: id, record: c.records.Get(id), wakeAt: media.Never}
		if camera.retryAt = c.now; camera.record != nil {
			camera.epochAppliedAt, camera.countedConfiguration = c.index.findAppliedTime(camera.record), camera.record.Configuration
		}
		c.cameras[id] = camera
	}
	return camera
}

// settleCamera lists a camera whose intents depend on the view, and releases the state of one that a new state would equal.
func (c *Coordinator) settleCamera(camera *cameraState) {
	isMember := camera.record != nil && camera.record.HasMember(c.self)
	hasCommands := len(camera.commands)+len(camera.committedCommands) > 0
	switch {
	case camera.isWaiting:
	case camera.isClaimed || camera.requestedConfiguration.IsAssigned() || len(camera.committedCommands) > 0 || camera.awaitsSeals,
		c.now < max(camera.adoption.expiresAt, camera.receivedUntil, camera.ownerMissedUntil):
		camera.isWaiting, c.waitingCameras = true, append(c.waitingCameras, camera)
	case !isMember && !hasCommands && camera.phase == phaseIdle && camera.wakeAt == media.Never:
		delete(c.cameras, camera.id)
	}
}

// evaluateWaitingCameras runs after a change of view.
func (c *Coordinator) evaluateWaitingCameras() {
	waiting := c.waitingCameras
	c.waitingCameras = nil
	for _, camera := range waiting {
		camera.isWaiting = false
		c.evaluateListedCamera(camera)
	}
}

// evaluateListedCamera ignores a state that was released while a list referred to it.
func (c *Coordinator) evaluateListedCamera(camera *cameraState) {
	if c.cameras[camera.id] == camera {
		c.evaluateCamera(camera)
	}
}

// timer is outdated unless at equals camera.wakeAt.
type timer struct {
	at     media.Instant
	camera *cameraState
}

// timerHeap implements heap.Interface.
type timerHeap []timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].at < h[j].at }
func (h timerHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *timerHeap) Push(added any)    { *h = append(*h, added.(timer)) }

func (h *timerHeap) Pop() any {
	last := (*h)[len(*h)-1]
	(*h)[len(*h)-1] = timer{}
	*h = (*h)[:len(*h)-1]
	return last
}

// checkOrSchedule reports whether deadline has passed. If not, it schedules an evaluation of the camera for then.
func (c *Coordinator) checkOrSchedule(camera *cameraState, deadline media.Instant) bool {
	if c.now < deadline && deadline < camera.wakeAt {
		camera.wakeAt = deadline
		heap.Push(&c.timers, timer{deadline, camera})
	}
	return c.now >= deadline
}

func (c *Coordinator) runTimers() {
	for len(c.timers) > 0 && c.timers[0].at <= c.now {
		if due := heap.Pop(&c.timers).(timer); due.at == due.camera.wakeAt {
			due.camera.wakeAt = media.Never
			c.evaluateListedCamera(due.camera)
		}
	}
}
