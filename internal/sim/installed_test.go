package sim_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/report"
	"example.com/fieldcam/internal/sim/scenario"
)

func TestLoadHostsShareAnInstalledCluster(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 2})
	existing, err := cluster.Client().AddCameras(t.Context(), client.NewCamera{Name: "camera-0", Group: "patrol"})
	require.NoError(t, err)
	spec, err := scenario.Parse([]byte(`{"warmup_s": 2, "duration_s": 5, "consoles": 2, "registered_cameras": 3,
		"cameras": [{"group": "patrol", "count": 5, "bitrate_kbps": 150, "fps": 10, "location": {"radius_m": 100}, "paths": [{"kbps": 900}, {"kbps": 900}]}],
		"viewers": [{"count": 1, "feeds": 5, "zipf_s": 0}],
		"events": [{"at_s": 1, "type": "link_outage", "count": 2, "duration_s": 1}, {"at_s": 4, "type": "replay", "count": 3, "length_s": 4},
			{"at_s": 3, "type": "alert"}]}`))
	require.NoError(t, err)

	var paths []string
	var hosts errgroup.Group
	start := time.Now().Add(5 * time.Second)
	for index := range 2 {
		path := filepath.Join(t.TempDir(), fmt.Sprint(index))
		paths = append(paths, path)
		hosts.Go(func() error {
			options := sim.InstalledOptions{Client: cluster.ClientConfig(), Share: plan.Share{Index: index, Count: 2}, Start: start, ProfilesNodes: true, Progress: t.Output()}
			result, err := sim.RunInstalled(t.Context(), spec, options)
			if err != nil {
				return err
			}
			content, err := result.Encode()
			assert.NoError(t, err)
			return os.WriteFile(path, content, 0o600)
		})
	}
	require.NoError(t, hosts.Wait())

	result, err := sim.MergeResults(paths)
	require.NoError(t, err)
	assert.Empty(t, result.ViolationExamples)
	assert.NotContains(t, result.Violations, report.UnderReplicated)
	assert.Equal(t, report.FrameCounts{Captured: 250, Acknowledged: 250, Replayed: 250}, result.Recording.FrameCounts)
	assert.Positive(t, *result.Live.OnTimeRatio)
	for _, node := range result.Nodes {
		assert.Positive(t, node.Cores, "each share observes one node")
	}
	assert.Less(t, result.Console.PositionAgeMs.P50, 3000.0, "a console has the positions of both shares")
	assert.Len(t, result.Simulator.Shares, 2)
	assert.NotNil(t, result.Replay.FirstFrameMs)
	_, err = sim.MergeResults(paths[:1])
	require.ErrorContains(t, err, "the run has 2 shares")
	_, err = sim.MergeResults([]string{paths[1], paths[1]})
	require.ErrorContains(t, err, "repeats share 2")

	list, err := cluster.Client().ListCameras(t.Context(), client.CameraFilter{Sort: "name"})
	require.NoError(t, err)
	require.Len(t, list.Cameras, 9)
	for _, camera := range list.Cameras {
		assert.Equal(t, camera.ID != existing[0].ID, camera.State == client.CameraRevoked, camera.Name)
	}
}
