package bootstrap

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

const (
	testRollbackRevision = 50
	testRestoreRevision  = 1<<control.LineageShift + 10
)

func TestMergeAfterARollbackKeepsEditsAfterTheRestore(t *testing.T) {
	for _, test := range []struct{ key, later, lost, expected string }{
		{
			"auth/users/bob", `{"role":"administrator","role_revision":51,"groups":["fire"],"groups_revision":51}`,
			fmt.Sprintf(`{"role":"viewer","role_revision":%d,"groups":["roads"],"groups_revision":90}`, int64(testRestoreRevision)),
			`"role":"viewer","groups":["fire"]`,
		},
		{"recording/holds/1", `"after the rollback"`, `"after the restore"`, "after the restore"},
	} {
		newEntry := func(value string, revision control.Revision) control.Entry {
			return control.Entry{Key: test.key, Value: []byte(`{"version":1,"value":` + value + `}`), Revision: revision}
		}
		merged, err := MergeLostEntry(newEntry(test.later, 100), newEntry(test.lost, testRestoreRevision+1), testRollbackRevision)
		require.NoError(t, err)
		assert.Contains(t, string(merged), test.expected, test.key)
	}
}

func TestMergeAfterARollbackKeepsTheLastEditOfEachField(t *testing.T) {
	for _, test := range []struct{ key, later, lost, expected string }{
		{"auth/users/bob", `{"role":"administrator","role_revision":10,"groups_revision":51}`, `{"role":"viewer","role_revision":20}`, `"role":"viewer"`},
		{"auth/users/bob", `{"role":"viewer","role_revision":51}`, `{"role":"administrator","role_revision":90}`, `"role":"viewer"`},
		{"fleet/cameras/1", `{"id":1,"group":"roads"}`, `{"id":1,"group":"fire","former_groups":{"roads":"2027-01-01T00:00:00Z"}}`, `"group":"fire"`},
	} {
		newEntry := func(value string) control.Entry {
			return control.Entry{Key: test.key, Value: []byte(`{"version":1,"value":` + value + `}`), Revision: 100}
		}
		merged, err := MergeLostEntry(newEntry(test.later), newEntry(test.lost), testRollbackRevision)
		require.NoError(t, err)
		assert.Contains(t, string(merged), test.expected, test.later)
	}
}

func TestMergeAfterARollbackKeepsTheLastKeyAndApproval(t *testing.T) {
	newEntry := func(revision control.Revision, edit record.Edit) control.Entry {
		r := record.New(1, wire.PublicKey{1})
		r.Revision, r.EnrolledSpool, r.ProvisionalSpools = revision, 1, []media.SpoolID{2, 3}
		_, err := edit(r)
		require.NoError(t, err)
		return control.Entry{Key: record.FormatKey(1), Value: record.NewSwapOp(r).Value, Revision: revision + 1}
	}
	raiseEpoch := func(r *record.Record) (bool, error) {
		r.Epoch++
		return true, nil
	}
	rotate := record.RotateKey(20, wire.PublicKey{2})
	for name, test := range map[string]struct {
		lost, later record.Edit
		key         byte
		spool       media.SpoolID
		isRevoked   bool
	}{
		"lost rotation":                   {rotate, raiseEpoch, 2, 0, false},
		"lost rotation, later revocation": {rotate, record.Revoke(30), 2, 0, true},
		"two rotations":                   {rotate, record.RotateKey(30, wire.PublicKey{3}), 3, 0, false},
		"lost approval":                   {record.ApproveSpool(2), raiseEpoch, 1, 2, false},
		"two approvals":                   {record.ApproveSpool(2), record.ApproveSpool(3), 1, 3, false},
	} {
		value, err := MergeLostEntry(newEntry(60, test.later), newEntry(90, test.lost), testRollbackRevision)
		require.NoError(t, err, name)
		merged, err := record.Decode(control.Entry{Key: record.FormatKey(1), Value: value, Revision: 100})
		require.NoError(t, err, name)
		assert.Equal(t, []any{test.key, test.spool, test.isRevoked}, []any{merged.PublicKey[0], merged.EnrolledSpool, merged.Revoked}, name)
	}
}

func TestMergeAfterARollbackKeepsFootageApprovalsAndKeyEditsAfterTheRestore(t *testing.T) {
	newEntry := func(revision control.Revision, edit record.Edit) control.Entry {
		r := record.New(1, wire.PublicKey{1})
		r.Revision, r.EnrolledSpool, r.ProvisionalSpools = revision, 1, []media.SpoolID{2, 3}
		r.RotatedAt, r.Withheld = 10, []media.TimeRange{{Start: 5, End: 10}}
		_, err := edit(r)
		require.NoError(t, err)
		return control.Entry{Key: record.FormatKey(1), Value: record.NewSwapOp(r).Value, Revision: revision + 1}
	}
	type outcome struct {
		key           byte
		spool         media.SpoolID
		isRevoked     bool
		withheldCount int
	}
	rotate := record.RotateKey(30, wire.PublicKey{2})
	for name, test := range map[string]struct {
		lostRevision control.Revision
		lost, later  record.Edit
		expected     outcome
	}{
		"lost footage approval":                 {90, record.ApproveWithheld, record.ApproveSpool(2), outcome{1, 2, false, 0}},
		"lost footage approval, later rotation": {90, record.ApproveWithheld, rotate, outcome{2, 0, false, 0}},
		"lost rotation, later footage approval": {90, rotate, record.ApproveWithheld, outcome{2, 0, false, 0}},
		"no footage approval":                   {90, rotate, record.ApproveSpool(2), outcome{2, 0, false, 1}},
		"device approval after the restore":     {testRestoreRevision, record.ApproveSpool(3), record.ApproveSpool(2), outcome{1, 3, false, 1}},
		"revocation after the restore":          {testRestoreRevision, record.Revoke(40), rotate, outcome{1, 1, true, 1}},
		"rotation after the restore":            {testRestoreRevision, rotate, record.Revoke(20), outcome{2, 0, false, 2}},
	} {
		value, err := MergeLostEntry(newEntry(60, test.later), newEntry(test.lostRevision, test.lost), testRollbackRevision)
		require.NoError(t, err, name)
		merged, err := record.Decode(control.Entry{Key: record.FormatKey(1), Value: value, Revision: 100})
		require.NoError(t, err, name)
		assert.Equal(t, test.expected, outcome{merged.PublicKey[0], merged.EnrolledSpool, merged.Revoked, len(merged.Withheld)}, name)
	}
}

func newEditedRecordEntry(t *testing.T, r *record.Record, revision control.Revision, edits ...record.Edit) control.Entry {
	r = r.Clone()
	r.Revision = revision
	for _, edit := range edits {
		_, err := edit(r)
		require.NoError(t, err)
	}
	return control.Entry{Key: record.FormatKey(1), Value: record.NewSwapOp(r).Value, Revision: revision + 1}
}

func TestMergeAfterARollbackKeepsAnUnapprovedWithheldRange(t *testing.T) {
	initial := record.New(1, wire.PublicKey{1})
	lost := newEditedRecordEntry(t, initial, 60, record.Revoke(10), record.RotateKey(20, wire.PublicKey{2}))
	later := newEditedRecordEntry(t, initial, 70, record.RotateKey(30, wire.PublicKey{3}))
	var err error
	later.Value, err = MergeLostEntry(later, lost, testRollbackRevision)
	require.NoError(t, err)
	merged, err := record.Decode(later)
	require.NoError(t, err)
	assert.Equal(t, []media.TimeRange{{Start: 10, End: 20}}, merged.Withheld)
}

func TestRevocationOfARevokedCameraAfterARestoreOverridesASurvivingKey(t *testing.T) {
	restored, err := record.Decode(newEditedRecordEntry(t, record.New(1, wire.PublicKey{1}), 10, record.Revoke(10)))
	require.NoError(t, err)
	surviving := newEditedRecordEntry(t, restored, 60, record.RotateKey(20, wire.PublicKey{2}))
	current := newEditedRecordEntry(t, restored, testRestoreRevision, record.Revoke(30))
	current.Value, err = record.MergeSurviving(current, surviving, true)
	require.NoError(t, err)
	merged, err := record.Decode(current)
	require.NoError(t, err)
	assert.True(t, merged.Revoked)
}

func mergeEditsAcrossARollback(t *testing.T, snapshot *record.Record, lost record.Edit, later ...record.Edit) *record.Record {
	entry := newEditedRecordEntry(t, snapshot, 20, later...)
	var err error
	entry.Value, err = MergeLostEntry(entry, newEditedRecordEntry(t, snapshot, 20, lost), testRollbackRevision)
	require.NoError(t, err)
	merged, err := record.Decode(entry)
	require.NoError(t, err)
	return merged
}

func TestRepeatedRevocationAfterARollbackOverridesALostKey(t *testing.T) {
	snapshot, err := record.Decode(newEditedRecordEntry(t, record.New(1, wire.PublicKey{1}), 10, record.Revoke(10)))
	require.NoError(t, err)
	rotate := record.RotateKey(20, wire.PublicKey{2})
	merged := mergeEditsAcrossARollback(t, snapshot, rotate, record.RevokeAfterResume(30, testRollbackRevision+1))
	assert.True(t, merged.Revoked)
	assert.Equal(t, media.Timestamp(20), merged.RevokedAt)
	assert.False(t, mergeEditsAcrossARollback(t, snapshot, rotate).Revoked, "the snapshot's revocation precedes the lost key")

	rotateBeforeAndAfterRestore := func(r *record.Record) (bool, error) {
		_, err := rotate(r)
		require.NoError(t, err)
		r.Revision = testRestoreRevision
		return record.RotateKey(40, wire.PublicKey{3})(r)
	}
	merged = mergeEditsAcrossARollback(t, snapshot, rotateBeforeAndAfterRestore, record.RevokeAfterResume(30, testRollbackRevision+1))
	assert.Equal(t, []media.TimeRange{{Start: 10, End: 20}, {Start: 20, End: 40}}, merged.Withheld)
	assert.Equal(t, []media.TimeRange{{Start: 10, End: 20}}, mergeEditsAcrossARollback(t, snapshot, rotateBeforeAndAfterRestore).Withheld)
}

func TestMergeAfterARollbackWithholdsTheTimeOfALostRevocation(t *testing.T) {
	initial, revoke, rotate := record.New(1, wire.PublicKey{1}), record.Revoke(10), record.RotateKey(20, wire.PublicKey{2})
	expected := []media.TimeRange{{Start: 10, End: 20}}
	assert.Equal(t, expected, mergeEditsAcrossARollback(t, initial, revoke, rotate).Withheld)
	assert.Equal(t, expected, mergeEditsAcrossARollback(t, initial, revoke, revoke, rotate).Withheld, "both sides have the revocation")
	approved := mergeEditsAcrossARollback(t, initial, revoke, revoke, rotate, record.ApproveWithheld, record.RotateKey(30, wire.PublicKey{3}))
	assert.Empty(t, approved.Withheld)
}

func TestRepeatingALostRevocationWithholdsTheTimeSinceTheFirst(t *testing.T) {
	merged := mergeEditsAcrossARollback(t, record.New(1, wire.PublicKey{1}), record.Revoke(10), record.RevokeAfterResume(20, testRollbackRevision+1))
	_, err := record.RotateKey(30, wire.PublicKey{2})(merged)
	require.NoError(t, err)
	require.Equal(t, []media.TimeRange{{Start: 10, End: 30}}, merged.Withheld)
}

func TestRevocationAfterTheRestoreKeepsTheTimeOfTheLostOne(t *testing.T) {
	snapshot := record.New(1, wire.PublicKey{1})
	later := newEditedRecordEntry(t, snapshot, 60, record.Revoke(20))
	revoked := snapshot.Clone()
	revoked.Revoked, revoked.RevokedAt, revoked.KeyRevision = true, 10, 90
	lost := newEditedRecordEntry(t, revoked, testRestoreRevision, record.RevokeAfterResume(30, testRestoreRevision))

	value, err := MergeLostEntry(later, lost, testRollbackRevision)
	require.NoError(t, err)
	merged, err := record.Decode(control.Entry{Key: record.FormatKey(1), Value: value, Revision: 100})
	require.NoError(t, err)
	require.Equal(t, media.Timestamp(10), merged.RevokedAt)
}
