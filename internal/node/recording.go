package node

import (
	"context"
	"fmt"
	"iter"
	"time"

	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/ingest"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership"
	"example.com/fieldcam/internal/recording"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/store"
)

func (n *node) buildStore() (err error) {
	barrier := &ingest.EventCommitBarrier{
		CommitLog: n.events.CommitFrames,
		Report:    func(commits []store.Commit, err error) { n.ingest.HandleCommit(commits, err) },
	}
	n.addCloser(barrier.Close)
	n.store, err = store.Open(store.Config{
		Directories:    n.settings.Storage.DataDirectories,
		StateDirectory: n.settings.StateDirectory,
		ClusterID:      fmt.Sprintf("%x", n.getClusterKey().Public()),
		Now:            n.readClusterTime,
		IsQuarantined:  n.cluster.IsQuarantined,
		OnCommit:       barrier.HandleCommit,
		CommitInterval: n.settings.Storage.CommitInterval,
		BufferBytes:    n.budget.store,
		Logger:         n.logger,
		Registerer:     n.registry,
	})
	if err != nil {
		return err
	}
	n.addCloser(n.store.Close)
	n.addComponent("store", n.store.Run)
	return nil
}

func (n *node) buildRecording() (err error) {
	n.fleet = fleet.New(fleet.Config{
		Store:            n.cluster.Store(),
		ClusterKey:       n.getClusterKey().Public(),
		IngestAddresses:  n.ownership.ListAddresses,
		ListAlternatives: n.addressBook.ListAlternatives,
		NewRecordOp:      ownership.NewRecordOp,
		Now:              n.readClusterTime,
		Logger:           n.logger,
	})
	n.addCleanup(n.fleet.Close)
	archive, err := n.buildArchive()
	if err != nil {
		return err
	}
	n.recording, err = recording.New(recording.Config{
		Archive:              archive,
		Store:                n.store,
		Mesh:                 n.mesh,
		Control:              n.cluster.Store(),
		ExportKey:            n.cluster.Secrets().ExportKey,
		FindCamera:           n.findCamera,
		Records:              n.ownership,
		GetBacklog:           n.getBacklog,
		ListWaitingBacklogs:  n.listWaitingBacklogs,
		ListIndexNodes:       n.index.ListIndexNodes,
		ListDeferredFixes:    n.newDeferredFixReader(),
		ReadUptime:           readUptime,
		RepairDelay:          n.settings.Storage.RepairDelay,
		RepairBytesPerSecond: int64(n.settings.Storage.RepairMiBPerSecond) * mebibyte,
		Logger:               n.logger,
		Registerer:           n.registry,
	})
	if err != nil {
		return err
	}
	n.addComponent("recording", n.recording.Run)
	return nil
}

func (n *node) findCamera(id media.CameraID) (footage.Camera, bool) {
	camera := n.fleet.GetCamera(id)
	if camera == nil {
		return footage.Camera{}, false
	}
	registration := footage.Camera{Group: camera.Group, FormerGroups: camera.FormerGroups, CreatedAt: camera.CreatedAt}
	if record, hasRecord := n.ownership.Lookup(id); hasRecord {
		registration.Record, registration.HasUnusedKey = record, record.EnrolledSpool == 0
		registration.SharedKeyEnd = max(record.GetSharedKeyEnd(), n.devices.GetSharedKeyEnd(id, record.RotatedAt))
	}
	return registration, true
}

func (n *node) getBacklog(ctx context.Context, camera media.CameraID) footage.Backlog {
	status, _ := n.directory.Status(ctx, camera)
	return convertBacklog(&status)
}

func isDeferring(status *ingest.CameraStatus) bool {
	return status.Agent.Upload != nil && status.Agent.Upload.Deferral != 0
}

func (n *node) listWaitingBacklogs(ctx context.Context) iter.Seq2[media.CameraID, footage.Backlog] {
	return func(yield func(media.CameraID, footage.Backlog) bool) {
		for _, camera := range n.fleet.ListCameras() {
			status, exists := n.directory.Status(ctx, camera.ID)
			if exists && (!status.Connected || isDeferring(&status)) && !yield(camera.ID, convertBacklog(&status)) {
				return
			}
		}
	}
}

// newDeferredFixReader returns a recording.Config.ListDeferredFixes.
func (n *node) newDeferredFixReader() func() []recording.Fix {
	listStatuses := n.ingest.NewStatusReader()
	return func() (fixes []recording.Fix) {
		statuses := listStatuses()
		for i := range statuses {
			if status := &statuses[i]; status.HasSession && !status.Provisional && status.PositionTime != 0 && isDeferring(status) {
				fixes = append(fixes, recording.Fix{Camera: status.Camera, Time: status.PositionTime, Position: status.Position})
			}
		}
		return fixes
	}
}

func convertBacklog(status *ingest.CameraStatus) footage.Backlog {
	if status.Provisional {
		return footage.Backlog{} // The report says nothing about the enrolled device.
	}
	backlog := footage.Backlog{ReportedAt: status.AgentReportedAt, Pending: status.Agent.Pending, LastContact: status.LastContact}
	backlog.Bytes, backlog.HasSourceEnded = int64(status.Agent.BacklogBytes), status.Agent.HasSourceEnded
	if status.Agent.Details != nil {
		backlog.IdleSince = backlog.ReportedAt.Add(-time.Duration(status.Agent.CaptureAgeSeconds) * time.Second)
	}
	return backlog
}
