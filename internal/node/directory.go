package node

import (
	"context"

	"example.com/fieldcam/internal/ingest"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording"
)

func (n *node) buildDirectory() error {
	n.directory = ingest.NewDirectory(n.ingest, n.settings.StateDirectory)
	n.addComponent("camera directory", func(ctx context.Context) error { return n.directory.Run(ctx, n.buildPositionExpiryCheck) })
	return nil
}

func (n *node) buildPositionExpiryCheck() ingest.ExpiryCheck {
	hasExpired := n.recording.BuildExpiryCheck()
	return func(camera media.CameraID, at media.Timestamp) bool {
		return hasExpired(recording.Fix{Camera: camera, Time: at})
	}
}
