package node

import (
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
)

func (n *node) buildMesh() error {
	listener, err := n.listenTCP("mesh.listen", n.settings.Mesh.Listen)
	if err != nil {
		return err
	}
	n.mesh = mesh.New(mesh.Config{
		Self: mesh.Member{Node: n.cluster.Self().ID, Process: mesh.NewProcessID()}, Listener: listener, Loop: n.loop,
		ServerTLS: n.cluster.ServerTLS(), ClientTLS: n.cluster.ClientTLS(), QueueBytes: n.budget.mesh,
		GetHealth: n.getHealth, GetPollDelay: func() time.Duration { return n.ingest.GetPollDelay() },
		LinkIdleTimeout: mesh.DefaultLinkIdleTimeout, Logger: n.logger, Registerer: n.registry,
	})
	n.applyAddresses(n.cluster.Nodes().List())
	n.addCleanup(control.NewNodeTable(n.cluster.Store(), n.logger, n.applyAddresses).Close)
	n.cluster.SetStallSource(n.mesh.GetStallTime)
	n.cluster.SetReachability(n.mesh.IsReachable)
	n.addComponent("mesh", n.mesh.Run)
	return nil
}

func (n *node) applyAddresses(nodes []control.NodeInfo) {
	n.mesh.SetNodes(nodes)
	n.addressBook.SetNodes(n.cluster.Self().ID, nodes)
}
