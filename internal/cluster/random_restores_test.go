package cluster

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

var restoreSeedCount = flag.Uint64("restore-seeds", 3, "number of seeds of TestRepeatedRestoresOfRandomBackupsUndoNoChange")

// The data directory survives each restore, so the result must be the latest state, whichever backup is restored, and whatever drills
// have run on the same host in between. As with holds, no key is used twice.
func TestRepeatedRestoresOfRandomBackupsUndoNoChange(t *testing.T) {
	t.Parallel()
	for seed := range *restoreSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runRandomRestores(t, seed)
		})
	}
}

func runRandomRestores(t *testing.T, seed uint64) {
	const restoreCount, changesPerRestore = 4, 6
	random, n := rand.New(rand.NewPCG(seed, 0)), startTestCluster(t, 1).nodes[0]
	backupFiles, exists := []string{n.writeBackup()}, map[string]bool{}
	var keys []string
	makeChanges := func(isDrill bool) {
		for range changesPerRestore {
			switch index := random.IntN(2*len(keys) + 1); {
			case random.IntN(4) == 0 && !isDrill:
				t.Logf("write backup %d", len(backupFiles))
				backupFiles = append(backupFiles, n.writeBackup())
			case index < len(keys):
				t.Logf("delete %q", keys[index])
				n.deleteKey(keys[index])
				exists[keys[index]] = exists[keys[index]] && isDrill
			default:
				key := fmt.Sprint("key ", len(keys))
				t.Logf("add %q", key)
				n.putValue(key, "value")
				keys, exists[key] = append(keys, key), !isDrill
			}
		}
	}
	for range restoreCount {
		makeChanges(false)
		backupFile := "" // The node's own state.
		if random.IntN(4) == 0 {
			n.stop()
		} else {
			n.keepOnlyDataDirectory()
			for ; random.IntN(3) == 0; n.keepOnlyDataDirectory() {
				t.Log("run a drill")
				n.startDrill(backupFiles[random.IntN(len(backupFiles))])
				makeChanges(true)
			}
			backupFile = backupFiles[random.IntN(len(backupFiles))]
		}
		t.Logf("restore %q", backupFile)
		n.startDrill(backupFile)
		require.NoError(t, n.Promote(t.Context()))
		for _, key := range keys {
			require.Equal(t, exists[key], n.getValue(key) != "", key)
		}
		require.NotEmpty(t, n.getValue(pauseKey))
		n.deleteKey(pauseKey)
	}
}
