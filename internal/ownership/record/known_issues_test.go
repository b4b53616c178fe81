//go:build knownissues

package record

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A new spool has seen no epoch, so its owner grants it the one that the restore has left in the record.
func TestKnownIssueSecondRestoreSkipsTheEpochsOfTheFirst(t *testing.T) {
	backup := newEntry(&Record{Camera: 1, Revision: 1, Configuration: Configuration{Epoch: 7}})
	restoreRecord := func(age time.Duration) *Record {
		entry, err := AdvanceForRestore(backup, age)
		require.NoError(t, err)
		restored, err := Decode(entry)
		require.NoError(t, err)
		return restored
	}
	first := restoreRecord(time.Hour)
	for range time.Minute/restoreEpochInterval + 1 {
		first.clearMembers()
	}
	require.Greater(t, restoreRecord(time.Hour+time.Minute).Epoch, first.Epoch, "Epoch after the second restore")
}
