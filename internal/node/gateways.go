package node

import (
	"example.com/fieldcam/internal/gateway/registry"
)

func (n *node) buildGateways() *registry.Service {
	gateways := registry.New(registry.Config{
		Store:         n.cluster.Store(),
		Fleet:         n.fleet,
		Ownership:     n.ownership,
		Index:         n.index,
		Requests:      n.upload,
		ListAddresses: n.cluster.Nodes().ListViewerAddresses,
		AuthorityPEM:  n.cluster.GetAuthorityPEM(),
		SigningKey:    n.cluster.Secrets().SignInKey,
		Now:           n.readClusterTime,
		Logger:        n.logger,
	})
	n.addCleanup(gateways.Close)
	n.addComponent("gateway revocations", gateways.Run)
	n.addComponent("gateway outages", gateways.WatchOutages)
	return gateways
}
