package coordinator

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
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
}

// sealAndCommit seals the epochs that camera.proposal ends, if it ends any, and then queues the commit.
func (c *Coordinator) sealAndCommit(camera *cameraState) {
	current, proposal := camera.record, camera.proposal
	camera.endingPairs, camera.sealDeadline = nil, c.now
	switch {
	case current.Configuration == proposal.Configuration:
	case c.canMoveWithoutSeal(camera):
		proposal.Previous = record.ConfigurationList{current.Configuration}
	default:
		proposal.Previous = nil
		for _, pair := range current.ListRunningConfigurations() {
			if pair == current.Configuration || !c.hasPreviousEnded(camera) {
				c.startSeal(camera, pair)
			}
		}
	}
	if len(camera.endingPairs) == 0 {
		c.queueCommit(camera)
		return
	}
	camera.phase = phaseSealing
	c.sealingCameras = append(c.sealingCameras, camera)
	c.requestSeals(camera)
}

// canMoveWithoutSeal reports whether the current epoch may run until the proposal is committed, so that a
// loss of the quorum in between does not stop a working camera.
func (c *Coordinator) canMoveWithoutSeal(camera *cameraState) bool {
	return (camera.reason == ReasonHandOver || camera.reason == ReasonRebalance) &&
		camera.record.HasMember(camera.proposal.Owner) && c.hasPreviousEnded(camera)
}

// hasPreviousEnded reports whether the epoch of Record.Previous, if any, is known to have stopped. The owner stops it by
// applying the record, and a replica is synchronized only after that.
func (c *Coordinator) hasPreviousEnded(camera *cameraState) bool {
	current := camera.record
	return len(current.Previous) == 0 || current.Owner == c.self || current.Replica == c.self && camera.status.IsSynchronized
}

func (c *Coordinator) startSeal(camera *cameraState, pair record.Configuration) {
	if pair.HasNode(c.self.Node) {
		c.sealLocally(camera, pair.Epoch)
		return
	}
	silentSince := c.now
	if !c.reachesAnyNode(pair) {
		silentSince = min(c.now, max(c.getFailureTime(pair.Owner, camera.epochAppliedAt), c.getFailureTime(pair.Replica, camera.epochAppliedAt)))
	}
	camera.endingPairs, camera.sealDeadline = append(camera.endingPairs, pair), max(camera.sealDeadline, silentSince.Add(sealTimeout))
}

func (c *Coordinator) requestSeals(camera *cameraState) {
	camera.sealRetryAt = c.now.Add(sealRetryInterval)
	for _, pair := range camera.endingPairs {
		for _, member := range [...]mesh.Member{pair.Owner, pair.Replica} {
			outgoing := c.getOrCreateOutgoing(member.Node, mesh.KindOwnership)
			outgoing.SealRequests = append(outgoing.SealRequests, cameraEpoch{Camera: camera.id, Epoch: pair.Epoch})
		}
	}
}

// handleSealConfirmation accepts the answer of any process of a member's node. The request was sent
// after the epoch was committed, so another process can only be a later one, and a restart is a seal.
func (c *Coordinator) handleSealConfirmation(from mesh.NodeID, sealed cameraEpoch) {
	camera := c.cameras[sealed.Camera]
	if camera == nil || camera.phase != phaseSealing {
		return
	}
	isConfirmed := func(pair record.Configuration) bool { return pair.Epoch == sealed.Epoch && pair.HasNode(from) }
	if camera.endingPairs = slices.DeleteFunc(camera.endingPairs, isConfirmed); len(camera.endingPairs) == 0 {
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
			camera.proposal.Unsealed = append(camera.proposal.Unsealed, camera.endingPairs...)
			c.queueCommit(camera)
		case c.now >= camera.sealRetryAt:
			c.requestSeals(camera)
		}
	}
	c.sealingCameras = slices.DeleteFunc(c.sealingCameras, func(camera *cameraState) bool { return camera.phase != phaseSealing })
}
