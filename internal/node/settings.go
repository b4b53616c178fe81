package node

import (
	"encoding/json"
	"slices"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/management"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/settings/desired"
	"example.com/fieldcam/internal/wire"
)

func (n *node) buildSettings() error {
	store := n.cluster.Store()
	n.agentSettings = desired.New(desired.Config{
		Store:        store,
		IsRegistered: func(camera media.CameraID) bool { return n.fleet.GetCamera(camera) != nil },
		OnChange:     n.management.MarkChanged,
		IsLeader:     n.cluster.IsLeader,
		Now:          n.readClusterTime,
		Logger:       n.logger,
	})
	n.addCleanup(n.agentSettings.Close)
	n.addCleanup(store.Watch(fleet.CameraKeyPrefix, func(update control.Update) {
		if slices.ContainsFunc(update.Entries, func(entry control.Entry) bool { return !entry.Exists() }) {
			n.agentSettings.NoteDeletion()
		}
	}))
	n.management.SetDesiredState(wire.TopicSettings, management.DesiredState{
		GetRevision: func(camera media.CameraID) uint64 { return uint64(n.agentSettings.GetRevision(camera).TimeMs) },
		GetDocument: func(camera media.CameraID) (uint64, []byte) {
			document := n.agentSettings.GetDocument(camera)
			if document.Revision.TimeMs == 0 {
				return 0, nil
			}
			data, _ := json.Marshal(document) // It has only strings and numbers.
			return uint64(document.Revision.TimeMs), data
		},
	})
	n.addComponent("agent settings", n.agentSettings.Run)
	return nil
}
