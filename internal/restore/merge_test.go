package restore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
)

var (
	grantSchema = control.Schema[string]{Prefix: "auth/tokens/", Version: 1, Tracking: control.TrackWrites}
	testRules   = Rules{ByPrefix: map[string]Rule{grantSchema.Prefix: {Merge: control.MergeGrants(grantSchema.Prefix, "Grant %q"), MergesQuarantined: true}}}
)

func commitOps(t *testing.T, store control.Store, ops ...control.Op) control.Update {
	revision, err := store.Commit(t.Context(), ops...)
	require.NoError(t, err)
	return control.Update{Revision: revision, Entries: control.ListEntries(store, "")}
}

// restoreBackup returns a store whose deletion is not paused.
func restoreBackup(t *testing.T, backup control.Update) control.Store {
	ops, err := testRules.BuildSeed(backup, time.Now(), 1<<control.LineageShift)
	require.NoError(t, err)
	store := controltest.NewStore()
	commitOps(t, store, ops...)
	commitOps(t, store, control.RestoreSchema.DeleteOp(""))
	return store
}

func listKeys(store control.Store, prefix string) (keys []string) {
	for _, entry := range control.ListEntries(store, prefix) {
		keys = append(keys, entry.Key[len(prefix):])
	}
	return keys
}

func TestMergeWithdrawsGrantsListsTheOthersAndPausesDeletion(t *testing.T) {
	for name, isTracked := range map[string]bool{"with markers": true, "of an earlier release": false} {
		t.Run(name, func(t *testing.T) {
			schema, original := grantSchema, controltest.NewStore()
			if !isTracked {
				schema.Tracking = 0
			}
			older := commitOps(t, original, schema.PutOp("kept", "older"))
			backup := commitOps(t, original, schema.PutOp("kept", "saved"), schema.PutOp("changed", "saved"), schema.PutOp("deleted", "saved"))
			later := commitOps(t, original, schema.PutOp("added", "later"), schema.PutOp("changed", "later"), schema.DeleteOp("deleted"))
			restored := restoreBackup(t, backup)
			commitOps(t, restored, grantSchema.PutOp("new", "after the restore"))
			unapplied := NewUnappliedChanges(restored)
			defer unapplied.Close()

			require.NoError(t, testRules.MergeState(t.Context(), restored, older))
			require.Equal(t, []string{"changed", "deleted", "kept", "new"}, listKeys(restored, schema.Prefix))
			require.Empty(t, listKeys(restored, control.RestoreSchema.Prefix))
			require.NoError(t, testRules.MergeState(t.Context(), restored, later))
			require.Equal(t, []string{"kept", "new"}, listKeys(restored, schema.Prefix))
			require.Equal(t, []string{`Grant "added" was added.`, `Grant "changed" was changed, and is now removed.`}, unapplied.ListDescriptions())
			require.NotEmpty(t, listKeys(restored, control.RestoreSchema.Prefix))

			// The administrator repeats the listed changes, and an equal disk returns.
			commitOps(t, restored, grantSchema.PutOp("added", "repeated"), grantSchema.PutOp("changed", "repeated"), grantSchema.PutOp("deleted", "repeated"))
			_, err := unapplied.Dismiss(t.Context())
			require.NoError(t, err)
			require.NoError(t, testRules.MergeState(t.Context(), restored, later))
			require.Equal(t, []string{"added", "changed", "deleted", "kept", "new"}, listKeys(restored, schema.Prefix))
			require.Zero(t, unapplied.Count())
		})
	}
}

func TestPolicyRemovesOnlyTheRowsThatItsHistoryHasDeleted(t *testing.T) {
	for name, isTracked := range map[string]bool{"with markers": true, "of an earlier release": false} {
		t.Run(name, func(t *testing.T) {
			schema, original := grantSchema, controltest.NewStore()
			if !isTracked {
				schema.Tracking = 0
			}
			restored := restoreBackup(t, commitOps(t, original, schema.PutOp("kept", "saved"), schema.PutOp("deleted", "saved")))
			commitOps(t, restored, grantSchema.PutOp("new", "after the restore"))
			policy := commitOps(t, original, schema.DeleteOp("deleted")).Entries
			require.NoError(t, testRules.MergePolicy(t.Context(), restored, policy, schema.Prefix))
			require.Equal(t, []string{"kept", "new"}, listKeys(restored, schema.Prefix))
		})
	}
}

func TestLaterRestoreListsADismissedChangeThatWasMadeAgain(t *testing.T) {
	original := controltest.NewStore()
	first := restoreBackup(t, commitOps(t, original, grantSchema.PutOp("kept", "saved")))
	require.NoError(t, testRules.MergeState(t.Context(), first, commitOps(t, original, grantSchema.PutOp("added", "once"))))
	unapplied := NewUnappliedChanges(first)
	defer unapplied.Close()
	_, err := unapplied.Dismiss(t.Context())
	require.NoError(t, err)

	second := restoreBackup(t, commitOps(t, first, control.SeedSchema.PutOp(listKeys(first, control.SeedSchema.Prefix)[0], control.Seed{IsSeed: true})))
	require.NoError(t, testRules.MergeState(t.Context(), second, commitOps(t, first, grantSchema.PutOp("added", "again"))))
	relisted := NewUnappliedChanges(second)
	defer relisted.Close()
	require.Equal(t, []string{`Grant "added" was added.`}, relisted.ListDescriptions())
}

func TestWhatADrillHasMergedIsNoChangeOfItsOwn(t *testing.T) {
	original := controltest.NewStore()
	drill := restoreBackup(t, commitOps(t, original, grantSchema.PutOp("changed", "saved"), grantSchema.PutOp("deleted in the drill", "saved")))
	require.NoError(t, testRules.MergeState(t.Context(), drill, commitOps(t, original, grantSchema.PutOp("changed", "later"))))
	require.NoError(t, testRules.MergeState(t.Context(), original, commitOps(t, drill, grantSchema.DeleteOp("deleted in the drill"))))
	require.Equal(t, []string{"changed"}, listKeys(original, grantSchema.Prefix))
}
