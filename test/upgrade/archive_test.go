//go:build release

package upgrade

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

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

func (u *upgrade) configureArchive(index int, options bucket.Options) {
	u.writeFile(formatConfigName(index), strings.Replace(u.readFile(formatConfigName(index)), "storage: {", "storage: {repair_delay: 5s, ", 1))
	u.appendSettings(index, fmt.Sprintf(
		"archive: {endpoint: %q, bucket: %q, region: %q, access_key_id: %q, secret_access_key: %q, object_duration: 1s, local_retention: 1s}\n",
		options.Endpoint, options.Bucket, options.Region, options.AccessKeyID, options.SecretAccessKey))
}

// runOnNode is runCommand with only the node at index as the server.
func (u *upgrade) runOnNode(index int, program string, arguments ...string) string {
	return u.runCommand(program, append(arguments, "--server", u.urls[index], "--token-file", "token")...)
}

// recordArchivedClips records a clip on each of cameras, and waits until only the archive has them.
func (u *upgrade) recordArchivedClips(cameras ...string) {
	var agents []*exec.Cmd
	for _, camera := range cameras {
		u.writeFile(camera+".key", u.runCommand(u.released, "camera", "add", camera, "--group", "patrol"))
		agents = append(agents, u.startProcess(u.released, formatAgentArguments(camera, "--source", "clip.mp4")...))
	}
	for _, agent := range agents {
		require.NoError(u.t, agent.Wait())
	}
	u.waitUntil("all footage is evicted", func() bool {
		segments, err := filepath.Glob(filepath.Join(u.directory, "data*", "recordings", "*.segment"))
		return err == nil && len(segments) == 0
	})
}

func TestArchiveAuditLogAndModemUsageOpenWholeOnEveryNode(t *testing.T) {
	for _, test := range []struct {
		commit    string
		nodeCount int
	}{{archiveCommit, 3}, {countyCommit, 3}, {countyCommit, 15}} {
		t.Run(fmt.Sprintf("%s with %d nodes", test.commit, test.nodeCount), func(t *testing.T) {
			u := &upgrade{site: newSite(t, test.nodeCount), current: clustertest.BuildBinary(t)}
			u.buildRelease(test.commit)
			u.encodeClip("clip.mp4", "320x180")
			options := s3test.Start(t).Options
			for index := range u.nodes {
				u.configureArchive(index, options)
				u.appendSettings(index, fmt.Sprintf("failure_domain: site%d\n", 3*index/test.nodeCount))
			}
			u.startReleasedCluster()
			u.runCommand(u.released, "cluster", "backup", "control.backup", "--config", formatConfigName(0))
			cameras := []string{"camera0", "camera1", "camera2", "camera3", "camera4"}
			u.recordArchivedClips(cameras...)
			for index := range u.nodes {
				u.runOnNode(index, u.released, "event", "alert", cameras[index%len(cameras)], fmt.Sprint("Alert of node ", index))
			}
			u.waitUntil("each camera has modem usage", func() bool {
				usage := u.runCommand(u.released, "modem", "usage")
				return !slices.ContainsFunc(cameras, func(camera string) bool { return !strings.Contains(usage, camera) })
			})
			footage := u.replayCamera(u.released, cameras[0])
			require.Equal(t, clipFrameCount, u.countFrames(footage))
			auditEvents := queryJSON[[]client.AuditEvent](u.site, u.released, "audit", "--limit", "1000")
			usage := u.waitForFinalUsage()
			u.stopProcesses(syscall.SIGTERM, u.nodes...)

			u.startAllNodes(u.current)
			u.recordArchivedClips("upgraded")
			checkNode := func(index int) {
				var events []client.AuditEvent
				require.NoError(t, json.Unmarshal([]byte(u.runOnNode(index, u.released, "audit", "--limit", "1000", "--json")), &events))
				assert.Subset(t, events, auditEvents, "node %d", index)
				assert.Equal(t, test.nodeCount, strings.Count(u.runOnNode(index, u.released, "event", "open"), "Alert of node"), "node %d", index)
				assert.Equal(t, usage, u.runOnNode(index, u.released, "modem", "usage", "--search", "camera", "--json"), "node %d", index)
			}
			for index := range u.nodes {
				checkNode(index)
				for _, camera := range append(cameras, "upgraded") {
					assert.True(t, footage == u.runOnNode(index, u.current, "replay", camera, "--start", "1h"), "%s on node %d", camera, index)
				}
			}
			nodes := queryJSON[client.Status](u.site, u.current, "status").Nodes
			indexDomains := map[string]bool{}
			for _, node := range nodes {
				assert.Zero(t, node.Subcluster, "the cluster opens as one subcluster")
				if node.Index {
					indexDomains[node.FailureDomain] = true
				}
			}
			assert.Len(t, indexDomains, 3)

			// By now the other nodes may have dropped their copies.
			u.stopProcesses(syscall.SIGKILL, u.nodes...)
			u.startAllNodes(u.current)
			checkNode(test.nodeCount - 1)
		})
	}
}

// waitForFinalUsage returns the usage list once it has not changed for longer than the interval at which owners store it.
func (u *upgrade) waitForFinalUsage() (usage string) {
	changedAt := time.Now()
	u.waitUntil("the modem usage is final", func() bool {
		if latest := u.runCommand(u.released, "modem", "usage", "--search", "camera", "--json"); latest != usage {
			usage, changedAt = latest, time.Now()
		}
		return time.Since(changedAt) > 12*time.Second
	})
	return usage
}
