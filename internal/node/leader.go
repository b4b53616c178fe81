package node

import (
	"context"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/wait"
)

// runLeaderCheck passes the mesh's classification of the peers to etcd, whose own failure detector is slower and sees
// no degradation.
func (n *node) runLeaderCheck(ctx context.Context) error {
	changed := make(chan struct{}, 1)
	n.mesh.OnLinkChange(func(mesh.PeerState) { wait.Notify(changed) })
	// A process whose link is still completing its first round trip is not lost.
	reachedProcesses := map[mesh.NodeID]mesh.ProcessID{}
	for {
		links := n.mesh.Links()
		for _, link := range links {
			if link.Reachable {
				reachedProcesses[link.Member.Node] = link.Member.Process
			}
		}
		err := n.cluster.ReplaceUnhealthyLeader(ctx, func(node mesh.NodeID) bool {
			link, isLinked := mesh.FindState(links, node)
			wasReached := link.Member.Process != 0 && reachedProcesses[node] == link.Member.Process
			return isLinked && (wasReached && !link.Reachable && !mesh.IsHeardByPeer(links, node) || link.Health.Degraded)
		})
		if err != nil {
			n.logger.Warn("failed to start an etcd election", "error", err)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		}
	}
}
