package coordinator

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

const (
	// sealTimeout is how long both members may be silent before their epoch is replaced unsealed.
	sealTimeout       = time.Second
	sealRetryInterval = 200 * time.Millisecond
)

// sealLocally guarantees that this process serves no epoch of the camera up to epoch, even one whose
// record it has yet to receive. Records name processes, so the guarantee survives a restart.
func (c *Coordinator) sealLocally(camera *cameraState, epoch media.Epoch) {
	if epoch <= camera.sealedEpoch {
		return
	}
	camera.sealedEpoch, camera.sealedAt = epoch, c.now
	if camera.record != nil && camera.record.Epoch <= epoch {
		c.emitUpdate(camera)
	}
	c.scheduleScan(c.now.Add(abandonedSealTimeout))
}

// sealAndCommit seals the epoch that camera.proposal ends, if it ends one, and then queues the commit.
func (c *Coordinator) sealAndCommit(camera *cameraState) {
	ending := camera.record.Pair
	switch {
	case !ending.IsAssigned() || ending == camera.proposal.Pair:
		c.queueCommit(camera)
	case ending.HasNode(c.self.Node):
		c.sealLocally(camera, ending.Epoch)
		c.queueCommit(camera)
	default:
		camera.phase, camera.endingPair = phaseSealing, ending
		camera.sealDeadline = c.now.Add(sealTimeout)
		if !c.reachesAnyNode(ending) {
			// The time for which both members have already been unreachable counts.
			failedAt := max(c.getFailureTime(camera, ending.Owner), c.getFailureTime(camera, ending.Replica))
			camera.sealDeadline = min(c.now, failedAt).Add(sealTimeout)
		}
		c.sealingCameras = append(c.sealingCameras, camera)
		c.requestSeal(camera)
	}
}

func (c *Coordinator) requestSeal(camera *cameraState) {
	camera.sealRetryAt = c.now.Add(sealRetryInterval)
	for _, member := range [...]mesh.Member{camera.endingPair.Owner, camera.endingPair.Replica} {
		outgoing := c.getOrCreateOutgoing(member.Node)
		outgoing.SealRequests = append(outgoing.SealRequests, cameraEpoch{Camera: camera.id, Epoch: camera.endingPair.Epoch})
	}
}

// handleSealConfirmation accepts the answer of any process of a member's node. The request was sent
// after the epoch was committed, so another process can only be a later one, and a restart is a seal.
func (c *Coordinator) handleSealConfirmation(from mesh.NodeID, sealed cameraEpoch) {
	camera := c.cameras[sealed.Camera]
	if camera != nil && camera.phase == phaseSealing && camera.endingPair.Epoch == sealed.Epoch && camera.endingPair.HasNode(from) {
		c.queueCommit(camera)
	}
}

func (c *Coordinator) checkSealTimeouts() {
	for _, camera := range c.sealingCameras {
		switch {
		case camera.phase != phaseSealing:
		case camera.record == nil || camera.record.Revision != camera.proposal.Revision:
			c.finishChange(camera)
		case c.now >= camera.sealDeadline:
			camera.proposal.Unsealed = append(camera.proposal.Unsealed, camera.endingPair)
			c.queueCommit(camera)
		case c.now >= camera.sealRetryAt:
			c.requestSeal(camera)
		}
	}
	c.sealingCameras = slices.DeleteFunc(c.sealingCameras, func(camera *cameraState) bool { return camera.phase != phaseSealing })
}
