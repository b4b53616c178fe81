package record

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

var secretDigest = wire.PublicKey{9}

func newGatewayClaim(gateway GatewayID) Claim {
	return Claim{Delegate: Delegate{Gateway: gateway, PublicKey: wire.PublicKey{byte(gateway)}}, SecretDigest: secretDigest, Spool: media.SpoolID(gateway)}
}

func newBacklogClaim(gateway GatewayID) Claim {
	claim := newGatewayClaim(gateway)
	claim.IsBacklogOnly = true
	return claim
}

// applyFencingEdit requires that edit passes the whole reservation, and is idempotent.
func applyFencingEdit(t *testing.T, r *Record, edit Edit) {
	t.Helper()
	endEpoch := r.GetEndEpoch()
	for _, isExpectedToChange := range []bool{true, false} {
		isChanged, err := edit(r)
		require.NoError(t, err)
		require.Equal(t, isExpectedToChange, isChanged)
		require.Equal(t, endEpoch, r.Epoch)
	}
}

func newHeldRecord(t *testing.T) *Record {
	r := New(1, secretDigest)
	r.Configuration = Configuration{Epoch: 1, Owner: mesh.Member{Node: 1}, Replica: mesh.Member{Node: 2}, Standby: mesh.Member{Node: 3}}
	applyFencingEdit(t, r, newGatewayClaim(1).NewEdit(0))
	return r
}

func TestMoveBetweenGatewaysNeedsNoApprovalAndIsNoRotation(t *testing.T) {
	r := newHeldRecord(t)
	require.Zero(t, r.GetSharedKeyEnd())
	applyFencingEdit(t, r, newGatewayClaim(2).NewEdit(0))
	require.Equal(t, wire.PublicKey{2}, r.GetSessionKey())
	require.EqualValues(t, 2, r.EnrolledSpool)
	require.EqualValues(t, math.MaxInt64, r.GetSharedKeyEnd())
	require.EqualValues(t, 1, r.KeyGeneration)
}

func TestClaimIsRefused(t *testing.T) {
	renewal, stale := newGatewayClaim(2), newGatewayClaim(1)
	renewal.IsRenewal, stale.SecretDigest = true, wire.PublicKey{8}
	for _, test := range []struct {
		prepare  func(*Record)
		claim    Claim
		expected error
	}{
		{func(*Record) {}, renewal, ErrOtherHolder},
		{func(*Record) {}, stale, ErrOtherSecret},
		{func(r *Record) { r.Revoked = true }, newBacklogClaim(1), ErrRevoked},
		{func(r *Record) { r.Unsealed = []Configuration{{Epoch: 1}} }, newGatewayClaim(2), ErrUnendedEpoch},
		{func(r *Record) { applyFencingEdit(t, r, newBacklogClaim(3).NewEdit(1)) }, newBacklogClaim(2), ErrOtherUploader},
	} {
		r := newHeldRecord(t)
		test.prepare(r)
		_, err := test.claim.NewEdit(2)(r)
		require.ErrorIs(t, err, test.expected)
	}
}

func TestUploadersTakeTurnsBesideTheHolder(t *testing.T) {
	r := newHeldRecord(t)
	for turn, gateway := range []GatewayID{2, 3} {
		applyFencingEdit(t, r, newBacklogClaim(gateway).NewEdit(media.Timestamp(1).Add(time.Duration(turn)*uploaderTurn)))
		key, exists := r.GetUploaderKey()
		require.True(t, exists)
		require.Equal(t, wire.PublicKey{byte(gateway)}, key)
		require.Equal(t, wire.PublicKey{1}, r.GetSessionKey())
	}
	applyFencingEdit(t, r, WithdrawGateway(3))
	_, exists := r.GetUploaderKey()
	require.False(t, exists)
	applyFencingEdit(t, r, WithdrawGateway(1))
	require.Equal(t, secretDigest, r.GetSessionKey())
}

func TestOnlyAnEpochFromBeforeTheMoveKeepsTheHolderOut(t *testing.T) {
	r := newHeldRecord(t)
	former := r.Configuration
	applyFencingEdit(t, r, newGatewayClaim(2).NewEdit(0))
	applyFencingEdit(t, r, newBacklogClaim(1).NewEdit(0))
	r.Unsealed = []Configuration{r.Configuration}
	require.Equal(t, wire.PublicKey{2}, r.GetSessionKey())
	_, exists := r.GetUploaderKey()
	require.False(t, exists)
	r.Unsealed = append(r.Unsealed, former)
	require.Equal(t, secretDigest, r.GetSessionKey())
}

func TestRotationAndRestoreEndTheDelegation(t *testing.T) {
	r := newHeldRecord(t)
	op := NewSwapOp(r)
	entry, err := AdvanceForRestore(control.Entry{Key: op.Key, Value: op.Value, Revision: 1}, 0)
	require.NoError(t, err)
	restored, err := Decode(entry)
	require.NoError(t, err)
	require.Equal(t, secretDigest, restored.GetSessionKey())
	applyFencingEdit(t, r, RotateKey(1, wire.PublicKey{8}))
	require.Equal(t, wire.PublicKey{8}, r.GetSessionKey())
}

func TestMergeAfterARestoreKeepsTheSpoolOfThePresentHolder(t *testing.T) {
	present := New(1, secretDigest)
	applyFencingEdit(t, present, newGatewayClaim(2).NewEdit(0))
	merged := mergeRecords(t, present, newHeldRecord(t))
	require.EqualValues(t, 2, merged.EnrolledSpool)
	require.EqualValues(t, math.MaxInt64, merged.GetSharedKeyEnd())
}

func TestFramesOfADisplacedGatewayDoNotContinueInTheNextEpoch(t *testing.T) {
	r := newHeldRecord(t)
	for index, step := range []struct {
		edit       Edit
		isAdmitted bool
	}{{newBacklogClaim(2).NewEdit(0), true}, {WithdrawGateway(2), false}, {newGatewayClaim(3).NewEdit(0), false}} {
		earlier := r.Clone()
		applyFencingEdit(t, r, step.edit)
		require.Equal(t, step.isAdmitted, r.AdmitsSendersOf(earlier), "step %d", index)
	}
}
