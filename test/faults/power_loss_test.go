package faults

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"flag"
	"fmt"
	"math/bits"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
	"example.com/fieldcam/internal/store"
)

const (
	manifestName         = "cluster.json"
	acknowledgementsName = "acknowledgements.txt"
	acknowledgementLine  = "%d %d %d\n"
)

var (
	powerLossData    = flag.String("power-loss-data", "", "directory for all node state, whose unsynced writes the power cut drops")
	powerLossLog     = flag.String("power-loss-log", "", "directory for the acknowledgements, which the power cut leaves intact")
	powerLossCameras = flag.Int("power-loss-cameras", 60, "number of 1.5 Mbit/s cameras in TestPowerLossLoad")

	fullRateWorkload = workload{frameInterval: time.Second / 30, payloadSize: 6250}
)

// clusterManifest is what TestPowerLossRecovery needs to restart the cluster of TestPowerLossLoad.
type clusterManifest struct {
	Nodes        []localcluster.Node
	Token        string
	AuthorityPEM []byte
	StartedAt    time.Time
}

type frameKey struct {
	camera   client.CameraID
	sequence media.Sequence
}

// TestPowerLossLoad streams and logs every acknowledgement until it is killed.
func TestPowerLossLoad(t *testing.T) {
	if *powerLossData == "" || *powerLossLog == "" {
		t.Skip("needs -power-loss-data and -power-loss-log; see docs/guarantees.md")
	}
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 3, Directory: *powerLossData, LogDirectory: *powerLossLog})
	manifest, err := json.Marshal(clusterManifest{cluster.Nodes(), cluster.Administrator.APIToken, cluster.AuthorityPEM, time.Now()})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(*powerLossLog, manifestName), manifest, 0o600))
	// This covers the configuration files. Cameras and frames come later, and rely on the nodes' own syncs.
	syscall.Sync()

	log, err := os.OpenFile(filepath.Join(*powerLossLog, acknowledgementsName), os.O_CREATE|os.O_TRUNC|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(t, err)
	defer log.Close()
	load := fullRateWorkload
	load.onDurable = func(camera client.CameraID, sequence media.Sequence, index uint32) {
		_, err := fmt.Fprintf(log, acknowledgementLine, camera, sequence, index)
		assert.NoError(t, err)
	}
	startCameras(t, cluster, *powerLossCameras, load)
	t.Log("every camera is live; cut the power")
	<-t.Context().Done()
}

func TestPowerLossRecovery(t *testing.T) {
	if *powerLossLog == "" {
		t.Skip("needs the -power-loss-log of TestPowerLossLoad; see docs/guarantees.md")
	}
	var manifest clusterManifest
	data, err := os.ReadFile(filepath.Join(*powerLossLog, manifestName))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &manifest))
	indexes := readAcknowledgements(t)
	isIntact := func(frame media.Frame) bool {
		index, isAcknowledged := indexes[frameKey{frame.Camera, frame.Sequence}]
		return isAcknowledged && bytes.Equal(frame.Payload, fullRateWorkload.newPayload(frame.Camera, index))
	}

	// The disks are read before the nodes start, since repair would hide a missing copy.
	holders := map[frameKey]uint{}
	for nodeIndex, node := range manifest.Nodes {
		require.NoError(t, store.ScanFrames(vfs.Default, node.DataDirectories, func(frame media.Frame) {
			if isIntact(frame) {
				holders[frameKey{frame.Camera, frame.Sequence}] |= 1 << nodeIndex
			}
		}))
	}
	twoCopyCount, cameras := 0, map[client.CameraID]bool{}
	for key := range indexes {
		cameras[key.camera] = true
		if bits.OnesCount(holders[key]) >= 2 {
			twoCopyCount++
		}
	}
	assert.Equal(t, len(indexes), twoCopyCount, "acknowledged frames with two intact copies")

	apiClient, replayed := restartCluster(t, manifest), map[frameKey]bool{}
	for camera := range cameras {
		period := client.NewTimeRange(manifest.StartedAt.Add(-time.Minute), time.Now())
		for item, err := range apiClient.Replay(t.Context(), camera, period) {
			require.NoError(t, err)
			if item.Gap == nil && isIntact(item.Frame) {
				replayed[frameKey{camera, item.Frame.Sequence}] = true
			}
		}
	}
	assert.Equal(t, len(indexes), len(replayed), "acknowledged frames that replay intact")
	t.Logf("%d cameras, %d frames acknowledged, %d with two copies, %d replayed", len(cameras), len(indexes), twoCopyCount, len(replayed))
}

// readAcknowledgements returns the capture index of each acknowledged frame.
func readAcknowledgements(t *testing.T) map[frameKey]uint32 {
	data, err := os.ReadFile(filepath.Join(*powerLossLog, acknowledgementsName))
	require.NoError(t, err)
	indexes := map[frameKey]uint32{}
	for line := range bytes.Lines(data[:bytes.LastIndexByte(data, '\n')+1]) {
		var key frameKey
		var index uint32
		_, err := fmt.Sscanf(string(line), acknowledgementLine, &key.camera, &key.sequence, &index)
		require.NoError(t, err)
		indexes[key] = index
	}
	require.NotEmpty(t, indexes)
	return indexes
}

// restartCluster starts the nodes on their disks and returns a client once all are ready.
func restartCluster(t *testing.T, manifest clusterManifest) *client.Client {
	config := client.Config{Token: manifest.Token, TLS: &tls.Config{RootCAs: x509.NewCertPool()}}
	config.TLS.RootCAs.AppendCertsFromPEM(manifest.AuthorityPEM)
	for _, node := range manifest.Nodes {
		config.Addresses = append(config.Addresses, node.BaseURL)
		command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "node", "--config", node.ConfigFile)
		command.Stderr = t.Output()
		require.NoError(t, command.Start())
		t.Cleanup(func() {
			_ = command.Wait() // The end of the test's context kills the process.
			assert.False(t, command.ProcessState.Exited(), "%s exited by itself; a node from before the cut may have answered", node.Name)
		})
	}
	apiClient, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(apiClient.Close)
	for _, address := range config.Addresses {
		require.Eventually(t, func() bool { return apiClient.CheckReady(t.Context(), address) == nil }, testTimeout, testPollInterval)
	}
	return apiClient
}
