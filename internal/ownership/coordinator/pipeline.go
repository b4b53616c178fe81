package coordinator

import (
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

const (
	// maxRequestCameras is the number of cameras in one request to the control store.
	maxRequestCameras = 256
	// maxOpenRequests is the number of open requests at which no further read starts. Commits always
	// start at once, because their cameras are sealed.
	maxOpenRequests = 4
	// retryInterval is the wait after a failed request.
	retryInterval = 100 * time.Millisecond
)

// Request is a linearizable read of the records of Cameras or, if Proposals is set, an independent
// compare-and-swap of each on its Revision.
type Request struct {
	Cameras   []media.CameraID
	Proposals []*record.Record
	// Origin is the argument of SubmitEditFrom that all Proposals share, or nil.
	Origin any

	startedAt media.Instant
}

// Result is the outcome of a Request for one camera.
type Result struct {
	// Record is the camera's record after the request, or nil if it has none.
	Record *record.Record
	// IsApplied reports whether the proposal was written.
	IsApplied bool
}

type phase uint8

const (
	phaseIdle phase = iota
	phaseReading
	phaseSealing
	phaseCommitting
)

type priority uint8

const (
	priorityUrgent priority = iota // edits and watched cameras
	priorityActive
	priorityIdle
	priorityCount
)

// change is the progress of the one change that this process makes to a camera at a time.
type change struct {
	phase    phase
	proposal *record.Record
	reason   Reason
	retryAt  media.Instant
	// endingPairs are the pairs whose seals are awaited in phaseSealing.
	endingPairs               []record.Pair
	sealDeadline, sealRetryAt media.Instant
}

// pipeline batches the steps of all cameras' changes.
type pipeline struct {
	readQueues       [priorityCount][]*cameraState
	sealingCameras   []*cameraState
	commitQueue      []*cameraState
	openRequestCount int
	outage           controlOutage
	outbox           map[mesh.NodeID]*message
}

// evaluateCamera queues a read if the camera's record should change.
func (c *Coordinator) evaluateCamera(camera *cameraState) {
	if camera.phase != phaseIdle || !c.checkOrSchedule(camera.retryAt) {
		return
	}
	if len(camera.commands) == 0 {
		next, reason := c.planChange(camera)
		if next == nil || (reason == ReasonHandOver && !c.takeHandOverToken(camera)) {
			return
		}
	}
	queue := &c.readQueues[priorityIdle]
	if camera.isWatched() || len(camera.commands) > 0 {
		queue = &c.readQueues[priorityUrgent]
	} else if camera.status.IsActive || camera.isClaimed {
		queue = &c.readQueues[priorityActive]
	}
	camera.phase = phaseReading
	*queue = append(*queue, camera)
}

func (c *Coordinator) queueCommit(camera *cameraState) {
	camera.phase = phaseCommitting
	c.commitQueue = append(c.commitQueue, camera)
}

func (c *Coordinator) finishChange(camera *cameraState) {
	camera.phase, camera.proposal, camera.readCommandCount = phaseIdle, nil, 0
	c.updateLoad(camera)
	c.evaluateCamera(camera)
}

// flushEffects sends the queued messages and starts the queued requests.
func (c *Coordinator) flushEffects() {
	c.sendOutbox()
	commitByOrigin := map[any]*Request{}
	for _, camera := range c.commitQueue {
		request := commitByOrigin[camera.getOrigin()]
		if request == nil || len(request.Cameras) == maxRequestCameras {
			request = &Request{Origin: camera.getOrigin()}
			commitByOrigin[request.Origin] = request
			c.startRequest(request)
		}
		request.Cameras, request.Proposals = append(request.Cameras, camera.id), append(request.Proposals, camera.proposal)
	}
	c.commitQueue = nil
	for index := range c.readQueues {
		for queue := &c.readQueues[index]; len(*queue) > 0 && c.openRequestCount < maxOpenRequests; {
			count := min(len(*queue), maxRequestCameras)
			request := &Request{}
			for _, camera := range (*queue)[:count] {
				camera.readCommandCount = len(camera.commands)
				request.Cameras = append(request.Cameras, camera.id)
			}
			*queue = (*queue)[count:]
			c.startRequest(request)
		}
	}
}

func (c *Coordinator) startRequest(request *Request) {
	c.openRequestCount++
	request.startedAt = c.now
	c.effects.Requests = append(c.effects.Requests, request)
}

// HandleResponse continues the changes of request. If err is nil, results has one element per camera.
// A commit that failed may still be applied later; its record then arrives like any other.
func (c *Coordinator) HandleResponse(now media.Instant, request *Request, results []Result, err error) {
	c.now = now
	c.openRequestCount--
	c.outage.observeResponse(request.startedAt, now, err)
	if err != nil {
		c.statistics.FailedRequests++
	}
	for index, id := range request.Cameras {
		camera := c.cameras[id]
		if err != nil {
			camera.retryAt = now.Add(retryInterval)
			if request.Origin != nil {
				c.completeFirstCommand(camera, camera.record, err) // The error may concern only this origin.
			} else {
				c.completeCommands(camera, false, err)
			}
			c.finishChange(camera)
			continue
		}
		result := results[index]
		if result.Record != nil {
			c.applyRecord(result.Record)
		} else {
			// The watch has yet to deliver the deletion.
			camera.retryAt = now.Add(retryInterval)
		}
		if result.IsApplied && camera.reason == ReasonEdit {
			// A later record may have undone the edit already, which must not apply it again.
			c.completeFirstCommand(camera, result.Record, nil)
		}
		c.completeCommands(camera, result.Record != nil, nil)
		switch {
		case result.Record == nil:
			c.finishChange(camera)
		case request.Proposals == nil:
			c.proposeChange(camera)
		default:
			c.finishCommit(camera, result)
		}
	}
	c.flushEffects()
}

func (c *Coordinator) proposeChange(camera *cameraState) {
	if camera.proposal, camera.reason = c.planChange(camera); camera.proposal == nil {
		c.finishChange(camera)
		return
	}
	c.updateLoad(camera)
	c.sealAndCommit(camera)
}

func (c *Coordinator) finishCommit(camera *cameraState, result Result) {
	if result.IsApplied {
		c.statistics.Changes[camera.reason]++
		for _, node := range c.view.ReachablePeers() {
			outgoing := c.getOrCreateOutgoing(node)
			outgoing.Announcements = append(outgoing.Announcements, *result.Record)
		}
	} else {
		c.statistics.Conflicts++
	}
	c.finishChange(camera)
}
