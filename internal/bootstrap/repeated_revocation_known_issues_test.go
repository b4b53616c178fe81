//go:build knownissues

package bootstrap

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

func TestKnownIssueTimeBetweenRevocationsBeforeAndAfterARestoreIsWithheld(t *testing.T) {
	snapshot, err := record.Decode(newEditedRecordEntry(t, record.New(1, wire.PublicKey{1}), 10, record.Revoke(10)))
	require.NoError(t, err)
	rotateThenRevokeAfterRestore := func(r *record.Record) (bool, error) {
		_, err := record.RotateKey(20, wire.PublicKey{2})(r)
		require.NoError(t, err)
		r.Revision = testRestoreRevision
		return record.Revoke(40)(r)
	}
	merged := mergeEditsAcrossARollback(t, snapshot, rotateThenRevokeAfterRestore, record.RevokeAfterResume(30, testRollbackRevision+1))
	_, err = record.RotateKey(50, wire.PublicKey{3})(merged)
	require.NoError(t, err)
	isWithheld := slices.ContainsFunc(merged.Withheld, func(withheld media.TimeRange) bool { return withheld.Start <= 30 && withheld.End >= 40 })
	require.True(t, isWithheld, "Withheld %d lacks the times from 30 to 40", merged.Withheld)
}
