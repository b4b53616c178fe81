package node

import (
	"strconv"
	"strings"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/upload"
)

// buildUpload follows the registry's construction, so that a camera's new group is known when its change is reported.
func (n *node) buildUpload() error {
	store := n.cluster.Store()
	n.upload = upload.New(upload.Config{
		Store:      store,
		FindGroup:  n.findGroup,
		OnChange:   n.applyDirectives,
		IsUploaded: n.isUploaded,
		IsLeader:   n.cluster.IsLeader,
		Now:        n.readClusterTime,
		Logger:     n.logger,
	})
	n.addCleanup(n.upload.Close)
	n.addCleanup(retention.WatchHolds(store, n.upload.ApplyHold))
	n.addCleanup(retention.WatchRetention(store, n.upload.ApplyRetention))
	n.addCleanup(store.Watch(fleet.CameraKeyPrefix, func(update control.Update) {
		for _, entry := range update.Entries {
			id, _ := strconv.ParseUint(strings.TrimPrefix(entry.Key, fleet.CameraKeyPrefix), 10, 32)
			n.upload.MarkChanged(media.CameraID(id))
		}
	}))
	n.addComponent("upload policies", n.upload.Run)
	return nil
}

func (n *node) findGroup(id media.CameraID) (group string, exists bool) {
	if camera := n.fleet.GetCamera(id); camera != nil {
		return camera.Group, true
	}
	return "", false
}
