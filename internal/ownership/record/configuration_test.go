package record

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func newMember(node mesh.NodeID) mesh.Member { return mesh.Member{Node: node, Process: 5} }

func newThreeMembers() Configuration {
	return Configuration{Epoch: 7, Owner: newMember(1), Replica: newMember(2), Standby: newMember(3)}
}

func TestRolesFollowFromTheEpochAlone(t *testing.T) {
	first := newThreeMembers()
	for epoch := first.Epoch; epoch < first.GetEndEpoch(); epoch++ {
		current := first.AtEpoch(epoch)
		assert.Equal(t, newMember(mesh.NodeID((epoch-first.Epoch)%3+1)), current.Owner)
		assert.ElementsMatch(t, first.ListMembers(), current.ListMembers())
		assert.Equal(t, first.GetEndEpoch(), current.GetEndEpoch())
		for other := first.Epoch; other < first.GetEndEpoch(); other++ {
			assert.Equal(t, first.AtEpoch(other), current.AtEpoch(other))
			assert.True(t, current.IsSameAs(first.AtEpoch(other)))
			assert.Equal(t, other < epoch, current.Follows(first.AtEpoch(other)))
		}
	}
	assert.Equal(t, first, first.AtEpoch(first.GetEndEpoch()))
	assert.EqualValues(t, 12, first.FindEpochOf(first.Standby, 10))
	assert.Zero(t, first.FindEpochOf(first.Owner, 14))
}

func TestTwoMembersReserveOneEpoch(t *testing.T) {
	pair := Configuration{Epoch: 7, Owner: newMember(1), Replica: newMember(2)}
	assert.EqualValues(t, 8, pair.GetEndEpoch())
	assert.Zero(t, pair.FindEpochOf(pair.Replica, 0))
	assert.False(t, pair.HasMember(mesh.Member{}))
	assert.False(t, pair.HasNode(0))
}

func TestEveryEditAndRestorePassesTheWholeReservation(t *testing.T) {
	for epoch := range media.Epoch(ReservedEpochCount) {
		earlier := newFullRecord()
		earlier.Revoked, earlier.Configuration = false, newThreeMembers().AtEpoch(7+epoch)
		for index, edit := range []Edit{ApproveSpool(3), RotateKey(1, wire.PublicKey{2}), ApproveWithheld, Revoke(9)} {
			edited := earlier.Clone()
			_, err := edit(edited)
			require.NoError(t, err)
			assert.Equal(t, earlier.GetEndEpoch(), edited.GetFirstEpoch(), "edit %d", index)
		}
		entry, err := AdvanceForRollback(newEntry(earlier), 0)
		require.NoError(t, err)
		rolledBack, err := Decode(entry)
		require.NoError(t, err)
		assert.Equal(t, earlier.GetEndEpoch()+restoreEpochMargin, rolledBack.GetFirstEpoch())
		assert.Contains(t, rolledBack.Unsealed, earlier.Configuration)
	}
}

func TestRecordOfAnEarlierReleaseOpens(t *testing.T) {
	stored := control.Entry{Key: FormatKey(214), Revision: 9, Value: []byte(`{"version":1,"value":{"epoch":7,"owner":{"node":1,"process":"5"},"replica":{"node":2,"process":"5"},` +
		`"previous":{"epoch":6,"owner":{"node":1,"process":"5"},"replica":{"node":3,"process":"5"}},` +
		`"unsealed_epochs":[{"epoch":2,"owner":{"node":4,"process":"5"},"replica":{"node":5,"process":"5"}}],` +
		`"public_key":"AQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=","key_generation":1}}`)}
	opened, err := Decode(stored)
	require.NoError(t, err)
	assert.Equal(t, Configuration{Epoch: 7, Owner: newMember(1), Replica: newMember(2)}, opened.Configuration)
	assert.Equal(t, ConfigurationList{{Epoch: 6, Owner: newMember(1), Replica: newMember(3)}}, opened.Previous)
	assert.Equal(t, []Configuration{{Epoch: 2, Owner: newMember(4), Replica: newMember(5)}}, opened.Unsealed)

	reopened, err := Decode(control.Entry{Key: stored.Key, Value: NewSwapOp(opened).Value, Revision: stored.Revision})
	require.NoError(t, err)
	assert.Equal(t, opened, reopened)
}
