package cluster

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var restoreSeedCount = flag.Uint64("restore-seeds", 3, "number of seeds of TestRepeatedRestoresOfRandomBackupsUndoNoChange")

// The data directory survives each restore, so the result must be the latest state, whichever backup is restored. The
// exception is a released hold that the backup has: the state of an earlier restore may be a drill, and releases none.
func TestRepeatedRestoresOfRandomBackupsUndoNoChange(t *testing.T) {
	t.Parallel()
	const restoreCount, changesPerRestore = 4, 6
	keys := []string{testHoldKey, testTokenKey, testCameraKey, "key without a tombstone"}
	for seed := range *restoreSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, n := rand.New(rand.NewPCG(seed, 0)), startTestCluster(t, 1).nodes[0]
			// The empty name restores the node's own state directory.
			backupFiles, expected := []string{"", n.writeBackup()}, map[string]string{}
			hasHold := map[string]bool{}
			for restore := range restoreCount {
				for change := range changesPerRestore {
					switch key := keys[random.IntN(len(keys))]; {
					case random.IntN(4) == 0:
						t.Logf("write backup %d", len(backupFiles))
						backupFile := n.writeBackup()
						backupFiles, hasHold[backupFile] = append(backupFiles, backupFile), expected[testHoldKey] != ""
					case expected[key] != "" && random.IntN(2) == 0:
						t.Logf("delete %q", key)
						n.deleteKey(key)
						delete(expected, key)
					default:
						expected[key] = fmt.Sprintf("value %d.%d", restore, change)
						t.Logf("set %q to %q", key, expected[key])
						n.putValue(key, expected[key])
					}
				}
				index := random.IntN(len(backupFiles))
				t.Logf("restore backup %d", index)
				if index == 0 {
					n.stop()
				} else {
					n.keepOnlyDataDirectory()
				}
				n.restoreAndStart(backupFiles[index])
				for _, key := range keys {
					actual := strings.ReplaceAll(n.getValue(key), ", advanced", "")
					if key == testHoldKey && expected[key] == "" && restore > 0 && hasHold[backupFiles[index]] {
						expected[key] = actual
					}
					require.Equal(t, expected[key], actual, key)
				}
				require.NotEmpty(t, n.getValue(pauseKey))
				n.deleteKey(pauseKey)
			}
		})
	}
}
