// Package rollout_test upgrades real agents through real nodes, over lossy links, with the commands that an operator uses.
package rollout_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"aead.dev/minisign"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/release"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
)

const (
	newVersion = "99.0.0"
	// baseTimeout and vehicleTimeout for each vehicle bound every wait. A watched camera downloads a real executable for 5 minutes.
	baseTimeout    = 90 * time.Second
	vehicleTimeout = 30 * time.Second
	pollInterval   = 100 * time.Millisecond
)

type fixture struct {
	t       *testing.T
	cluster *localcluster.Cluster
	api     *client.Client
	// directory is the operator's. binary is the package's executable, and newBinary that of newVersion.
	directory, binary, newBinary string
	agentFlags                   []string
	picture                      []byte
	vehicles                     []*vehicle
	period                       client.TimeRange
}

// buildNewBinary builds beside the other test binaries, where a later run finds it up to date.
var buildNewBinary = sync.OnceValues(func() (string, error) {
	path, err := filepath.Abs("../../bin/test/fieldcam-" + newVersion)
	if err != nil {
		return "", err
	}
	build := exec.Command("go", "build", "-buildvcs=false", "-race=false", "-ldflags", "-s -w -X main.releaseNumber="+newVersion, "-o", path, "../../cmd/fieldcam")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build release %s: %w: %s", newVersion, err, output)
	}
	return path, nil
})

func runProgram(t *testing.T, program string, arguments ...string) []byte {
	var errorOutput strings.Builder
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	require.NoError(t, err, "%s: %s", command, &errorOutput)
	return output
}

// newFixture starts a cluster and its vehicles. Every second one defers its upload, so its whole recording passes the switches in its spool.
func newFixture(t *testing.T, vehicleCount int, agentFlags ...string) *fixture {
	f := &fixture{t: t, agentFlags: agentFlags, directory: t.TempDir(), binary: clustertest.BuildClientBinary(t), period: client.NewTimeRange(time.Now().Add(-time.Hour), time.Now().Add(time.Hour))}
	var err error
	f.newBinary, err = buildNewBinary()
	require.NoError(t, err)
	f.picture = runProgram(t, "ffmpeg", "-v", "error", "-f", "lavfi", "-i", "color=size=64x64:rate=10", "-frames:v", "1",
		"-c:v", "libx264", "-profile:v", "baseline", "-x264-params", "aud=1", "-bsf:v", "filter_units=remove_types=6", "-f", "h264", "-")
	f.cluster = clustertest.Start(t, localcluster.Options{Configure: func(_ int, node *config.Node) {
		node.Ingest.Advertise = startLossyLink(t, node.Ingest.Listen)
	}})
	f.api = f.cluster.Client()
	require.NoError(t, os.WriteFile(filepath.Join(f.directory, "ca.pem"), f.cluster.AuthorityPEM, 0o600))
	f.runCommand("release create-key publisher --no-password")
	for index := range vehicleCount {
		name := fmt.Sprint("unit", index)
		keys, err := f.api.AddCameras(t.Context(), client.NewCamera{Name: name, Group: []string{"continuous", "deferred"}[index%2]})
		require.NoError(t, err)
		if index == 1 {
			f.runCommand("upload set deferred --policy on_demand")
		}
		f.vehicles = append(f.vehicles, f.startVehicle(keys[0], name))
	}
	f.waitUntilStreaming("0.")
	return f
}

func (f *fixture) tryCommand(line string) (string, error) {
	command := exec.CommandContext(f.t.Context(), f.binary, strings.Fields(line)...)
	command.Dir, command.Env = f.directory, []string{
		"XDG_CONFIG_HOME=" + f.directory, "FIELDCAM_CA_FILE=ca.pem", "FIELDCAM_TOKEN=" + f.cluster.Administrator.APIToken,
		"FIELDCAM_SERVER=" + strings.Join(f.cluster.ClientConfig().Addresses, ","),
	}
	output, err := command.CombinedOutput()
	return string(output), err
}

func (f *fixture) runCommand(line string) string {
	f.t.Helper()
	output, err := f.tryCommand(line)
	require.NoError(f.t, err, "%s: %s", line, output)
	return output
}

func (f *fixture) requireFailure(line, expected string) {
	f.t.Helper()
	output, err := f.tryCommand(line)
	require.Error(f.t, err, "%s: %s", line, output)
	require.Contains(f.t, output, expected)
}

// writeScriptRelease signs a script of about 400 kB that runs prelude and then newBinary, and returns the name of its file.
func (f *fixture) writeScriptRelease(version release.Version, keyName, prelude string) string {
	padding := make([]byte, 400_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(padding) // It never fails.
	text, err := os.ReadFile(filepath.Join(f.directory, keyName+".key"))
	require.NoError(f.t, err)
	var key minisign.PrivateKey
	require.NoError(f.t, key.UnmarshalText(text))
	file, err := release.Build(fmt.Appendf(nil, "#!/bin/sh\n%s\nexec '%s' \"$@\"\n#%x\n", prelude, f.newBinary, padding), version, release.LocalPlatform, key)
	require.NoError(f.t, err)
	require.NoError(f.t, os.WriteFile(filepath.Join(f.directory, "script.release"), file, 0o600))
	return "script.release"
}

func (f *fixture) startRollout(options string) (started client.StartedRollout) {
	require.NoError(f.t, json.Unmarshal([]byte(f.runCommand("fleet upgrade start --json --trial 5s "+newVersion+" "+options)), &started))
	return started
}

func (f *fixture) waitUntil(check func(*assert.CollectT)) {
	f.t.Helper()
	require.EventuallyWithT(f.t, check, baseTimeout+time.Duration(len(f.vehicles))*vehicleTimeout, pollInterval)
}

// waitForRollout waits until the latest rollout passes check.
func (f *fixture) waitForRollout(check func(*assert.CollectT, client.Rollout, []client.RolloutCamera)) {
	f.t.Helper()
	f.waitUntil(func(t *assert.CollectT) {
		rollouts, err := f.api.ListRollouts(f.t.Context())
		require.NoError(t, err)
		list, err := f.api.ListRolloutCameras(f.t.Context(), rollouts[0].ID, "", 0)
		require.NoError(t, err)
		check(t, rollouts[0], list.Cameras)
	})
}

func (f *fixture) waitUntilStreaming(versionPrefix string) {
	f.t.Helper()
	f.waitUntil(func(t *assert.CollectT) {
		list, err := f.api.ListCameras(f.t.Context(), client.CameraFilter{})
		require.NoError(t, err)
		for _, camera := range list.Cameras {
			require.Contains(t, []client.CameraState{client.CameraLive, client.CameraStandby}, camera.State, camera.Name)
			require.True(t, strings.HasPrefix(camera.AgentVersion, versionPrefix), "%s runs %q", camera.Name, camera.AgentVersion)
		}
	})
}

// requireCompleteRecordings has every vehicle upload its backlog, and then finds each spooled frame exactly once.
func (f *fixture) requireCompleteRecordings() {
	f.runCommand("upload set deferred --policy continuous")
	var spooledTotal, writtenTotal, missingTotal int
	for _, v := range f.vehicles {
		spooled, writtenCount := v.listSpooledFrames()
		require.Greater(f.t, len(spooled), writtenCount/4, "frames of %s that the check covers", v.name)
		var recorded []int
		f.waitUntil(func(t *assert.CollectT) {
			recorded = nil
			for item, err := range f.api.Replay(f.t.Context(), v.id, f.period) {
				if require.NoError(t, err); item.Gap == nil {
					number, err := strconv.Atoi(string(frameNumberPattern.FindSubmatch(item.Frame.Payload)[1]))
					require.NoError(t, err)
					recorded = append(recorded, number)
				}
			}
			slices.Sort(recorded)
			require.Empty(t, slices.DeleteFunc(slices.Clone(spooled), func(number int) bool {
				_, isFound := slices.BinarySearch(recorded, number)
				return isFound
			}), "spooled frames of %s that are not recorded", v.name)
		})
		require.Len(f.t, slices.Compact(slices.Clone(recorded)), len(recorded), "%s has a frame twice", v.name)
		spooledTotal, writtenTotal, missingTotal = spooledTotal+len(spooled), writtenTotal+writtenCount, missingTotal+recorded[len(recorded)-1]+1-len(recorded)
	}
	f.t.Logf("the cameras wrote %d frames; all %d that must have been spooled are recorded; %d others were lost at a restart", writtenTotal, spooledTotal, missingTotal)
}
