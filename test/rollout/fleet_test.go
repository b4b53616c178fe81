//go:build release

package rollout_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThirtyAgentsAreUpgradedInStagesToASignedExecutable(t *testing.T) {
	f := newFixture(t, 30)
	f.checkBadReleases("10,50,100", 3)
	require.NoError(t, os.Symlink(f.newBinary, filepath.Join(f.directory, "fieldcam-linux")))
	t.Log(f.runCommand("release sign --key-file publisher.key --version " + newVersion + " fieldcam-linux"))
	f.checkUpgrade("fieldcam-linux.release", "10,50,100")
	f.requireCompleteRecordings()
}
