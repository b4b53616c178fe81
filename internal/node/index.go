package node

import "example.com/fieldcam/internal/index"

func (n *node) buildIndex() error {
	n.index = index.New(index.Config{Mesh: n.mesh, Store: n.cluster.Store(), IsLeader: n.cluster.IsLeader, Logger: n.logger, Registerer: n.registry})
	n.addCleanup(n.index.Close)
	n.addComponent("index streams", n.index.Run)
	return nil
}
