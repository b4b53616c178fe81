// Package api_test tests the HTTP API, the Go client and the administration commands against real
// node and agent processes.
package api_test

import (
	"bufio"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
)

const (
	testPassword = "correct horse battery"
	waitTimeout  = 30 * time.Second
	pollInterval = 20 * time.Millisecond
)

// fixture is a running cluster of three nodes.
type fixture struct {
	*localcluster.Cluster
	admin      *client.Client
	httpClient *http.Client
}

func newFixture(t testing.TB, options localcluster.Options) fixture {
	cluster := clustertest.Start(t, options)
	httpClient := &http.Client{
		Transport:     &http.Transport{TLSClientConfig: cluster.ClientConfig().TLS.Clone(), ForceAttemptHTTP2: true},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	t.Cleanup(httpClient.CloseIdleConnections)
	return fixture{cluster, cluster.Client(), httpClient}
}

// newClient returns a client of the node at index only.
func (f fixture) newClient(t testing.TB, index int, token string) *client.Client {
	config := f.ClientConfig()
	config.Addresses, config.Token = []string{f.Nodes()[index].BaseURL}, token
	apiClient, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(apiClient.Close)
	return apiClient
}

// addUser returns a session token of the new user.
func (f fixture) addUser(t testing.TB, name string, role client.Role, groups ...string) string {
	_, err := f.admin.AddUser(t.Context(),
		client.NewUser{Identity: client.Identity{Name: name, Role: role, Groups: groups}, Password: testPassword})
	require.NoError(t, err)
	return f.signIn(t, name)
}

func (f fixture) signIn(t testing.TB, name string) string {
	session, err := f.newClient(t, 0, "").SignIn(t.Context(), client.SignInRequest{Username: name, Password: testPassword})
	require.NoError(t, err)
	return session.Token
}

func (f fixture) addPatrolCamera(t testing.TB, name string) client.CameraKey {
	keys, err := f.admin.AddCameras(t.Context(), client.NewCamera{Name: name, Group: "patrol"})
	require.NoError(t, err)
	return keys[0]
}

// newAgentCommand returns an agent whose source is a clip of an ffmpeg filter graph.
func newAgentCommand(t testing.TB, streamKey, filterGraph string, flags ...string) *exec.Cmd {
	keyPath, clipPath := filepath.Join(t.TempDir(), "camera.key"), filepath.Join(t.TempDir(), "clip.mp4")
	output, err := exec.Command("ffmpeg", "-f", "lavfi", "-i", filterGraph, "-c:v", "libx264", "-pix_fmt", "yuv420p", "-g", "25",
		clipPath).CombinedOutput()
	require.NoError(t, err, "ffmpeg: %s", output)
	require.NoError(t, os.WriteFile(keyPath, []byte(streamKey), 0o600))
	return exec.Command(clustertest.BuildBinary(t), append([]string{"agent", "--key-file", keyPath, "--source", clipPath}, flags...)...)
}

// uploadLargeClip records a second of noise, which is several times larger than a node's write buffers.
func uploadLargeClip(t testing.TB, streamKey string) {
	output, err := newAgentCommand(t, streamKey, "color=gray:size=400x300:duration=1,noise=alls=100:allf=t", "--spool-dir",
		t.TempDir()).CombinedOutput()
	require.NoError(t, err, "agent: %s", output)
}

// startAgent streams a test pattern until stop is called or the test ends.
func startAgent(t testing.TB, streamKey, spoolDirectory string) (stop func()) {
	agent := newAgentCommand(t, streamKey, "testsrc=size=160x120:duration=2", "--spool-dir", spoolDirectory, "--loop")
	var log strings.Builder
	agent.Stderr = &log
	require.NoError(t, agent.Start())
	stop = sync.OnceFunc(func() {
		_ = agent.Process.Kill()
		_ = agent.Wait()
		if t.Failed() {
			t.Logf("log of the agent:\n%s", &log)
		}
	})
	t.Cleanup(stop)
	return stop
}

// watchCamera returns a viewer that has received a frame of camera.
func watchCamera(t testing.TB, apiClient *client.Client, camera client.CameraID) (*client.Viewer, *client.Subscription) {
	var hasFrame atomic.Bool
	viewer := apiClient.NewViewer(client.ViewerConfig{})
	t.Cleanup(viewer.Close)
	subscription := viewer.Subscribe(camera, func(*client.LiveFrame) { hasFrame.Store(true) })
	waitUntil(t, "a frame arrives", hasFrame.Load)
	return viewer, subscription
}

// waitForFootage returns a period of which some part is saved.
func (f fixture) waitForFootage(t testing.TB, camera client.CameraID) (period client.TimeRange) {
	waitUntil(t, "footage is saved", func() bool {
		period = client.NewTimeRange(time.Now().Add(-time.Hour), time.Now())
		for item, err := range f.admin.Replay(t.Context(), camera, period) {
			if err == nil && item.Gap == nil {
				return true
			}
		}
		return false
	})
	return period
}

type rawResponse struct {
	status int
	header http.Header
	body   string
}

// sendRequest sends "METHOD PATH [BODY]" to the first node. headers are names and values in turn.
func (f fixture) sendRequest(t testing.TB, token, line string, headers ...string) rawResponse {
	return f.sendNodeRequest(t, 0, token, line, headers...)
}

func (f fixture) sendNodeRequest(t testing.TB, nodeIndex int, token, line string, headers ...string) rawResponse {
	method, rest, _ := strings.Cut(line, " ")
	path, body, _ := strings.Cut(rest, " ")
	request, err := http.NewRequestWithContext(t.Context(), method, f.Nodes()[nodeIndex].BaseURL+path, strings.NewReader(body))
	require.NoError(t, err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := f.httpClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	readBody := io.ReadAll
	if response.Header.Get("Content-Type") == "application/x-ndjson" {
		readBody = func(endless io.Reader) ([]byte, error) { return bufio.NewReader(endless).ReadBytes('\n') }
	}
	text, err := readBody(response.Body)
	require.NoError(t, err)
	return rawResponse{response.StatusCode, response.Header, string(text)}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, waitTimeout, pollInterval, "waiting until "+description)
}

func requireCode(t testing.TB, expected apierror.Code, err error) {
	t.Helper()
	require.True(t, apierror.HasCode(err, expected), "expected code %s, actual error: %v", expected, err)
}
