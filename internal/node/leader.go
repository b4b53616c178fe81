package node

import (
	"context"
	"slices"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/wait"
)

// runLeaderCheck passes the mesh's classification of the peers to etcd, whose own failure detector is slower and sees
// no degradation.
func (n *node) runLeaderCheck(ctx context.Context) error {
	changed := make(chan struct{}, 1)
	n.mesh.OnLinkChange(func(mesh.PeerState) { wait.Notify(changed) })
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		}
		peers := n.mesh.Links()
		err := n.cluster.ReplaceUnhealthyLeader(ctx, func(node mesh.NodeID) bool {
			return slices.ContainsFunc(peers, func(peer mesh.PeerState) bool {
				isLost := peer.Member.Process != 0 && !peer.Reachable && !mesh.IsReachedByPeer(peers, node)
				return peer.Member.Node == node && (isLost || peer.Health.Degraded)
			})
		})
		if err != nil {
			n.logger.Warn("failed to start an etcd election", "error", err)
		}
	}
}
