package record

import (
	"bytes"

	"github.com/segmentio/encoding/json"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// ReservedEpochCount is the number of epochs that a configuration with a standby reserves: three for each member. One without
// a standby reserves a single epoch. It is part of the stored format.
const ReservedEpochCount = 9

// Configuration names the processes that may serve a range of epochs of a camera, its reservation, and their roles in one of
// those epochs. Each epoch rotates the roles of the preceding one: the replica becomes the owner, the standby the replica, and the
// owner the standby. The roles in any reserved epoch thus follow from its number, and no two processes own the same epoch.
type Configuration struct {
	Epoch media.Epoch `json:"epoch"`
	// Owner and Replica are zero while the camera is unassigned.
	Owner   mesh.Member `json:"owner,omitzero"`
	Replica mesh.Member `json:"replica,omitzero"`
	// Standby is zero if there was no third failure domain.
	Standby mesh.Member `json:"standby,omitzero"`
	// EpochIndex is the index of Epoch in the reservation.
	EpochIndex uint8 `json:"epoch_index,omitempty"`
}

// IsAssigned reports whether the configuration has members.
func (c Configuration) IsAssigned() bool { return c.Owner != mesh.Member{} }

// HasStandby reports whether the configuration has three members.
func (c Configuration) HasStandby() bool { return c.Standby != mesh.Member{} }

// HasMember reports whether member has a role.
func (c Configuration) HasMember(member mesh.Member) bool {
	return member != mesh.Member{} && (c.Owner == member || c.Replica == member || c.Standby == member)
}

// HasNode reports whether any member is a process of node.
func (c Configuration) HasNode(node mesh.NodeID) bool {
	return node != 0 && (c.Owner.Node == node || c.Replica.Node == node || c.Standby.Node == node)
}

// ListMembers returns the owner, the replica and the standby, as far as they exist.
func (c Configuration) ListMembers() []mesh.Member {
	members := []mesh.Member{c.Owner, c.Replica, c.Standby}
	return members[:c.CountMembers()]
}

// CountMembers returns 0, 2 or 3.
func (c Configuration) CountMembers() int {
	switch {
	case c.HasStandby():
		return 3
	case c.IsAssigned():
		return 2
	default:
		return 0
	}
}

// GetPartner returns the replica if member is the owner, and otherwise the owner.
func (c Configuration) GetPartner(member mesh.Member) mesh.Member {
	if c.Owner == member {
		return c.Replica
	}
	return c.Owner
}

// GetFirstEpoch returns the first reserved epoch. It identifies the configuration among those of its camera.
func (c Configuration) GetFirstEpoch() media.Epoch { return c.Epoch - media.Epoch(c.EpochIndex) }

// GetEndEpoch returns the first epoch after the reservation, which is the lowest that the next configuration may have.
func (c Configuration) GetEndEpoch() media.Epoch {
	if c.HasStandby() {
		return c.GetFirstEpoch() + ReservedEpochCount
	}
	return c.Epoch + 1
}

// Reserves reports whether epoch is in the reservation.
func (c Configuration) Reserves(epoch media.Epoch) bool {
	return c.GetFirstEpoch() <= epoch && epoch < c.GetEndEpoch()
}

// AtEpoch returns the same configuration with the roles of epoch. It returns c if epoch is not reserved.
func (c Configuration) AtEpoch(epoch media.Epoch) Configuration {
	if epoch == c.Epoch || !c.Reserves(epoch) {
		return c
	}
	members, index := [...]mesh.Member{c.Owner, c.Replica, c.Standby}, uint8(epoch-c.GetFirstEpoch())
	shift := index + ReservedEpochCount - c.EpochIndex
	return Configuration{Epoch: epoch, Owner: members[shift%3], Replica: members[(shift+1)%3], Standby: members[(shift+2)%3], EpochIndex: index}
}

// FindEpochOf returns the first reserved epoch from minEpoch on that owner owns, or zero.
func (c Configuration) FindEpochOf(owner mesh.Member, minEpoch media.Epoch) media.Epoch {
	for epoch := max(minEpoch, c.GetFirstEpoch()); epoch < c.GetEndEpoch(); epoch++ {
		if c.AtEpoch(epoch).Owner == owner {
			return epoch
		}
	}
	return 0
}

// IsSameAs reports whether c and other are one configuration, at the same epoch or not.
func (c Configuration) IsSameAs(other Configuration) bool { return c.AtEpoch(other.Epoch) == other }

// Follows reports whether c is a later epoch of the configuration previous, or any epoch of the configuration directly after it.
func (c Configuration) Follows(previous Configuration) bool {
	return c.GetFirstEpoch() == previous.GetEndEpoch() || c.Epoch > previous.Epoch && c.IsSameAs(previous)
}

// ConfigurationList holds configurations in the order of their epochs.
type ConfigurationList []Configuration

// UnmarshalJSON also accepts a single configuration, which is how earlier releases stored Record.Previous.
func (l *ConfigurationList) UnmarshalJSON(data []byte) error {
	if bytes.HasPrefix(data, []byte("{")) {
		*l = make(ConfigurationList, 1)
		return json.Unmarshal(data, &(*l)[0])
	}
	return json.Unmarshal(data, (*[]Configuration)(l))
}
