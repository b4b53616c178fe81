package api_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
)

func TestRestoreOfTheOwnStateKeepsAnAccountFromJustBeforeTheCrash(t *testing.T) {
	t.Parallel()
	f := &archiveFixture{fixture: newFixture(t, localcluster.Options{NodeCount: 2})}
	statePath := filepath.Join(f.Nodes()[0].DiskDirectory, "control", "state")
	earlierState, err := os.ReadFile(statePath)
	require.NoError(t, err)
	token := f.addUser(t, "desk1", administrator, "*")
	require.NoError(t, f.Kill(0))
	require.NoError(t, f.Kill(1))
	require.NoError(t, os.WriteFile(statePath, earlierState, 0o600)) // The crash has come before the next save.
	f.startNode(t, 0, "restore")

	var status client.RestoreStatus
	waitUntil(t, "the restored node answers", func() bool {
		status, err = f.admin.GetRestoreStatus(t.Context())
		return err == nil
	})
	assert.Empty(t, status.UnappliedChanges)
	_, err = f.newClient(t, 0, token).GetSession(t.Context())
	assert.NoError(t, err)
}
