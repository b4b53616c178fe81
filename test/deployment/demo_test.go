// Package deployment tests fieldcam as an installer meets it. Tests with the build tag "release"
// need the output of `make dist`.
package deployment

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
)

const (
	testTimeout      = 2 * time.Minute
	testPollInterval = 50 * time.Millisecond
)

// findSubmatch returns the first group of pattern in text.
func findSubmatch(t *testing.T, pattern, text string) string {
	t.Helper()
	match := regexp.MustCompile(pattern).FindStringSubmatch(text)
	require.NotNil(t, match, "no match for %q in:\n%s", pattern, text)
	return match[1]
}

func TestDemoSurvivesAKillAndCleansUp(t *testing.T) {
	checkDemo(t, clustertest.BuildBinary(t), "node1")
}

// checkDemo runs the demo in an empty directory, and kills one node while it watches all cameras.
func checkDemo(t *testing.T, binary, killedNode string) {
	directory := t.TempDir()
	log, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	defer log.Close()
	demo := exec.CommandContext(t.Context(), binary, "demo")
	demo.Dir, demo.Env, demo.Stdout, demo.Stderr = directory, []string{"TMPDIR=" + directory}, log, log
	require.NoError(t, demo.Start())
	var output string
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		text, _ := os.ReadFile(log.Name())
		output = string(text)
		assert.Contains(t, output, "Ctrl-C")
	}, testTimeout, testPollInterval)

	response, err := http.Get(findSubmatch(t, `(http://\S+/\?cameras=1,2,3,4,5,6,7#\S+)`, output))
	require.NoError(t, err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	assert.Contains(t, string(page), "<script")

	apiClient, err := client.New(client.Config{
		Addresses: strings.Split(findSubmatch(t, `FIELDCAM_SERVER=(\S+)`, output), ","),
		Token:     findSubmatch(t, `FIELDCAM_TOKEN=(\S+)`, output),
	})
	require.NoError(t, err)
	defer apiClient.Close()
	feeds := watchAllCameras(t, apiClient)
	require.Len(t, feeds.cameras, 7)
	feeds.waitForFrames(t, 10)
	pid, err := strconv.Atoi(findSubmatch(t, killedNode+` +pid (\d+)`, output))
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	feeds.waitForFrames(t, 90)
	positions, err := apiClient.ListPositions(t.Context())
	require.NoError(t, err)
	assert.Len(t, positions.Features, 7)

	require.NoError(t, demo.Process.Signal(os.Interrupt))
	require.NoError(t, demo.Wait())
	remaining, err := os.ReadDir(directory)
	require.NoError(t, err)
	assert.Empty(t, remaining)
}
