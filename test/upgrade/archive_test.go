//go:build release

package upgrade

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
	"example.com/fieldcam/internal/sim/s3server/s3test"
)

// fetchBody returns the body of any response to an administrator's GET, or "" if there is none.
func (u *upgrade) fetchBody(url string) string {
	authority, err := os.ReadFile(filepath.Join(u.directory, "ca.pem"))
	require.NoError(u.t, err)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: x509.NewCertPool()}, DisableKeepAlives: true}
	transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(authority)
	request, err := http.NewRequestWithContext(u.t.Context(), http.MethodGet, url, nil)
	require.NoError(u.t, err)
	request.Header.Set("Authorization", "Bearer "+u.token)
	response, err := (&http.Client{Transport: transport, Timeout: commandTimeout}).Do(request)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(u.t, err)
	return string(body)
}

func TestReleasedNodeNeverTakesArchivedFootageForMissing(t *testing.T) {
	u := &upgrade{site: newSite(t), current: clustertest.BuildBinary(t)}
	u.buildRelease(rollingCommit)
	u.encodeClip("clip.mp4", "320x180")
	u.startReleasedCluster()
	u.writeFile("recorded.key", u.runCommand(u.released, "camera", "add", "recorded", "--group", "patrol"))
	u.runCommand(u.released, formatAgentArguments("recorded", "--source", "clip.mp4")...)
	footage := u.replayCamera(u.released, "recorded")
	startNode := func(program string, index int) {
		u.nodes[index] = u.startProcess(program, "node", "--config", formatConfigName(index))
	}
	// The command would ask another node after an error, so this uses the API.
	queryLastNode := func(path string) string {
		return u.fetchBody(u.urls[2] + "/api/v1/cameras/1/" + path + "?start=2020-01-01T00:00:00Z&end=2100-01-01T00:00:00Z")
	}

	options := s3test.Start(t).Options
	for index := range 2 {
		u.stopProcesses(syscall.SIGTERM, u.nodes[index])
		u.configureArchive(index, options)
		startNode(u.current, index)
		u.waitUntilReady(u.current)
	}
	u.runCommand(u.current, "cluster", "backup", "control.backup", "--config", formatConfigName(0))
	u.waitUntil("uploads count as stalled", func() bool {
		status := queryJSON[client.Status](u.site, u.current, "status", "--server", u.urls[0], "--token-file", "token")
		require.Zero(t, status.Archive.ObjectCount, "the archive has started beside a released node")
		return slices.ContainsFunc(status.Alarms, func(alarm client.Alarm) bool { return alarm.Kind == client.AlarmArchiveStalled })
	})
	assert.Contains(t, queryLastNode("timeline"), `"saved"`)

	u.stopProcesses(syscall.SIGTERM, u.nodes[2])
	require.NoError(t, os.RemoveAll(filepath.Join(u.directory, "data2", "recordings")))
	u.waitUntil("all footage is evicted", func() bool {
		segments, err := filepath.Glob(filepath.Join(u.directory, "data?", "recordings", "*.segment"))
		return err == nil && len(segments) == 0
	})
	startNode(u.released, 2)
	u.waitUntil("the released node answers", func() bool { return queryLastNode("timeline") != "" })
	for _, path := range []string{"timeline", "positions"} {
		assert.Contains(t, queryLastNode(path), `"unavailable"`)
	}

	// The node has no archive setting.
	u.stopProcesses(syscall.SIGTERM, u.nodes[2])
	startNode(u.current, 2)
	u.waitUntilReady(u.current)
	assert.Contains(t, queryLastNode("timeline"), `"saved"`)
	assert.True(t, footage == u.runCommand(u.current, "replay", "recorded", "--start", "1h", "--server", u.urls[2], "--token-file", "token"))
}

func (u *upgrade) configureArchive(index int, options bucket.Options) {
	settings, err := os.ReadFile(filepath.Join(u.directory, formatConfigName(index)))
	require.NoError(u.t, err)
	u.writeFile(formatConfigName(index), strings.Replace(string(settings), "storage: {", "storage: {repair_delay: 5s, ", 1)+fmt.Sprintf(
		"archive: {endpoint: %q, bucket: %q, region: %q, access_key_id: %q, secret_access_key: %q, object_duration: 1s, local_retention: 1s}\n",
		options.Endpoint, options.Bucket, options.Region, options.AccessKeyID, options.SecretAccessKey))
}

func TestReleasedArchiveStaysReadableThroughARollingUpgrade(t *testing.T) {
	u := &upgrade{site: newSite(t), current: clustertest.BuildBinary(t)}
	u.buildRelease(archiveCommit)
	u.encodeClip("clip.mp4", "320x180")
	options := s3test.Start(t).Options
	for index := range nodeCount {
		u.configureArchive(index, options)
	}
	u.startReleasedCluster()
	u.runCommand(u.released, "cluster", "backup", "control.backup", "--config", formatConfigName(0))
	for upgradedCount := range nodeCount + 1 {
		if index := upgradedCount - 1; index >= 0 {
			u.stopProcesses(syscall.SIGTERM, u.nodes[index])
			u.nodes[index] = u.startProcess(u.current, "node", "--config", formatConfigName(index))
			u.waitUntilReady(u.released)
		}
		camera := fmt.Sprint("camera", upgradedCount)
		u.writeFile(camera+".key", u.runCommand(u.released, "camera", "add", camera, "--group", "patrol"))
		u.runCommand(u.released, formatAgentArguments(camera, "--source", "clip.mp4")...)
		u.waitUntil("the archive has the footage of "+camera, func() bool {
			return int(queryJSON[client.Status](u.site, u.current, "status").Archive.ObjectCount) > upgradedCount
		})
		u.waitUntil("all footage is evicted", func() bool {
			segments, err := filepath.Glob(filepath.Join(u.directory, "data?", "recordings", "*.segment"))
			return err == nil && len(segments) == 0
		})
		for index := range upgradedCount + 1 {
			for _, url := range u.urls {
				footage := u.runCommand(u.current, "replay", fmt.Sprint("camera", index), "--start", "1h", "--server", url, "--token-file", "token")
				require.Equal(t, clipFrameCount, u.countFrames(footage), "camera%d on %s, with %d nodes upgraded", index, url, upgradedCount)
			}
		}
	}
}
