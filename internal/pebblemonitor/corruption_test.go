package pebblemonitor

import (
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const directory = "/database"

func openDatabase(fileSystem vfs.FS) (*pebble.DB, error) {
	return New(slog.New(slog.DiscardHandler)).OpenDatabase(fileSystem, directory, &pebble.Options{})
}

// writeDatabase returns a closed database with the key "flushed" in a table and a later key in its write-ahead log.
func writeDatabase(t *testing.T) *vfs.MemFS {
	fileSystem := vfs.NewCrashableMem()
	database, err := openDatabase(fileSystem)
	require.NoError(t, err)
	require.NoError(t, database.Set([]byte("flushed"), nil, pebble.Sync))
	require.NoError(t, database.Flush())
	require.NoError(t, database.Close())
	database, err = openDatabase(fileSystem)
	require.NoError(t, err)
	require.NoError(t, database.Set([]byte("logged"), nil, pebble.Sync))
	require.NoError(t, database.Close())
	return fileSystem
}

func findLastFile(t *testing.T, fileSystem vfs.FS, prefix string) string {
	names, err := fileSystem.List(directory)
	require.NoError(t, err)
	return fileSystem.PathJoin(directory, slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) })))
}

func rewriteFile(t *testing.T, fileSystem vfs.FS, path string, change func([]byte) []byte) {
	file, err := fileSystem.Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	file, err = fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(change(content))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestManifestThatIsTruncatedAtAnyByteIsCorruption(t *testing.T) {
	for size, isTruncated := 0, true; isTruncated; size++ {
		fileSystem := writeDatabase(t)
		rewriteFile(t, fileSystem, findLastFile(t, fileSystem, "MANIFEST-"), func(content []byte) []byte {
			isTruncated = size < len(content)
			return content[:size]
		})
		database, err := openDatabase(fileSystem)
		require.Equal(t, isTruncated, IsCorruption(err), "size %d: %v", size, err)
		if err == nil {
			require.NoError(t, database.Close())
		}
	}
}

func TestMissingManifestMarkerIsCorruption(t *testing.T) {
	fileSystem := writeDatabase(t)
	require.NoError(t, fileSystem.Remove(findLastFile(t, fileSystem, "marker.manifest.")))
	_, err := openDatabase(fileSystem)
	require.True(t, IsCorruption(err), "error: %v", err)
}

func TestDamagedSizeFileDoesNotDiscardTheDatabase(t *testing.T) {
	fileSystem := writeDatabase(t)
	rewriteFile(t, fileSystem, fileSystem.PathJoin(directory, sizeFileName), func(content []byte) []byte {
		return []byte(strings.Replace(string(content), " ", " 9", 1))
	})
	database, err := openDatabase(fileSystem)
	require.NoError(t, err)
	require.NoError(t, database.Close())
}
