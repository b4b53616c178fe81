package node

import (
	"example.com/fieldcam/internal/directory"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording"
)

func (n *node) buildDirectory() error {
	n.directory = directory.New(directory.Config{
		Mesh:                n.mesh,
		Index:               n.index,
		Store:               n.cluster.Store(),
		Nodes:               n.cluster.Nodes(),
		Fleet:               n.fleet,
		StateDirectory:      n.settings.StateDirectory,
		ListOwnStatuses:     n.ingest.NewStatusReader(),
		BuildReport:         func() *directory.Report { return n.health.BuildReport() },
		ListFailingWebhooks: func() []string { return n.webhooks.ListFailingWebhooks() },
		HasQuorum:           func() bool { return !n.lacksQuorum() },
		LookupRecord:        n.ownership.Lookup,
		HasKnownFootage:     n.recording.HasKnownFootage,
		GetUploadPolicy:     n.upload.GetPolicy,
		BuildExpiryCheck:    n.buildPositionExpiryCheck,
		Logger:              n.logger,
		Registerer:          n.registry,
	})
	n.addComponent("camera directory", n.directory.Run)
	return nil
}

func (n *node) buildPositionExpiryCheck() func(media.CameraID, media.Timestamp) bool {
	hasExpired := n.recording.BuildExpiryCheck()
	return func(camera media.CameraID, at media.Timestamp) bool {
		return hasExpired(recording.Fix{Camera: camera, Time: at})
	}
}
