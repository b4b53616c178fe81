package api_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/sim/localcluster"
)

func readDocument(t *testing.T, name string) string {
	text, err := os.ReadFile(filepath.Join("../../docs", name))
	require.NoError(t, err)
	return string(text)
}

func TestDocumentedMetricsExist(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	metrics := f.sendRequest(t, f.Administrator.APIToken, "GET /metrics").body
	selectors := regexp.MustCompile(`fieldcam_\w+(\{\w+="\w+"\})?`).FindAllString(readDocument(t, "alerts.yaml")+readDocument(t,
		"monitoring.md"), -1)
	require.NotEmpty(t, selectors)
	for _, selector := range selectors {
		require.Contains(t, metrics, "\n"+selector)
	}
}

func TestClientExampleCompilesInAnotherModule(t *testing.T) {
	t.Parallel()
	example := regexp.MustCompile("(?s)```go\n(.*?)```").FindStringSubmatch(readDocument(t, "api.md"))
	require.NotNil(t, example)
	root, err := filepath.Abs("../..")
	require.NoError(t, err)
	w := workstation{t, t.TempDir()}
	w.writeFile("replay.go", `package consumer
import ("context"; "fmt"; "time"; "example.com/fieldcam/client")
func replay(ctx context.Context, token string, cameraID client.CameraID, start, end time.Time) error {
`+example[1]+"return nil }")
	for _, arguments := range [][]string{{"mod", "init", "consumer"}, {"work", "init", ".", root}, {"build", "."}} {
		command := exec.CommandContext(t.Context(), "go", arguments...)
		command.Dir = w.directory
		output, err := command.CombinedOutput()
		require.NoError(t, err, "go %v: %s", arguments, output)
	}
}
