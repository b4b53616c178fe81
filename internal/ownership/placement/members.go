package placement

import (
	"slices"

	"example.com/fieldcam/internal/media"
)

// replacementDelay is how long a suspected process remains in configurations. The other two members serve meanwhile, so a
// stall costs a promise and no commit.
const replacementDelay = falseSuspicionLimit

// Members are the nodes of one configuration. Standby may be nil. The zero value means that no configuration is possible.
type Members struct {
	Owner, Replica, Standby *Node
}

// ChooseMembers completes kept, which holds up to two nodes that remain members, the owner first. It replaces a kept replica
// that is in the failure domain of the owner, if a node of another domain can take its role.
func (v *View) ChooseMembers(camera media.CameraID, kept ...*Node) Members {
	var members Members
	if len(kept) > 0 {
		members.Owner = kept[0]
	} else {
		members.Owner = v.ChooseOwner(camera)
	}
	if members.Owner == nil {
		return Members{}
	}
	if len(kept) > 1 && kept[1].CanPairWith(members.Owner) {
		members.Replica = kept[1]
	}
	if members.Replica == nil || members.Replica.sharesDomainWith(members.Owner) {
		best := v.ChooseReplica(camera, members.Owner)
		if best != nil && (members.Replica == nil || !best.sharesDomainWith(members.Owner)) {
			members.Replica = best
		}
	}
	if members.Replica == nil {
		return Members{}
	}
	members.Standby = v.ChooseStandby(camera, members.Owner, members.Replica)
	return members
}

// ChooseStandby returns the fittest node of a third failure domain that is linked to owner and replica, or nil. A node with no
// domain is a domain by itself.
func (v *View) ChooseStandby(camera media.CameraID, owner, replica *Node) *Node {
	if owner.sharesDomainWith(replica) {
		return nil
	}
	return v.chooseNode(camera, func(node *Node) (int, int, bool) {
		isAllowed := node.CanPairWith(owner) && node.CanPairWith(replica) && !slices.ContainsFunc([]*Node{owner, replica}, node.sharesDomainWith)
		return node.Penalty(), 0, isAllowed && !node.Health.Stopping && !node.Info.Draining
	})
}

func (n *Node) sharesDomainWith(other *Node) bool {
	return n.Info.FailureDomain != "" && n.Info.FailureDomain == other.Info.FailureDomain
}

// GetReplacementTime returns the time from which a commit replaces a process of n that is not alive, in a configuration whose
// other two members serve. A process that another has succeeded cannot return.
func (n *Node) GetReplacementTime() media.Instant {
	if n.Reachable || !n.WentSilent {
		return n.ChangedAt
	}
	return n.ChangedAt.Add(replacementDelay + n.SuspicionDelay())
}
