package node

import (
	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/talk"
)

func (n *node) buildTalk(auditLog *audit.Log) *talk.Service {
	n.talk = talk.New(talk.Config{
		Mesh:   n.mesh,
		Agents: n.ingest,
		Alerts: auditLog,
		ListMembers: func(camera media.CameraID) ([]mesh.Member, bool) {
			if record, exists := n.ownership.Lookup(camera); exists {
				return record.ListMembers(), record.Revoked
			}
			return nil, false
		},
		Registerer: n.registry,
	})
	n.addComponent("alert receipts", n.talk.Run)
	return n.talk
}
