package placement

import (
	"example.com/fieldcam/internal/media"
)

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
	return v.chooseNode(camera, func(node *Node) (int, int, bool) {
		return node.getArrivalPenalty(), v.loads[node.Info.ID].Standby, node.canBeStandbyOf(owner, replica)
	})
}

// ReplaceReplica returns current with another replica. It keeps the standby if that is fit and in a third domain.
func (v *View) ReplaceReplica(camera media.CameraID, current Members, replica *Node) Members {
	if current.Replica = replica; current.Standby == nil || current.Standby.getArrivalPenalty() > 0 || !current.Standby.canBeStandbyOf(current.Owner, replica) {
		current.Standby = v.ChooseStandby(camera, current.Owner, replica)
	}
	return current
}

// PromoteReplica returns the members with which the replica of current is the owner. With a standby, that is the next epoch.
func (v *View) PromoteReplica(camera media.CameraID, current Members) Members {
	if current.Standby == nil {
		return v.ChooseMembers(camera, current.Replica)
	}
	return Members{current.Replica, current.Standby, current.Owner}
}

func (n *Node) canBeStandby() bool { return !n.Health.Stopping && !n.Info.Draining }

func (n *Node) canBeStandbyOf(owner, replica *Node) bool {
	return n.canBeStandby() && n.CanPairWith(owner) && n.CanPairWith(replica) &&
		!n.sharesDomainWith(owner) && !n.sharesDomainWith(replica) && !owner.sharesDomainWith(replica)
}

func (n *Node) sharesDomainWith(other *Node) bool {
	return n.Info.FailureDomain != "" && n.Info.FailureDomain == other.Info.FailureDomain
}
