package shard

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// wakeInterval is the time between the acks that tell an idle agent of a viewer, until it answers.
	wakeInterval = 100 * time.Millisecond
	// maxSourceLag is how long after its capture a frame may reach the spool.
	maxSourceLag = 5 * time.Second
)

// uploadState is what a session knows of its agent's uploads.
type uploadState struct {
	directive wire.UploadDirective
	// agentUpload is from the session's latest status. It is nil before the first, and if the agent follows no directive.
	agentUpload *wire.UploadStatus
	// isIdle says that the agent sends only heartbeats.
	isIdle     bool
	nextWakeAt media.Instant
	// hasCompletions says that Group.completions has an entry for the camera.
	hasCompletions bool
}

// IsUploaded reports whether the camera's enrolled device has a session with this process, and has said that it has no frame of
// the request left. requestID is one of the camera's UploadDirective.
func (g *Group) IsUploaded(camera media.CameraID, requestID uint32) bool {
	completed, isFound := g.completions.Load(camera)
	return isFound && slices.Contains(completed.([]uint32), requestID)
}

// refreshDirective tells the agent of a change in its directive or its desired state.
func (c *camera) refreshDirective() {
	s := c.session
	if s == nil {
		return
	}
	if s.readDirective() && s.isDirectiveOutdated() {
		s.sendNotice(wire.Notice{})
	}
	s.refreshDesiredState()
}

// readDirective reports whether the directive has changed.
func (s *session) readDirective() bool {
	getDirective := s.camera.shard.config.UploadDirective
	if getDirective == nil {
		return false
	}
	previous := s.directive.Checksum
	s.directive = getDirective(s.camera.id)
	s.directive.Requests = s.directive.Requests[:min(len(s.directive.Requests), wire.MaxRequests)]
	s.directive.Checksum = s.directive.ComputeChecksum()
	return s.directive.Checksum != previous
}

func (s *session) isDirectiveOutdated() bool {
	return s.directive.Checksum != 0 && s.agentUpload != nil && s.agentUpload.DirectiveChecksum != s.directive.Checksum
}

// observeUpload takes the upload state from a status that arrived at the cluster time now.
func (s *session) observeUpload(now media.Timestamp, status *wire.AgentStatus) {
	s.agentUpload = status.Upload
	s.setIdle(status.Upload != nil && status.Upload.IsIdle)
	var completed []uint32
	for _, request := range s.directive.Requests {
		if request.ID != 0 && !s.grant.Provisional && !s.isDirectiveOutdated() && isRequestComplete(now, status, request) {
			completed = append(completed, request.ID)
		}
	}
	s.publishCompletions(completed)
}

func isRequestComplete(now media.Timestamp, status *wire.AgentStatus, request wire.FootageRequest) bool {
	if status.Upload == nil { // Such an agent uploads everything in order.
		return now.Sub(request.End) > maxSourceLag && !slices.ContainsFunc(status.Pending, media.TimeRange{Start: request.Start, End: request.End}.Overlaps)
	}
	return slices.ContainsFunc(status.Upload.Requests, func(progress wire.RequestProgress) bool {
		return progress.ID == request.ID && progress.State == wire.RequestComplete
	})
}

func (s *session) publishCompletions(completed []uint32) {
	if completions := &s.camera.shard.group.completions; len(completed) > 0 {
		completions.Store(s.camera.id, completed)
	} else if s.hasCompletions {
		completions.Delete(s.camera.id)
	}
	s.hasCompletions = len(completed) > 0
}

// CountIdleCameras returns the number of sessions whose agents sent only heartbeats when they were last heard.
func (g *Group) CountIdleCameras() int { return int(g.idleCameraCount.Load()) }

func (s *session) setIdle(isIdle bool) {
	sh := s.camera.shard
	switch {
	case isIdle == s.isIdle:
	case isIdle:
		sh.group.idleCameraCount.Add(1)
	default:
		sh.group.idleCameraCount.Add(-1)
		s.receiver.DiscardMeasurements()
	}
	s.isIdle = isIdle
}

// extendIdleStatus adds what an idle agent has captured between its last status and its last heartbeat, when no further status may come.
// Such an agent reports at once that its video has stopped.
func (c *camera) extendIdleStatus() {
	agent := &c.status.Agent
	if c.session == nil || !c.session.isIdle || !agent.HasRecentVideo() || len(agent.Pending) == 0 {
		return
	}
	clusterTime, _ := c.shard.config.Network.ClusterTime()
	lastContact := clusterTime.Add(c.lastContactAt.Sub(c.shard.now))
	if elapsed := lastContact.Sub(c.status.AgentReportedAt); elapsed > 0 && elapsed < 2*wire.IdleStatusInterval {
		addedBytes := uint64(elapsed.Seconds() * float64(agent.CaptureKbps) * 1000 / 8)
		agent.BacklogFrames += uint64(float64(agent.BacklogFrames) * float64(addedBytes) / float64(agent.BacklogBytes+1))
		agent.BacklogBytes += addedBytes
		agent.Pending = slices.Clone(agent.Pending) // Earlier copies of the status share the list.
		newest := &agent.Pending[len(agent.Pending)-1]
		newest.End, c.status.AgentReportedAt = max(newest.End, lastContact), lastContact
	}
}

// handleHeartbeat repeats a notice that the agent needs and may have missed.
func (s *session) handleHeartbeat(heartbeat wire.Heartbeat) {
	sh := s.camera.shard
	if s.setIdle(true); heartbeat.Fix.Position != nil {
		clusterTime, _ := sh.config.Network.ClusterTime()
		s.camera.status.observeFrame(clusterTime, &media.Frame{Track: media.TrackPosition, CaptureTime: heartbeat.Fix.Time, Payload: heartbeat.Fix.Position})
	}
	if s.isDirectiveOutdated() || s.isAgentBehind() || sh.lacksQuorum {
		s.sendNotice(wire.Notice{NoQuorum: sh.lacksQuorum})
	}
	s.repeatOffer()
}

// wakeAgent tells an idle agent on all of its paths that it is watched.
func (s *session) wakeAgent() {
	if c := s.camera; s.isIdle && c.isConnected && c.shard.now >= s.nextWakeAt {
		s.nextWakeAt = c.shard.now.Add(wakeInterval)
		s.receiver.RequestAckOnAllPaths()
		c.scheduleTimers()
	}
}
