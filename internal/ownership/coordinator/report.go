package coordinator

import (
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/ownership/replication"
)

// Report is what the data plane knows and needs of one camera.
type Report struct {
	// Record is the data plane's newest.
	Record *record.Record
	Status replication.Status
	// Spool, if not zero, has authenticated with Record's key. It is added to the record, and an unassigned
	// camera is assigned.
	Spool media.SpoolID
	// HasCopiedSpool says that two runs of one spool have used Record's key at the same time.
	HasCopiedSpool bool
	// MinEpoch, if above Record's epoch, asks for the same owner under that epoch or a later one.
	MinEpoch media.Epoch
	// PromisedEpoch, if it is a later epoch of Record's configuration, has been promised by a member that does not own it.
	PromisedEpoch media.Epoch
	// IsOwnerMissed says that the camera's agent asks this member for a session, while the owner is late.
	IsOwnerMissed bool
	// IsUnserved says that the camera's agent sends to this node, while a member has failed or has no space.
	IsUnserved bool
	// HasWaitingViewer says that a viewer waits for the camera, whose owner has failed. Such a report has no Status.
	HasWaitingViewer bool
	// OutdatedEdge, if not zero, has relayed a datagram under an earlier epoch than Record's. It gets an announcement.
	OutdatedEdge mesh.NodeID
}

// HandleReport acts on report unless the camera's key has changed since. The next Tick starts the changes.
func (c *Coordinator) HandleReport(now media.Instant, report Report) {
	c.now = now
	current := c.records.Get(report.Record.Camera)
	if current == nil {
		return
	}
	if c.announceRecord(current.Camera, report.OutdatedEdge); current.Revoked || current.KeyGeneration != report.Record.KeyGeneration {
		return
	}
	camera := c.getOrCreateCamera(current.Camera)
	if report.Spool != 0 && !camera.isClaimed {
		camera.isClaimed = !camera.record.IsAssigned()
		camera.newSpool = report.Spool
	}
	camera.hasCopiedSpool = camera.hasCopiedSpool || report.HasCopiedSpool
	if current.IsSameAs(report.Record.Configuration) {
		c.advanceEpoch(camera, report.PromisedEpoch)
	}
	if report.HasWaitingViewer {
		if camera.status.Demand |= media.DemandWatched; camera.record.Standby == c.self { // Only the replica proposes.
			c.queueNotice(camera.record.Replica.Node, camera.id, noticeOptions{hasWaitingViewer: true})
		}
	} else if camera.record.Configuration == report.Record.Configuration {
		if camera.status = report.Status; report.IsUnserved {
			camera.isSending = true
			c.evacuateCamera(camera)
		}
		if report.IsOwnerMissed {
			camera.ownerMissedUntil = now.Add(proposalLifetime)
		}
		if report.MinEpoch > camera.record.Epoch && camera.record.Owner == c.self {
			camera.minEpoch = report.MinEpoch
		}
	}
	c.evaluateCamera(camera)
}

func (s *cameraState) isWatched() bool {
	return s.status.Demand.Has(media.DemandWatched) || s.adoption.isWatched
}

func (s *cameraState) isBehind() bool { return s.isWatched() && s.status.IsBehind }
