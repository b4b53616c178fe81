package agent_test

import (
	"fmt"
	"os"
	"os/exec"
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

	config := cluster.ClientConfig()
	replay := exec.Command(clustertest.BuildBinary(t), "replay", fmt.Sprint("id:", c.id), "--start", "5m", "--server", config.Addresses[0])
	replay.Env = append(os.Environ(), "FIELDCAM_TOKEN="+config.Token, "XDG_CONFIG_HOME="+t.TempDir())
	replay.Stderr = t.Output()
	stream, err := replay.Output()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(c.joinPath("replay.h264"), stream, 0o600))
	require.Equal(t, decodePictures(t, clip).Hashes, decodePictures(t, c.joinPath("replay.h264")).Hashes)
}
