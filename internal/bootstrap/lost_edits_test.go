package bootstrap

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

const testRollbackRevision = 50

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
