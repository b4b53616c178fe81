package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDirectoryWithoutItsDiskGetsNoCopyAndIsMergedOnceMounted(t *testing.T) {
	t.Parallel()
	n := startTestCluster(t, 1).nodes[0]
	backupFile := n.writeBackup()
	n.putValue(testHoldKey, "after the backup")
	n.keepOnlyDataDirectory()
	mountPoint, disk := n.config.Storage.DataDirectories[0], filepath.Join(t.TempDir(), "disk")
	require.NoError(t, os.Rename(mountPoint, disk))
	var isMounted atomic.Bool
	n.checkMount = func(dataDirectory string) error {
		if dataDirectory == mountPoint && !isMounted.Load() {
			return errors.New("its disk is not mounted")
		}
		return nil
	}
	n.config.Storage.DataDirectories = []string{mountPoint, t.TempDir()}
	n.restoreAndStart(backupFile)
	for range 5 {
		n.putValue("key", "value")
		require.NoError(t, n.WaitUntilCopied(t.Context()))
	}
	require.NoDirExists(t, mountPoint)

	require.NoError(t, os.Rename(disk, mountPoint))
	isMounted.Store(true)
	require.Eventually(t, func() bool { return n.getCachedValue(testHoldKey) != "" }, testTimeout, testPollInterval)
}

func TestNodeStartsWhileReadsOfOneDataDirectoryHang(t *testing.T) {
	t.Parallel()
	n := startTestCluster(t, 1).nodes[0]
	require.NoError(t, n.WaitUntilCopied(t.Context()))
	n.stop()
	copyPaths, err := filepath.Glob(n.config.Storage.DataDirectories[0] + "/control-copy-*")
	require.NoError(t, err)
	require.NoError(t, os.Remove(copyPaths[0]))
	require.NoError(t, syscall.Mkfifo(copyPaths[0], 0o600)) // A named pipe blocks its reader until it has a writer.
	defer func() {
		writer, err := os.OpenFile(copyPaths[0], os.O_RDWR, 0)
		require.NoError(t, err)
		assert.NoError(t, errors.Join(os.Remove(copyPaths[0]), writer.Close()))
	}()
	n.config.Storage.DataDirectories = append(n.config.Storage.DataDirectories, t.TempDir())
	n.start()
	require.Eventually(t, n.HasCaughtUp, testTimeout, testPollInterval)
	assert.NoError(t, n.WaitUntilCopied(t.Context()))
}
