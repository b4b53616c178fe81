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

func TestRevokedFootageIsWithheldUntilApproved(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	first := c.claimCamera(testCamera)
	oldGrant := c.startStream(first, 1)
	operator := c.getNonMember(first.Pair)

	pending, err := operator.Revoke(t.Context(), []media.CameraID{testCamera})
	require.NoError(t, err)
	assert.Empty(t, pending)
	revoked := c.waitForRecord(testCamera, func(r *ownership.Record) bool { return r.Revoked })
	_, err = c.nodes[first.Owner.Node].Admit(testCamera, newRequest(1, oldGrant.Incarnation))
	assert.ErrorIs(t, err, ownership.ErrRevoked)
	assert.ErrorIs(t, c.nodes[first.Owner.Node].Submit(oldGrant.Epoch, newLiveFrame(oldGrant.Incarnation, 1)), ownership.ErrStaleEpoch)

	request := newRequest(2, 0)
	request.PublicKey = wire.PublicKey{2}
	_, err = operator.RotateKey(t.Context(), testCamera, request.PublicKey)
	require.NoError(t, err)
	c.waitForRecord(testCamera, func(r *ownership.Record) bool { return !r.Revoked })
	second := c.claimCamera(testCamera)
	owner := c.nodes[second.Owner.Node]
	_, err = owner.Admit(testCamera, newRequest(1, 0))
	assert.ErrorIs(t, err, ownership.ErrWrongKey)

	submitBackfill := func(counter uint32, captureTime media.Timestamp) error {
		c.waitUntil("backfill is accepted", func() bool { return owner.AcceptsBackfill(testCamera) })
		grant, err := owner.Admit(testCamera, request)
		require.NoError(t, err)
		frame := newLiveFrame(oldGrant.Incarnation, counter).Frame
		frame.CaptureTime = captureTime
		return owner.Submit(grant.Epoch, media.Delivery{Frame: frame})
	}
	assert.NoError(t, submitBackfill(1, revoked.RevokedAt-1))
	assert.ErrorIs(t, submitBackfill(2, revoked.RevokedAt), ownership.ErrWithheld)
	require.NoError(t, operator.ApproveWithheld(t.Context(), testCamera))
	c.waitForRecord(testCamera, func(r *ownership.Record) bool { return r.Epoch > second.Epoch })
	assert.NoError(t, submitBackfill(2, revoked.RevokedAt))
}

func TestRevocationIsPendingUntilAMemberOfTheLostPairReturns(t *testing.T) {
	c := newTestCluster(t, 4, 1)
	first := c.claimCamera(testCamera)
	c.killNodes(first.Owner.Node, first.Replica.Node)
	second := c.waitForRecord(testCamera, func(r *ownership.Record) bool { return r.Epoch > first.Epoch })
	assert.Equal(t, []ownership.Pair{first.Pair}, second.Unsealed)

	operator := c.getNonMember(first.Pair)
	pending, err := operator.Revoke(t.Context(), []media.CameraID{testCamera})
	require.NoError(t, err)
	assert.Equal(t, []media.CameraID{testCamera}, pending)

	c.restartNode(first.Replica.Node)
	c.waitForRecord(testCamera, func(r *ownership.Record) bool { return len(r.Unsealed) == 0 })
	pending, err = operator.Revoke(t.Context(), []media.CameraID{testCamera})
	require.NoError(t, err)
	assert.Empty(t, pending)
}

func TestEditWithoutQuorumLeavesTheStreamRunning(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	record := c.claimCamera(testCamera)
	c.control.SetQuorum(false)
	for _, node := range c.nodes {
		_, err := node.Revoke(t.Context(), []media.CameraID{testCamera})
		assert.ErrorIs(t, err, control.ErrUnavailable)
	}
	assert.Equal(t, record.Epoch, c.startStream(record, 3).Epoch)
}

func TestSecondSpoolIsProvisionalUntilApproved(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	owner := c.nodes[c.claimCamera(testCamera).Owner.Node]
	request := newRequest(1, 0)
	request.Spool = testSpool + 1
	assert.ErrorIs(t, owner.ApproveSpool(t.Context(), testCamera, request.Spool), ownership.ErrUnknownSpool)

	grant, err := owner.Admit(testCamera, request)
	require.NoError(t, err)
	assert.True(t, grant.Provisional)
	listed := c.waitForRecord(testCamera, func(r *ownership.Record) bool { return len(r.ProvisionalSpools) == 1 })
	assert.Equal(t, grant.Epoch, listed.Epoch)

	require.NoError(t, owner.ApproveSpool(t.Context(), testCamera, request.Spool))
	grant, err = owner.Admit(testCamera, request)
	require.NoError(t, err)
	assert.False(t, grant.Provisional)
}

func TestEditOfUnknownCameraFails(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	_, err := c.nodes[1].Revoke(t.Context(), []media.CameraID{99})
	assert.ErrorIs(t, err, ownership.ErrUnknownCamera)
}
