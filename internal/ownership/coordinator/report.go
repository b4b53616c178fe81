package coordinator

import (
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
	// MinEpoch, if above Record's epoch, asks for the same pair under that epoch.
	MinEpoch media.Epoch
}

// HandleReport acts on report unless the camera's key has changed since. The next Tick starts the changes.
func (c *Coordinator) HandleReport(now media.Instant, report Report) {
	c.now = now
	camera := c.cameras[report.Record.Camera]
	if camera == nil || camera.record == nil || camera.record.Revoked || camera.record.KeyGeneration != report.Record.KeyGeneration {
		return
	}
	if report.Spool != 0 && !camera.isClaimed {
		camera.isClaimed = !camera.record.IsAssigned()
		camera.newSpool = report.Spool
	}
	camera.hasCopiedSpool = camera.hasCopiedSpool || report.HasCopiedSpool
	if pair := camera.record.Pair; pair == report.Record.Pair {
		camera.status = report.Status
		if report.Status.IsSealed {
			c.sealLocally(camera, pair.Epoch)
		}
		if report.MinEpoch > pair.Epoch {
			pair.Epoch = report.MinEpoch
			c.requestPair(camera, pair, ReasonRenewal)
		}
	}
	c.evaluateCamera(camera)
}

func (s *cameraState) isWatched() bool { return s.status.Demand.Has(media.DemandWatched) }
