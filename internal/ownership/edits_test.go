package ownership_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership"
	"example.com/fieldcam/internal/wire"
)

func TestRevokedTimeIsWithheldUntilApproved(t *testing.T) {
	c := newTestCluster(t, 4, 1)
	operator := c.getNonMember(c.claimCamera(testCamera).Configuration)
	pending, err := operator.Revoke(t.Context(), []media.CameraID{testCamera})
	require.NoError(t, err)
	assert.Empty(t, pending)
	revoked := c.waitForRecord(testCamera, func(r *ownership.Record) bool { return r.Revoked })

	_, err = operator.RotateKey(t.Context(), testCamera, wire.PublicKey{2})
	require.NoError(t, err)
	rotated, _ := operator.Lookup(testCamera)
	require.Len(t, rotated.Withheld, 1)
	assert.Equal(t, revoked.RevokedAt, rotated.Withheld[0].Start)

	require.NoError(t, operator.ApproveWithheld(t.Context(), testCamera))
	approved, _ := operator.Lookup(testCamera)
	assert.Empty(t, approved.Withheld)
}

func TestRevocationIsPendingUntilOneOfTwoLostMembersReturns(t *testing.T) {
	c := newTestCluster(t, 4, 1)
	first := c.claimCamera(testCamera)
	c.killNodes(first.Owner.Node, first.Replica.Node)
	second := c.waitForRecord(testCamera, func(r *ownership.Record) bool { return len(r.Unsealed) > 0 })
	assert.True(t, second.Unsealed[0].IsSameAs(first.Configuration))

	operator := c.getNonMember(first.Configuration)
	pending, err := operator.Revoke(t.Context(), []media.CameraID{testCamera})
	require.NoError(t, err)
	assert.Equal(t, []media.CameraID{testCamera}, pending)

	c.restartNode(first.Replica.Node)
	c.waitForRecord(testCamera, func(r *ownership.Record) bool { return len(r.Unsealed) == 0 })
	pending, err = operator.Revoke(t.Context(), []media.CameraID{testCamera})
	require.NoError(t, err)
	assert.Empty(t, pending)
}

func TestRepeatedRevocationWritesOnceAfterAResume(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	revokeCamera := func() *ownership.Record {
		_, err := c.nodes[1].Revoke(t.Context(), []media.CameraID{testCamera})
		require.NoError(t, err)
		revoked, _ := c.nodes[1].Lookup(testCamera)
		return revoked
	}
	first := revokeCamera()
	assert.Equal(t, first, revokeCamera())

	resumeRevision, err := c.control.Commit(t.Context(), control.Put(control.ResumeMarkerPrefix+"1", []byte("1")))
	require.NoError(t, err)
	require.NoError(t, c.control.Sync(t.Context()))
	renewed, expected := revokeCamera(), first.Clone()
	expected.Revision, expected.KeyRevision = renewed.Revision, resumeRevision
	expected.RevokedAgainAt = renewed.RevokedAgainAt
	assert.Len(t, renewed.RevokedAgainAt, 1)
	assert.Equal(t, expected, renewed)
	assert.Equal(t, renewed, revokeCamera())
}

func TestEditWithoutQuorumLeavesTheStreamRunning(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	claimed := c.claimCamera(testCamera)
	c.control.SetQuorum(false)
	for _, node := range c.nodes {
		_, err := node.Revoke(t.Context(), []media.CameraID{testCamera})
		assert.ErrorIs(t, err, control.ErrUnavailable)
	}
	for _, node := range c.nodes {
		assert.False(t, node.hasSealed(claimed))
	}
}

func TestApprovalOfAnUnknownSpoolFails(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	assert.ErrorIs(t, c.nodes[1].ApproveSpool(t.Context(), testCamera, testSpool), ownership.ErrUnknownSpool)
}

func TestEditOfUnknownCameraFails(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	_, err := c.nodes[1].Revoke(t.Context(), []media.CameraID{99})
	assert.ErrorIs(t, err, ownership.ErrUnknownCamera)
}
