package localcluster_test

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
)

const testTimeout = time.Minute

func waitUntilReady(t *testing.T, cluster *localcluster.Cluster) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.NoError(t, cluster.WaitUntilReady(ctx))
}

func TestRestartGivesTheNodeTheRequestedDisk(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	marker := filepath.Join(cluster.Nodes()[0].DiskDirectory, "marker")
	require.NoError(t, os.WriteFile(marker, []byte("old"), 0o600))
	require.NoError(t, cluster.SnapshotDisks(0))
	for disk, expected := range map[localcluster.Disk]string{localcluster.DiskKeep: "new", localcluster.DiskOld: "old", localcluster.DiskEmpty: ""} {
		require.NoError(t, os.WriteFile(marker, []byte("new"), 0o600))
		require.NoError(t, cluster.Kill(0))
		assert.Zero(t, cluster.PID(0))
		require.NoError(t, cluster.Restart(0, disk))
		waitUntilReady(t, cluster)
		content, _ := os.ReadFile(marker)
		assert.Equal(t, expected, string(content), "disk %s", disk)
	}
	assert.Empty(t, cluster.UnexpectedExits())
	assert.Positive(t, cluster.Exits()[0].PeakRSSBytes)
}

func TestPartitionedNodeLosesItsPeersAndItsQuorum(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Partitionable: true})
	config := cluster.ClientConfig()
	config.Addresses = config.Addresses[:1]
	isolated, err := client.New(config)
	require.NoError(t, err)
	defer isolated.Close()
	require.NoError(t, cluster.Partition(0))
	require.Eventually(t, func() bool {
		status, err := isolated.GetStatus(t.Context())
		return err == nil && !status.HasQuorum && !status.Nodes[1].Reachable && !status.Nodes[2].Reachable
	}, testTimeout, 50*time.Millisecond)
	require.NoError(t, cluster.Heal(0))
	waitUntilReady(t, cluster)
}

func TestUnrequestedExitIsReported(t *testing.T) {
	t.Parallel()
	exits := make(chan localcluster.Exit, 1)
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 1, OnExit: func(exit localcluster.Exit) { exits <- exit }})
	pid := cluster.PID(0)
	require.Positive(t, pid)
	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	exit := <-exits
	assert.Equal(t, "signal: killed", exit.Status)
	assert.Equal(t, []localcluster.Exit{exit}, cluster.UnexpectedExits())
}

func TestFailedStartLeavesNothingBehind(t *testing.T) {
	directory := t.TempDir()
	_, err := localcluster.Start(t.Context(), localcluster.Options{Binary: "false", Directory: directory})
	require.Error(t, err)
	remaining, err := os.ReadDir(directory)
	require.NoError(t, err)
	assert.Empty(t, remaining)
}
