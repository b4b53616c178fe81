package deterministic

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wire"
)

const (
	// uploadWarmup lets the cameras become idle and collect a backlog before the faults.
	uploadWarmup            = 4 * time.Second
	completionCheckInterval = 100 * time.Millisecond
	maxDirectiveDelay       = 300 * time.Millisecond
)

// uploadControl stands in for the control state of one camera's policy and footage requests.
type uploadControl struct {
	directive     wire.UploadDirective
	lastRequestID uint32
	completions   []completion
}

// completion is a request that an owner has called uploaded, with the frames that were acknowledged by then.
type completion struct {
	wire.FootageRequest
	acknowledged media.SequenceSet
	// captureCount is the number of frames that existed by then. An offline run with a wrong clock can date later ones within the request.
	captureCount int
}

// RunUploadSeed is RunSeed with on-demand cameras, viewers that come and go, footage requests, alerts and changes of policy.
func RunUploadSeed(seed uint64, trace io.Writer) (Summary, error) {
	random := rand.New(rand.NewPCG(seed, 4))
	config := Config{
		Seed: seed, NodeCount: 3 + random.IntN(3), CameraCount: 1 + random.IntN(3),
		IsLoadBalanced: random.IntN(2) == 0, HasFurtherTracks: random.IntN(2) == 0, ViewersFollowQuorum: true, Trace: trace,
	}
	if random.IntN(3) == 0 {
		config.NodeCount, config.SubclusterCount, config.DomainCount, config.SiteRoundTrip = 6, 2, 3, 20*time.Millisecond
	}
	return newSimulation(config).runUploadScenario(faults)
}

func (s *Simulation) runUploadScenario(kinds []fault) (Summary, error) {
	s.writeTrace("%+v", s.config)
	for _, c := range s.cameras {
		c.viewer.setAway(true)
		c.setPolicy(wire.UploadPolicy{IsOnDemand: true})
	}
	s.scheduleEvery(completionCheckInterval, s.completeRequests)
	s.runFor(uploadWarmup)
	lastEnd := s.scheduleFaultsFrom(kinds)
	for start := time.Duration(0); start < faultPeriod; start += s.drawDuration(0, time.Second) {
		s.scheduleAfter(start, func() { s.drawCamera().changeUpload() })
	}
	s.runFor(max(lastEnd, faultPeriod))
	return s.finishUploadRun()
}

func (c *camera) changeUpload() {
	s := c.sim
	switch choice := s.random.IntN(10); {
	case choice < 4:
		end := s.getClusterTime().Add(-s.drawDuration(0, s.now.Sub(0)))
		c.upload.lastRequestID++
		request := wire.FootageRequest{ID: c.upload.lastRequestID, Start: end.Add(-s.drawDuration(time.Millisecond, 3*time.Second)), End: end}
		s.writeTrace("camera %d gets request %d for %v to %v", c.id, request.ID, request.Start.Sub(startTime), request.End.Sub(startTime))
		c.setRequests(append(slices.Clone(c.upload.directive.Requests), request))
	case choice < 7:
		s.writeTrace("the viewer of camera %d is away: %v", c.id, !c.viewer.isAway)
		c.viewer.setAway(!c.viewer.isAway)
	case choice < 8 && c.agent.core != nil:
		s.writeTrace("camera %d raises an alert", c.id)
		payload := media.Marker{Kind: media.MarkerAlert}.Encode()
		_, err := c.agent.core.Capture(s.now, core.Sample{Track: media.TrackEvent, Keyframe: true, Captured: s.now, Payload: payload})
		s.requireSuccess(err)
		c.agent.sendDatagrams()
	default:
		c.setPolicy([...]wire.UploadPolicy{
			{}, {IsOnDemand: true}, {IsOnDemand: true, UploadWithin: 3 * time.Second}, {ModemBudgetBytes: 1 + s.random.Int64N(40_000)},
		}[s.random.IntN(4)])
	}
}

func (c *camera) setPolicy(policy wire.UploadPolicy) {
	c.sim.writeTrace("camera %d gets the policy %+v", c.id, policy)
	c.upload.directive.Policy = policy
	c.announceDirective()
}

func (c *camera) setRequests(requests []wire.FootageRequest) {
	c.upload.directive.Requests = requests
	c.announceDirective()
}

func (c *camera) announceDirective() {
	for _, n := range c.sim.nodes {
		c.sim.scheduleAfter(c.sim.drawDuration(0, maxDirectiveDelay), func() {
			if p := n.process; p != nil {
				p.shards.ReviewCameras([]media.CameraID{c.id})
			}
		})
	}
}

// completeRequests removes the requests that any running node calls uploaded.
func (s *Simulation) completeRequests() bool {
	for _, c := range s.cameras {
		for _, request := range c.upload.directive.Requests {
			if !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.isRunning() && n.process.shards.IsUploaded(c.id, request.ID) }) {
				continue
			}
			s.writeTrace("request %d of camera %d is complete", request.ID, c.id)
			s.summary.CompletedRequests++
			if c.isAgentEnrolled() && !c.hasCopiedSpool { // A clone that enrolled first, or a copy, answers for its own spool.
				c.upload.completions = append(c.upload.completions, completion{request, slices.Clone(c.acknowledged), len(c.captures)})
			}
			c.setRequests(slices.DeleteFunc(slices.Clone(c.upload.directive.Requests), func(open wire.FootageRequest) bool { return open == request }))
		}
	}
	return true
}

func (c *camera) isAgentEnrolled() bool {
	return c.agent.core != nil && c.agent.core.SpoolID() == c.getRecord().EnrolledSpool
}

// finishUploadRun requires the requests to complete and the cameras to become idle under on_demand, a viewer to wake each of them,
// and then all that finishRun does under the continuous policy.
func (s *Simulation) finishUploadRun() (Summary, error) {
	for _, c := range s.cameras {
		c.viewer.setAway(true)
		c.setPolicy(wire.UploadPolicy{IsOnDemand: true})
	}
	s.runUntil(recoveryTimeout, s.findBusyCamera)
	wokenAt := s.now
	for _, c := range s.cameras {
		c.viewer.setAway(false)
	}
	s.runUntil(recoveryTimeout, func() error { return s.findDegradedCamera(wokenAt) })
	captures := map[media.CameraID][]capture{}
	for _, c := range s.cameras {
		captures[c.id] = slices.Clone(c.captures)
		c.setPolicy(wire.UploadPolicy{})
	}
	if _, err := s.finishRun(); err == nil {
		for _, c := range s.cameras {
			c.checkCompletions(captures[c.id])
		}
	}
	return s.summary, s.err
}

func (s *Simulation) findBusyCamera() error {
	for _, c := range s.cameras {
		if c.isChangingKey || c.agent.core == nil {
			return fmt.Errorf("the agent of camera %d is not running with its current key", c.id)
		}
		status := c.agent.core.Status(s.now)
		if !status.Connected || !status.Upload.IsIdle || status.Upload.DirectiveChecksum != c.upload.directive.ComputeChecksum() {
			return fmt.Errorf("camera %d is not idle under its directive: connected %v, %+v", c.id, status.Connected, *status.Upload)
		}
		for _, request := range status.Upload.Requests {
			if request.State != wire.RequestBlocked && (request.State != wire.RequestComplete || c.isAgentEnrolled()) {
				return fmt.Errorf("camera %d has the open request %+v", c.id, request)
			}
		}
	}
	return nil
}

// checkCompletions reports a frame that the recording dates within a request, and that had no ack when the request was complete.
func (c *camera) checkCompletions(captures []capture) {
	for _, completed := range c.upload.completions {
		// A crash can make an agent send one capture under two sequences.
		wasAcknowledged := map[uint32]bool{}
		for _, n := range c.sim.nodes {
			c.sim.requireSuccess(store.ScanFrames(n.disk.fileSystem, dataDirectories, func(frame media.Frame) {
				if frame.Camera == c.id && frame.Track != media.TrackEvent && frame.CaptureTime >= completed.Start && frame.CaptureTime < completed.End {
					index := binary.BigEndian.Uint32(frame.Payload)
					wasAcknowledged[index] = wasAcknowledged[index] || completed.acknowledged.Contains(frame.Sequence)
				}
			}))
		}
		for index, captured := range captures[:min(completed.captureCount, len(captures))] {
			if isAcknowledged, isInRequest := wasAcknowledged[uint32(index)]; captured.isRequired && isInRequest && !isAcknowledged {
				c.sim.reportViolation("false_completion", "camera %d: request %d lacked the frame captured at %v", c.id, completed.ID, captured.at.Sub(0))
			}
		}
	}
}

// setAway ends the viewer's subscription, or lets it connect again.
func (v *viewer) setAway(isAway bool) {
	if v.isAway = isAway; isAway && v.process != nil {
		v.process.deliverInput(v.connection.Close)
		v.process, v.connection = nil, nil
	}
}
