package coordinator

import (
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

// Request is a linearizable read of the records of Cameras or, if Proposals is set, an independent
// compare-and-swap of each on its Revision.
type Request struct {
	Cameras   []media.CameraID
	Proposals []*record.Record
	// Origin is the argument of SubmitEditFrom that all Proposals share, or nil.
	Origin any
	// NewConfigurations are the Proposals that may name other members. control.NodeTable.Bind must succeed for them before the commit.
	NewConfigurations []*record.Record

	priority  priority
	startedAt media.Instant
}

// IsWatched reports whether viewers wait for the request's cameras.
func (r *Request) IsWatched() bool { return r.priority == priorityWatched }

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
	phaseQueued
	phaseReading
	phaseCommitting
)

// change is the progress of the one change that this process makes to a camera at a time.
type change struct {
	phase    phase
	priority priority
	proposal *record.Record
	reason   Reason
	retryAt  media.Instant
	// informedNodes get the announcement: the old and the new members, and the node that asked for an adoption. The others
	// have the watch, and a member tells any that still use the old members.
	informedNodes []mesh.NodeID
}

// pipeline batches the steps of all cameras' changes.
type pipeline struct {
	reads       readQueue
	commitQueue []*cameraState
}

// evaluateCamera takes every step that is due for the camera. It may release the camera's state.
func (c *Coordinator) evaluateCamera(camera *cameraState) {
	c.statistics.Evaluations++
	if c.concludeEnds(camera); camera.record != nil {
		if camera.awaitsSeals && camera.hasPreviousEnded() {
			c.emitUpdate(camera)
		}
		if camera.record.HasMember(c.self) {
			c.evaluatePromises(camera)
		}
		c.requestSeals(camera)
	}
	c.completeCommittedCommands(camera, nil)
	switch {
	case camera.phase == phaseQueued:
		_, reason := c.planChange(camera)
		c.reads.queueRead(camera, reason)
	case camera.phase == phaseIdle && c.checkOrSchedule(camera, camera.retryAt):
		c.startChange(camera)
	}
	c.settleCamera(camera)
}

func (c *Coordinator) startChange(camera *cameraState) {
	switch next, reason := c.planChange(camera); {
	case len(camera.commands) > 0:
		c.reads.queueRead(camera, reason)
	case next == nil:
		c.delegateCamera(camera)
	case c.canOmitRead(camera, reason):
		camera.priority = min(camera.getPriority(reason), priorityEdit)
		c.proposeChange(camera)
	case reason != ReasonHandOver || c.takeHandOverToken(camera):
		c.reads.queueRead(camera, reason)
	}
}

// canOmitRead reports whether somebody waits for a change, and this process has no reason to doubt its quorum. The read is not needed
// for safety. It keeps a proposal that was planned during an outage from being committed after it.
func (c *Coordinator) canOmitRead(camera *cameraState, reason Reason) bool {
	isAwaited := reason == ReasonMetadata && len(camera.committedCommands) > 0 ||
		reason == ReasonTakeover && camera.isWatched() && !camera.record.HasStandby()
	return isAwaited && c.view.ReachesMajority() && c.reads.backoff == 0
}

func (c *Coordinator) finishChange(camera *cameraState) {
	camera.phase, camera.proposal, camera.informedNodes, camera.readCommandCount = phaseIdle, nil, nil, 0
	c.updateLoad(camera)
	c.evaluateCamera(camera)
}

// flushEffects sends the queued messages and starts the queued requests.
func (c *Coordinator) flushEffects() {
	type commitKey struct {
		origin   any
		priority priority
	}
	commits := map[commitKey]*Request{}
	for _, camera := range c.commitQueue {
		key := commitKey{camera.getOrigin(), camera.priority}
		request := commits[key]
		if request == nil || len(request.Cameras) == maxRequestCameras {
			request = &Request{Origin: key.origin, priority: key.priority}
			commits[key] = request
			c.startRequest(request)
		}
		request.Cameras, request.Proposals = append(request.Cameras, camera.id), append(request.Proposals, camera.proposal)
		if camera.reason != ReasonEdit && camera.reason != ReasonMetadata {
			request.NewConfigurations = append(request.NewConfigurations, camera.proposal)
		}
	}
	c.commitQueue = nil
	c.startReads()
	c.sendOutbox()
}

func (c *Coordinator) startRequest(request *Request) {
	c.reads.openCounts[request.priority]++
	request.startedAt = c.now
	c.effects.Requests = append(c.effects.Requests, request)
}

// HandleResponse continues the changes of request. If err is nil, results has one element per camera.
// A commit that failed may still be applied later; its record then arrives like any other.
func (c *Coordinator) HandleResponse(now media.Instant, request *Request, results []Result, err error) {
	c.now = now
	c.reads.observeResponse(now, request, err)
	if err != nil {
		c.statistics.FailedRequests++
	}
	for index, id := range request.Cameras {
		camera := c.cameras[id]
		if err != nil {
			camera.retryAt = now.Add(retryInterval)
			c.completeCommittedCommands(camera, err)
			if request.Origin != nil {
				c.completeFirstCommand(camera, err) // The error may concern only this origin.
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
			c.completeFirstCommand(camera, nil)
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
	camera.proposal.IsEpochAhead = false
	if camera.reason != ReasonMetadata || camera.newSpool != 0 || camera.awaitsSeals {
		camera.informedNodes = []mesh.NodeID{camera.adoption.requester}
		for _, member := range camera.proposal.ListMembers() {
			camera.informedNodes = append(camera.informedNodes, member.Node)
		}
		for _, node := range c.listAliveNodes(camera.record.Configuration) {
			camera.informedNodes = append(camera.informedNodes, node.Info.ID)
		}
	}
	camera.phase, c.commitQueue = phaseCommitting, append(c.commitQueue, camera)
}

func (c *Coordinator) finishCommit(camera *cameraState, result Result) {
	if result.IsApplied {
		c.statistics.Changes[camera.reason]++
		c.announceRecord(camera.id, camera.informedNodes...)
	} else {
		c.statistics.Conflicts++
	}
	c.finishChange(camera)
}
