package record

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func newFullRecord() *Record {
	pair := Configuration{Epoch: 7, Owner: mesh.Member{Node: 1, Process: math.MaxUint64}, Replica: mesh.Member{Node: 2, Process: 5}}
	return &Record{
		Camera: 214, Revision: 9, Configuration: pair, Unsealed: []Configuration{pair}, PublicKey: wire.PublicKey{1}, KeyGeneration: 2,
		Revoked: true, RevokedAt: 1_800_000_000_000_001, Withheld: []media.TimeRange{{Start: 1, End: 2}},
		EnrolledSpool: math.MaxUint64, ProvisionalSpools: []media.SpoolID{3},
	}
}

func newEntry(r *Record) control.Entry {
	op := NewSwapOp(r)
	return control.Entry{Key: op.Key, Value: op.Value, Revision: op.ExpectedRevision}
}

func TestRecordSurvivesStorageAndAnnouncement(t *testing.T) {
	stored, err := Decode(newEntry(newFullRecord()))
	require.NoError(t, err)
	assert.Equal(t, newFullRecord(), stored)

	data, err := cbor.Marshal(stored)
	require.NoError(t, err)
	var announced *Record
	require.NoError(t, cbor.Unmarshal(data, &announced))
	assert.Equal(t, stored, announced)
}

func TestEditsAreIdempotentAndRaiseTheEpoch(t *testing.T) {
	r := newFullRecord()
	for index, edit := range []Edit{ApproveSpool(3), RotateKey(r.RevokedAt+5, wire.PublicKey{2}), ApproveWithheld, Revoke(9)} {
		epoch := r.Epoch
		for _, isChangeExpected := range []bool{true, false} {
			isChanged, err := edit(r)
			require.NoError(t, err)
			assert.Equal(t, isChangeExpected, isChanged, "edit %d", index)
			assert.Equal(t, epoch+1, r.Epoch, "edit %d", index)
		}
	}
}

func TestKeyIsSharedFromTheSecondSpoolUntilTheRotation(t *testing.T) {
	r := New(1, wire.PublicKey{1})
	applyEdit := func(edit Edit) media.Timestamp {
		_, err := edit(r)
		require.NoError(t, err)
		r.Revision++
		r, err = Decode(newEntry(r))
		require.NoError(t, err)
		return r.GetSharedKeyEnd()
	}
	r.AddSpool(1)
	assert.Zero(t, applyEdit(RotateKey(10, wire.PublicKey{2})))
	r.AddSpool(1)
	r.AddSpool(2)
	assert.Equal(t, media.Timestamp(math.MaxInt64), r.GetSharedKeyEnd())
	assert.Equal(t, media.Timestamp(math.MaxInt64), applyEdit(ApproveSpool(2)), "spool 1 still has the key")
	assert.EqualValues(t, 20, applyEdit(RotateKey(20, wire.PublicKey{3})))
	assert.EqualValues(t, 20, applyEdit(RotateKey(30, wire.PublicKey{4})))
}

func TestRevokedKeyCannotBeRotatedIn(t *testing.T) {
	r := newFullRecord()
	_, err := RotateKey(0, r.PublicKey)(r)
	assert.ErrorIs(t, err, ErrRevoked)
}

func TestListsStayBoundedAndWithholdEveryRevokedTime(t *testing.T) {
	r := New(1, wire.PublicKey{})
	for index := range media.Timestamp(20) {
		for _, edit := range []Edit{Revoke(index * 10), RotateKey(index*10+5, wire.PublicKey{byte(index + 1)})} {
			_, err := edit(r)
			require.NoError(t, err)
		}
	}
	for index := range 20 {
		r.AddSpool(media.SpoolID(index + 1))
		assert.True(t, slices.ContainsFunc(r.Withheld, func(withheld media.TimeRange) bool {
			return withheld.Contains(media.Timestamp(index * 10))
		}))
	}
	assert.Len(t, r.Withheld, wire.MaxRanges)
	assert.Len(t, r.ProvisionalSpools, MaxProvisionalSpools)
	assert.EqualValues(t, 1, r.EnrolledSpool)
}

func TestRestoreSkipsMoreEpochsForAnOlderBackup(t *testing.T) {
	previous := newFullRecord().Epoch + restoreEpochMargin
	for _, age := range []time.Duration{-time.Hour, time.Hour, math.MaxInt64} {
		entry, err := AdvanceForRestore(newEntry(newFullRecord()), age)
		require.NoError(t, err)
		restored, err := Decode(entry)
		require.NoError(t, err)
		assert.Greater(t, restored.Epoch, previous)
		assert.Less(t, restored.Epoch, media.MaxEpoch)
		assert.False(t, restored.IsAssigned())
		assert.True(t, restored.Revoked)
		previous = restored.Epoch
	}

	other := control.Entry{Key: "users/a", Value: []byte("x")}
	entry, err := AdvanceForRestore(other, time.Hour)
	require.NoError(t, err)
	assert.Equal(t, other, entry)
}
