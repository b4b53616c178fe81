package coordinator

import (
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/placement"
)

// The control store serves all nodes in the order of arrival. So that a watched camera of one node does not wait for the
// others' background changes, those are read in small requests, of which few are open.
const (
	// maxRequestCameras is the number of cameras in one request to the control store.
	maxRequestCameras = 256
	// backgroundCameras is divided among the cluster's nodes to give the size of a background request, which is at least
	// minBackgroundRequestCameras.
	backgroundCameras           = 4096
	minBackgroundRequestCameras = 32
	// After a failed request, background reads wait for a time that doubles from retryInterval up to maxRetryInterval.
	retryInterval       = 100 * time.Millisecond
	maxRetryInterval    = 800 * time.Millisecond
	slowRequestDuration = 500 * time.Millisecond
)

// priority orders the changes. Those from priorityActive on are background changes.
type priority uint8

const (
	priorityWatched priority = iota
	priorityEdit
	priorityActive
	priorityIdle
	priorityCount
)

// readQueue holds the cameras whose change has not started.
type readQueue struct {
	// queues may hold cameras that have since been promoted to another.
	queues [priorityCount][]*cameraState
	// openCounts counts the open reads and commits.
	openCounts       [priorityCount]int
	backoff          time.Duration
	nextBackgroundAt media.Instant
	// calmAt follows the last slow or failed response.
	calmAt media.Instant
}

// getPriority returns the priority of a change for reason.
func (s *cameraState) getPriority(reason Reason) priority {
	switch {
	case (reason == ReasonRebalance || reason == ReasonMetadata && s.newSpool == 0 && !s.awaitsSeals) && len(s.commands) == 0:
		return priorityIdle
	case reason == ReasonReplacement && len(s.commands) == 0 && s.status.IsActive:
		return priorityActive
	case s.isWatched():
		return priorityWatched
	case len(s.commands) > 0:
		return priorityEdit
	case s.status.IsActive || s.isClaimed || s.isSending || s.adoption.expiresAt != 0:
		return priorityActive
	default:
		return priorityIdle
	}
}

// queueRead queues the camera, or promotes it if it is queued.
func (q *readQueue) queueRead(camera *cameraState, reason Reason) {
	if next := camera.getPriority(reason); camera.phase != phaseQueued || next < camera.priority {
		camera.phase, camera.priority = phaseQueued, next
		q.queues[next] = append(q.queues[next], camera)
	}
}

// canStartRead limits the open requests. A commit follows its read at once.
func (c *Coordinator) canStartRead(p priority) bool {
	const maxOpenRequests, maxOpenBackgroundRequests = 4, 2
	open := &c.reads.openCounts
	if p < priorityActive {
		return open[p] < maxOpenRequests
	}
	return open[priorityWatched] == 0 && open[priorityActive]+open[priorityIdle] < maxOpenBackgroundRequests && c.now >= c.reads.nextBackgroundAt
}

func (c *Coordinator) startReads() {
	for p := range priorityCount {
		limit := maxRequestCameras
		if p >= priorityActive {
			limit = min(max(backgroundCameras/max(c.view.CountNodes(), 1), minBackgroundRequestCameras), limit)
		}
		for queue := &c.reads.queues[p]; len(*queue) > 0 && c.canStartRead(p); {
			request := &Request{priority: p}
			for len(*queue) > 0 && len(request.Cameras) < limit {
				camera := (*queue)[0]
				if (*queue)[0], *queue = nil, (*queue)[1:]; camera.phase == phaseQueued && camera.priority == p && c.startRead(camera) {
					request.Cameras = append(request.Cameras, camera.id)
				}
			}
			if len(request.Cameras) > 0 {
				c.startRequest(request)
			}
		}
	}
}

// startRead returns false if the reason for the change has ended while the camera was queued.
func (c *Coordinator) startRead(camera *cameraState) bool {
	if next, _ := c.planChange(camera); next == nil && len(camera.commands) == 0 {
		c.finishChange(camera)
		return false
	}
	camera.phase, camera.readCommandCount = phaseReading, len(camera.commands)
	return true
}

func (q *readQueue) observeResponse(now media.Instant, request *Request, err error) {
	if err != nil || now.Sub(request.startedAt) > slowRequestDuration {
		q.calmAt = now.Add(placement.StableDuration)
	}
	q.openCounts[request.priority]--
	switch {
	case err == nil:
		q.backoff, q.nextBackgroundAt = 0, 0
	case request.Origin == nil:
		q.backoff = min(max(2*q.backoff, retryInterval), maxRetryInterval)
		q.nextBackgroundAt = request.startedAt.Add(q.backoff)
	}
}

func (q *readQueue) isBusy() bool { return q.openCounts != [priorityCount]int{} }
