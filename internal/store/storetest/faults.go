package storetest

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// ListFiles returns the paths of the files in a data directory's recordings that end in suffix.
func ListFiles(t testing.TB, fileSystem vfs.FS, dataDirectory, suffix string) (paths []string) {
	t.Helper()
	directory := fileSystem.PathJoin(dataDirectory, "recordings")
	names, err := fileSystem.List(directory)
	require.NoError(t, err)
	slices.Sort(names)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, fileSystem.PathJoin(directory, name))
		}
	}
	return paths
}

// FlipBit inverts one bit of the file at path, in the byte whose index findOffset returns for the
// file's content. It reports false if that index is negative.
func FlipBit(t testing.TB, fileSystem vfs.FS, path string, findOffset func(content []byte) int) bool {
	t.Helper()
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	offset := findOffset(content)
	if offset >= 0 {
		_, err = file.WriteAt([]byte{content[offset] ^ 0x10}, int64(offset))
		require.NoError(t, err)
	}
	return offset >= 0
}

// CorruptPayload inverts one bit of the stored copy of payload in a data directory.
func CorruptPayload(t testing.TB, fileSystem vfs.FS, dataDirectory string, payload []byte) {
	t.Helper()
	for _, path := range ListFiles(t, fileSystem, dataDirectory, ".segment") {
		if FlipBit(t, fileSystem, path, func(content []byte) int { return bytes.Index(content, payload) }) {
			return
		}
	}
	t.Fatalf("no segment in %q contains the payload", dataDirectory)
}
