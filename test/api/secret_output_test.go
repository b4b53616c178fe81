package api_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The mode is set before the command runs, so it needs no cluster.
func TestRedirectedOutputIsPrivateIfItMayHoldASecret(t *testing.T) {
	t.Parallel()
	w := workstation{t, t.TempDir()}
	for line, expectedMode := range map[string]os.FileMode{
		"camera add 214": 0o600, "camera rotate 214": 0o600, "camera import fleet.csv --json": 0o600, "token create display": 0o600, "console": 0o600,
		"cluster init --config absent.yaml": 0o600, "cluster token --config absent.yaml": 0o600, "cluster ca --config absent.yaml": 0o644,
	} {
		file, err := os.Create(filepath.Join(t.TempDir(), "output"))
		require.NoError(t, err)
		require.NoError(t, file.Chmod(0o644))
		command := w.newCommand(line)
		command.Stdout = file
		require.Error(t, command.Run(), line)
		info, err := file.Stat()
		require.NoError(t, err)
		assert.Equal(t, expectedMode, info.Mode().Perm(), line)
		require.NoError(t, file.Close())
	}
}
