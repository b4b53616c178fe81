//go:build knownissues

package bootstrap

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

func mergeEditsAcrossARollback(t *testing.T, snapshot *record.Record, lost, later record.Edit) *record.Record {
	entry := newEditedRecordEntry(t, snapshot, 70, later)
	var err error
	entry.Value, err = MergeLostEntry(entry, newEditedRecordEntry(t, snapshot, 60, lost), testRollbackRevision)
	require.NoError(t, err)
	merged, err := record.Decode(entry)
	require.NoError(t, err)
	return merged
}

func TestKnownIssueRepeatedRevocationAfterARollbackIsUndone(t *testing.T) {
	snapshot, err := record.Decode(newEditedRecordEntry(t, record.New(1, wire.PublicKey{1}), 10, record.Revoke(10)))
	require.NoError(t, err)
	require.True(t, mergeEditsAcrossARollback(t, snapshot, record.RotateKey(20, wire.PublicKey{2}), record.Revoke(30)).Revoked)
}

func TestKnownIssueTimeOfALostRevocationIsNotWithheld(t *testing.T) {
	require.NotEmpty(t, mergeEditsAcrossARollback(t, record.New(1, wire.PublicKey{1}), record.Revoke(10), record.RotateKey(20, wire.PublicKey{2})).Withheld)
}
