package deterministic

import (
	"fmt"
	"time"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// recoveryTimeout exceeds the agent's longest wait after a refusal.
const recoveryTimeout = 60 * time.Second

// idleDuration exceeds the longest interval at which a member repeats a message.
const idleDuration = 10 * time.Second

// finishRun requires the cluster to recover unaided once the faults have ended: every camera is live,
// and after capture stops, every frame is recorded. It then cuts the power and reads the disks.
func (s *Simulation) finishRun() (Summary, error) {
	s.writeTrace("final checks start")
	startedAt := s.now
	for _, c := range s.cameras {
		c.viewer.setAway(false)
	}
	s.runUntil(recoveryTimeout, func() error { return s.findDegradedCamera(startedAt) })
	for _, c := range s.cameras {
		c.isCapturing = false
	}
	s.runUntil(recoveryTimeout, s.findBacklog)
	if s.requiresIdleEnd {
		s.runUntil(recoveryTimeout, s.findBackgroundWork)
	}
	for _, n := range s.nodes {
		n.killProcess(true)
	}
	if s.err == nil {
		s.checkRecordings()
	}
	return s.summary, s.err
}

// findDegradedCamera describes a camera whose viewer has no timely picture captured after since.
func (s *Simulation) findDegradedCamera(since media.Instant) error {
	for _, c := range s.cameras {
		if c.isChangingKey {
			return fmt.Errorf("key change of camera %d is incomplete", c.id)
		}
		if age := c.viewer.getPictureAge(); age > codec.LiveDeadline || c.viewer.pictureCapturedAt <= since {
			return fmt.Errorf("picture of camera %d is %v old; %s", c.id, age, c.describeState())
		}
		if c.viewer.subscription.FurtherSeries.Contains(media.SeriesAudio) && c.viewer.soundCapturedAt <= since {
			return fmt.Errorf("camera %d has no live audio", c.id)
		}
	}
	return nil
}

func (s *Simulation) findBacklog() error {
	for _, c := range s.cameras {
		if count := c.agent.core.PendingFrames(); count > 0 {
			return fmt.Errorf("camera %d has %d unacknowledged frames; %s", c.id, count, c.describeState())
		}
		if unsealed := c.getRecord().Unsealed; len(unsealed) > 0 {
			return fmt.Errorf("camera %d has unsealed epochs %v", c.id, unsealed)
		}
	}
	return nil
}

// findBackgroundWork describes what keeps a cluster whose cameras capture nothing from its idle cost.
func (s *Simulation) findBackgroundWork() error {
	if s.now.Sub(s.activeAt) < idleDuration {
		return fmt.Errorf("the last request or message of ownership or replication was at %v", s.activeAt.Sub(0))
	}
	for _, c := range s.cameras {
		if current := c.getRecord(); current.HasUnendedConfigurations() || current.Configuration != c.serving {
			return fmt.Errorf("camera %d has the record %v after %v, and %v serves", c.id, current.Configuration, current.Previous, c.serving)
		}
	}
	for _, n := range s.filterNodes((*node).isRunning) {
		if statistics := n.process.coordinator.Statistics(); statistics.TrackedCameras != statistics.MemberCameras {
			return fmt.Errorf("node %d tracks %d cameras, and is a member of %d", n.info.ID, statistics.TrackedCameras, statistics.MemberCameras)
		}
		for _, sh := range n.process.shards.Shards() {
			if usedBytes := sh.Statistics().Replication.MemoryBytes; usedBytes != 0 {
				return fmt.Errorf("a shard of node %d holds %d bytes", n.info.ID, usedBytes)
			}
		}
	}
	return nil
}

func (s *Simulation) checkRecordings() {
	type frameKey struct {
		camera   media.CameraID
		sequence media.Sequence
	}
	copyCounts, expectedCopies := map[frameKey]int{}, 2
	for _, n := range s.nodes {
		if n.disk.hasLostData {
			expectedCopies--
		}
		isOnNode := map[frameKey]bool{}
		s.requireSuccess(store.ScanFrames(n.disk.fileSystem, dataDirectories, func(frame media.Frame) {
			if captured := s.getCamera(frame.Camera).checkPayload(&frame); captured != nil {
				captured.isRequired = false
			}
			if key := (frameKey{frame.Camera, frame.Sequence}); !isOnNode[key] {
				isOnNode[key] = true
				copyCounts[key]++
			}
		}))
	}
	for _, c := range s.cameras {
		c.checkCopies(expectedCopies, func(sequence media.Sequence) int { return copyCounts[frameKey{c.id, sequence}] })
	}
}

func (c *camera) checkCopies(expectedCopies int, countCopies func(media.Sequence) int) {
	for _, acknowledged := range c.acknowledged {
		for sequence := acknowledged.Start; sequence < acknowledged.End; sequence++ {
			if count := countCopies(sequence); count == 0 {
				c.sim.reportViolation("acknowledged_lost", "camera %d: sequence %#x is on no disk", c.id, sequence)
			} else if count < expectedCopies {
				c.sim.reportViolation("under_replicated", "camera %d: sequence %#x has one copy", c.id, sequence)
			}
		}
	}
	for _, captured := range c.captures {
		if captured.isRequired {
			c.sim.reportViolation("recording_gap", "camera %d: the frame captured at %v is on no disk", c.id, captured.at.Sub(0))
		}
	}
}

// describeState tells a camera that has no session from one whose frames do not reach the viewer.
func (c *camera) describeState() string {
	viewerNode, isConnected := mesh.NodeID(0), false
	if c.viewer.process != nil {
		viewerNode = c.viewer.process.self.Node
	}
	if c.agent.core != nil {
		isConnected = c.agent.core.Status(c.sim.now).Connected
	}
	return fmt.Sprintf("%v serves, the agent has epoch %d and is connected: %v, the viewer on node %d has epoch %d and sequence %#x",
		c.serving, c.agent.highestEpoch, isConnected, viewerNode, c.viewer.subscription.Epoch, c.viewer.subscription.After[media.SeriesMain])
}
