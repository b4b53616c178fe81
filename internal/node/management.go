package node

import (
	"example.com/fieldcam/internal/management"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func (n *node) buildManagement() error {
	n.management = management.New(management.Config{
		Mesh: n.mesh, Agents: n.ingest, LookupRecord: n.ownership.Lookup, RenewKey: n.ownership.RenewKey, Registerer: n.registry,
	})
	n.addComponent("agent management", n.management.Run)
	return nil
}

func (n *node) handleAgentMessage(camera media.CameraID, message []byte) {
	if wire.IsManagementMessage(message) {
		n.management.HandleAgentMessage(camera, message)
	} else {
		n.talk.HandleAgentMessage(camera, message)
	}
}
