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
// exception is a backup that is restored twice: its hold returns if it was released after the first of those restores.
// Some seeds above the default count, such as 3, show TestKnownIssueHoldReleasedAfterARestoreStaysReleasedInARestoreOfAnOlderBackup.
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
	keys := []string{testHoldKey, testTokenKey, testCameraKey, "key without a tombstone"}
	random, n := rand.New(rand.NewPCG(seed, 0)), startTestCluster(t, 1).nodes[0]
	// The empty name restores the node's own state directory.
	backupFiles, expected := []string{"", n.writeBackup()}, map[string]string{}
	// isReleasedSinceRestore has a key for each backup file that has been restored.
	savedHolds, isReleasedSinceRestore := map[string]string{}, map[string]bool{}
	for restore := range restoreCount {
		for change := range changesPerRestore {
			switch key := keys[random.IntN(len(keys))]; {
			case random.IntN(4) == 0:
				t.Logf("write backup %d", len(backupFiles))
				backupFile := n.writeBackup()
				backupFiles, savedHolds[backupFile] = append(backupFiles, backupFile), expected[testHoldKey]
			case expected[key] != "" && random.IntN(2) == 0:
				t.Logf("delete %q", key)
				n.deleteKey(key)
				delete(expected, key)
				for backupFile, isReleased := range isReleasedSinceRestore {
					isReleasedSinceRestore[backupFile] = isReleased || key == testHoldKey
				}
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
		backupFile := backupFiles[index]
		n.restoreAndStart(backupFile)
		if isReleased, isRestored := isReleasedSinceRestore[backupFile]; !isRestored {
			isReleasedSinceRestore[backupFile] = false
		} else if isReleased && expected[testHoldKey] == "" {
			expected[testHoldKey] = savedHolds[backupFile]
		}
		for _, key := range keys {
			actual := strings.ReplaceAll(n.getValue(key), ", advanced", "")
			require.Equal(t, expected[key], actual, key)
		}
		require.NotEmpty(t, n.getValue(pauseKey))
		n.deleteKey(pauseKey)
	}
}
