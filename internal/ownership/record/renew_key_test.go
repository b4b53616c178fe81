package record

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func newEnrolledRecord() *Record {
	r := New(1, wire.PublicKey{1})
	r.EnrolledSpool, r.ProvisionalSpools = 1, []media.SpoolID{2}
	return r
}

func renewAt(now media.Timestamp) Edit {
	return RenewKey(now, wire.PublicKey{1}, 1, wire.PublicKey{byte(now)})
}

func TestRenewKeyKeepsOnlyTheEnrolledSpool(t *testing.T) {
	base := newEnrolledRecord()
	require.Equal(t, media.Timestamp(math.MaxInt64), base.GetSharedKeyEnd())
	renewed := applyEdits(t, base, 1, renewAt(50))
	require.Equal(t, wire.PublicKey{50}, renewed.PublicKey)
	require.True(t, renewed.KnowsSpool(1))
	require.False(t, renewed.KnowsSpool(2))
	require.Equal(t, media.Timestamp(50), renewed.GetSharedKeyEnd())
	require.Greater(t, renewed.Epoch, base.Epoch)

	isChanged, err := renewAt(50)(renewed)
	require.NoError(t, err)
	require.False(t, isChanged)
}

func TestRenewKeyYieldsToWhatHappenedSinceTheAgentAnswered(t *testing.T) {
	for name, test := range map[string]struct {
		edits    []Edit
		expected error
	}{
		"revocation":                   {[]Edit{Revoke(10)}, ErrRevoked},
		"revocation after this commit": {[]Edit{renewAt(50), Revoke(60)}, ErrRevoked},
		"new key after a revocation":   {[]Edit{Revoke(10), rotateAt(20)}, ErrHolderChanged},
		"approval of another device":   {[]Edit{ApproveSpool(2)}, ErrHolderChanged},
		"another renewal":              {[]Edit{renewAt(40)}, ErrHolderChanged},
	} {
		_, err := renewAt(50)(applyEdits(t, newEnrolledRecord(), 1, test.edits...))
		require.ErrorIs(t, err, test.expected, name)
	}
}

func TestMergeOfARenewedKey(t *testing.T) {
	for name, test := range map[string]struct {
		other     []Edit
		key       byte
		isRevoked bool
	}{
		"it replaces the key of a backup":       {nil, 50, false},
		"a later renewal replaces it":           {[]Edit{renewAt(60)}, 60, false},
		"an operator's earlier key replaces it": {[]Edit{rotateAt(20)}, 20, false},
		"it does not end an earlier revocation": {[]Edit{Revoke(10)}, 50, true},
		"it does not escape a later revocation": {[]Edit{Revoke(70)}, 50, true},
		"nor the revocation of another renewal": {[]Edit{renewAt(30), Revoke(40)}, 50, true},
	} {
		renewed, other := applyEdits(t, newEnrolledRecord(), 1, renewAt(50)), applyEdits(t, newEnrolledRecord(), 1, test.other...)
		for _, merged := range []*Record{mergeRecords(t, renewed, other), mergeRecords(t, other, renewed)} {
			require.Equal(t, wire.PublicKey{test.key}, merged.PublicKey, name)
			require.Equal(t, test.isRevoked, merged.Revoked, name)
		}
	}
}
