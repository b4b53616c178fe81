package cluster

import (
	"context"
	"slices"

	"example.com/fieldcam/internal/cluster/control"
)

// ReplaceUnfitLeader starts an election if etcd's leader is unfit, the fit voters are a majority, and this node is
// the first of them. A leader that is slow but answers would otherwise stay, and delay every takeover.
func (c *Cluster) ReplaceUnfitLeader(ctx context.Context, isUnfit func(control.NodeID) bool) error {
	running := c.store.endpoints.local.Load()
	if running == nil {
		return nil
	}
	var fit, unfit []control.NodeID
	var isLeaderUnfit bool
	for _, voter := range running.View().Members {
		switch {
		case voter.Learner:
		case isUnfit(voter.Node()):
			unfit = append(unfit, voter.Node())
			isLeaderUnfit = isLeaderUnfit || voter.ID == running.LeaderID()
		default:
			fit = append(fit, voter.Node())
		}
	}
	if !isLeaderUnfit || len(fit) <= len(unfit) || slices.Min(fit) != c.Self().ID {
		return nil
	}
	c.config.Logger.Info("starting an etcd election, because the leader is degraded or unreachable")
	return running.StartElection(ctx)
}
