package deployment

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
)

func TestOneCommandDrainsASiteAndAnotherReturnsIt(t *testing.T) {
	sites := []string{"east", "west", "north"}
	cluster := clustertest.Start(t, localcluster.Options{
		NodeCount: 6, Configure: func(index int, node *config.Node) { node.FailureDomain = sites[index/2] },
	})
	authorityFile := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(authorityFile, cluster.AuthorityPEM, 0o600))
	runDrain := func(arguments ...string) (string, error) {
		command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), append([]string{"node", "drain", "--domain"}, arguments...)...)
		command.Env = []string{
			"HOME=" + t.TempDir(), "FIELDCAM_SERVER=" + cluster.Nodes()[0].BaseURL, "FIELDCAM_CA_FILE=" + authorityFile,
			"FIELDCAM_TOKEN=" + cluster.ClientConfig().Token,
		}
		output, err := command.CombinedOutput()
		return string(output), err
	}
	waitForVoters := func(expected map[string]int) {
		require.EventuallyWithT(t, func(attempt *assert.CollectT) {
			status, err := cluster.Client().GetStatus(t.Context())
			require.NoError(attempt, err)
			counts := map[string]int{}
			for _, node := range status.Nodes {
				if node.Voter {
					counts[node.FailureDomain]++
				}
			}
			assert.Equal(attempt, expected, counts)
		}, testTimeout, testPollInterval)
	}

	output, err := runDrain("south")
	require.Error(t, err)
	require.Contains(t, output, `failure domain "south": no such node`)
	output, err = runDrain("West")
	require.NoError(t, err, output)
	require.Contains(t, output, "All nodes of West are drained")
	status, err := cluster.Client().GetStatus(t.Context())
	require.NoError(t, err)
	for _, node := range status.Nodes {
		assert.Equal(t, node.FailureDomain == "west", node.Draining && node.Evacuated && !node.Voter, node.Name)
	}

	output, err = runDrain("west", "--cancel")
	require.NoError(t, err, output)
	waitForVoters(map[string]int{"east": 2, "west": 2, "north": 2})
}
