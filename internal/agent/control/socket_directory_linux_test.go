package control

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSocketIsFoundWhetherOrNotTheSpoolIsWritable(t *testing.T) {
	const readOnlyDirectory = "/proc/sys" // even for root
	for _, spoolDirectory := range []string{t.TempDir(), readOnlyDirectory} {
		name := rand.Text()[:8]
		path := PrepareSocketPath(spoolDirectory, name)
		listener, err := Listen(path)
		require.NoError(t, err)
		require.Equal(t, path, SocketPath(FindSocketDirectory(spoolDirectory), name))
		require.Equal(t, spoolDirectory != readOnlyDirectory, filepath.Dir(path) == spoolDirectory)
		require.NoError(t, listener.Close())
		os.Remove(filepath.Dir(path))
	}
}
