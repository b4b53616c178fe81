package agent_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
)

func TestReplayCommandWritesPicturesOfManySlices(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 2, PlainHTTP: true})
	c, clip := addCamera(t, cluster.Client()), generateClip(t, "sixty-slices")
	require.NoError(t, c.startAgent("--source", clip).waitForExit())

	hashes, log, err := c.runReplayCommand(cluster, "5m")
	require.NoError(t, err, log)
	require.Equal(t, decodePictures(t, clip).Hashes, hashes)
}

// runReplayCommand returns the pictures that ffmpeg decodes from the command's output, and the command's standard error.
func (c *camera) runReplayCommand(cluster *localcluster.Cluster, start string) (hashes []string, log string, err error) {
	config := cluster.ClientConfig()
	replay := exec.Command(clustertest.BuildBinary(c.t), "replay", fmt.Sprint("id:", c.id), "--start", start, "--server", config.Addresses[0])
	replay.Env = append(os.Environ(), "FIELDCAM_TOKEN="+config.Token, "XDG_CONFIG_HOME="+c.t.TempDir())
	var stderr strings.Builder
	replay.Stderr = &stderr
	stream, err := replay.Output()
	require.NoError(c.t, os.WriteFile(c.joinPath("replay"), stream, 0o600))
	return decodePictures(c.t, c.joinPath("replay")).Hashes, stderr.String(), err
}
