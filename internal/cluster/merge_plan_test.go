package cluster

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
)

func TestMergeAfterARollbackDistinguishesEditsAfterTheRestoreFromMergedValues(t *testing.T) {
	t.Parallel()
	const rollbackRevision, seedCommit, aliasRevision = 50, 1<<control.LineageShift + 1, firstAliasLineage<<control.LineageShift + 60
	seed, merge := stateSource{Target: 1, IsSeed: true}, stateSource{Target: 1}
	seed.addKey(hashKey("restored"), 90)
	merge.addKey(hashKey("carried"), aliasRevision)
	snapshot := control.Update{Revision: seedCommit + 2}
	for index, op := range []control.Op{seed.newPutOp(), merge.newPutOp()} {
		snapshot.Entries = append(snapshot.Entries, control.Entry{Key: op.Key, Value: op.Value, Revision: seedCommit + control.Revision(index)})
	}
	current, err := readHistory(snapshot)
	require.NoError(t, err)
	var editedKeys []string
	plan := mergePlan{current: current, rollbackRevision: rollbackRevision, config: Config{
		MergeEntry: control.KeepLaterChange,
		MergeLostEntry: func(later, lost control.Entry, rollbackRevision control.Revision) ([]byte, error) {
			if lost.Revision.HasLaterLineageThan(rollbackRevision) {
				editedKeys = append(editedKeys, lost.Key)
			}
			return later.Value, nil
		},
	}}
	for key, revision := range map[string]control.Revision{"restored": seedCommit, "carried": seedCommit + 1, "resolved": seedCommit + 1, "edited": seedCommit + 2} {
		_, err := plan.mergeEntries(control.Entry{Key: key, Value: []byte("current"), Revision: revision},
			control.Entry{Key: key, Value: []byte("surviving"), Revision: aliasRevision + 1}, true)
		require.NoError(t, err)
	}
	assert.Equal(t, []string{"edited"}, editedKeys)
}
