package store

import (
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A symbolic link stands for the mount, which needs privileges.
func TestDirectoryWithoutItsDiskIsRefused(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux lists its mounts")
	}
	device, mountPoint := t.TempDir(), filepath.Join(t.TempDir(), "disk")
	config := Config{Directories: []string{mountPoint + "/fieldcam"}, StateDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	openAndClose := func() error {
		s, err := Open(config)
		if err != nil {
			return err
		}
		return s.Close()
	}
	require.NoError(t, os.Symlink(device, mountPoint))
	require.NoError(t, openAndClose())
	require.NoError(t, os.RemoveAll(device+"/fieldcam"))
	require.NoError(t, openAndClose(), "a replaced disk")
	require.NoError(t, CheckMount(config.StateDirectory, config.Directories[0]))

	require.NoError(t, os.Remove(mountPoint))
	require.NoError(t, os.Mkdir(mountPoint, 0o700))
	require.ErrorIs(t, openAndClose(), errNotMounted)
	require.ErrorIs(t, CheckMount(config.StateDirectory, config.Directories[0]), errNotMounted)
	require.NoDirExists(t, config.Directories[0])

	require.NoError(t, os.RemoveAll(config.StateDirectory+"/mounts"))
	require.NoError(t, openAndClose())
}

func TestMountedPathIsRelativeToItsFileSystem(t *testing.T) {
	const root, disk = "1 0 8:1 / / rw\n", "2 1 8:2 / /mnt/disk\\0401 rw\n"
	for mounts, expected := range map[string]string{
		root:                              "/mnt/disk 1/fieldcam",
		root + disk:                       "/fieldcam",
		disk + root:                       "/fieldcam",
		root + "2 1 8:2 / /mnt/disk rw\n": "/mnt/disk 1/fieldcam",
		root + "2 1 8:1 /mnt/disk\\0401 /mnt/disk\\0401 rw\n": "/mnt/disk 1/fieldcam",
	} {
		require.Equal(t, expected, translateMountedPath(mounts, "/mnt/disk 1/fieldcam").path, mounts)
	}
}

func TestAbsentBindMountWithThePathOfItsMountPointIsRefused(t *testing.T) {
	const root, bind, sandbox = "1 0 8:1 / / rw\n", "2 1 8:2 /data /data rw\n", "3 2 8:2 /data/a /data/a rw\n"
	fileSystem := vfs.NewMem()
	record, recordings := newMountRecord(fileSystem, "/state", "/data/a"), newDirectory(fileSystem, "/data/a")
	require.NoError(t, record.parent.createPath(record.parent.path))
	require.NoError(t, record.parent.replaceFile(record.path, []byte("/data/a\x00/data")))
	isRecorded, err := record.comparePath(translateMountedPath(root+bind+sandbox, "/data/a"), recordings)
	require.NoError(t, err)
	require.True(t, isRecorded)
	_, err = record.comparePath(translateMountedPath(root, "/data/a"), recordings)
	require.ErrorIs(t, err, errNotMounted)
}
