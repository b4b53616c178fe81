package promises

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/sim/localcluster/clustertest"
)

var (
	seedRange       = flag.String("seeds", "", "seeds of TestRandomScenarios, as FIRST..LAST")
	hasSites        = flag.Bool("sites", false, "generate scenarios with three sites, consoles and upload policies")
	scale           = flag.Float64("scale", 0.1, "scale of the random scenarios; 1 is about 200 cameras")
	outputDirectory = flag.String("output", "", "directory that keeps each seed's scenario and report, and a failed seed's history and logs")
	keepsHistories  = flag.Bool("keep", false, "keep the history and logs of passed seeds too")
	historyPath     = flag.String("history", "", "history directory for TestExistingHistory")
)

// exitInvalidRun is the simulator's exit code for a run in which it lagged. The promises hold at any
// speed, so such a history is checked like any other.
const exitInvalidRun = 3

func TestShortRunKeepsPromises(t *testing.T) {
	t.Parallel()
	runScenario(t, filepath.Join("testdata", "short.json"), 1, t.TempDir())
}

func TestShortRunWithSitesKeepsPromises(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runScenario(t, filepath.Join("testdata", "sites.json"), 1, directory)
	var report map[string]any
	content, err := os.ReadFile(filepath.Join(directory, "report.json"))
	require.NoError(t, errors.Join(err, json.Unmarshal(content, &report)))
	for section, field := range map[string]string{
		"console": "position_age_ms", "alerts": "delay_ms", "request": "bound_ratio", "uplink": "idle_kbps", "sites": "traffic_ratio", "cost": "imbalance",
	} {
		assert.NotNil(t, report[section].(map[string]any)[field], "%s.%s", section, field)
	}
}

func TestRandomScenarios(t *testing.T) {
	if *seedRange == "" {
		t.Skip("-seeds is not set")
	}
	var firstSeed, lastSeed uint64
	_, err := fmt.Sscanf(*seedRange, "%d..%d", &firstSeed, &lastSeed)
	require.True(t, err == nil && firstSeed <= lastSeed, "-seeds is %q, expected FIRST..LAST", *seedRange)
	rootDirectory := *outputDirectory
	if rootDirectory == "" {
		rootDirectory = t.TempDir()
	}
	for seed := firstSeed; seed <= lastSeed; seed++ {
		name := fmt.Sprintf("seed-%d", seed)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := filepath.Join(rootDirectory, name)
			require.NoError(t, errors.Join(os.RemoveAll(directory), os.MkdirAll(directory, 0o755)))
			generate := GenerateScenario
			if *hasSites {
				generate = GenerateSiteScenario
			}
			scenario, err := generate(seed)
			require.NoError(t, err)
			scenarioPath := filepath.Join(directory, "scenario.json")
			require.NoError(t, os.WriteFile(scenarioPath, scenario, 0o644))
			runScenario(t, scenarioPath, *scale, directory)
			if !t.Failed() && !*keepsHistories {
				require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(directory, "history")), os.RemoveAll(filepath.Join(directory, "logs"))))
			}
		})
	}
}

func TestExistingHistory(t *testing.T) {
	if *historyPath == "" {
		t.Skip("-history is not set")
	}
	history, err := ReadHistory(os.DirFS(*historyPath))
	require.NoError(t, err)
	assertPromises(t, history)
}

// runScenario runs the simulator, with its output files in directory, and checks the history.
func runScenario(t *testing.T, scenarioPath string, scale float64, directory string) {
	historyDirectory := filepath.Join(directory, "history")
	command := exec.Command(clustertest.BuildBinary(t), "sim", scenarioPath, "--scale", fmt.Sprint(scale),
		"--history", historyDirectory, "--report", filepath.Join(directory, "report.json"), "--log-dir", filepath.Join(directory, "logs"))
	output, runError := command.CombinedOutput()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "output.txt"), output, 0o644))
	history, err := ReadHistory(os.DirFS(historyDirectory))
	require.NoError(t, err, "fieldcam sim: %v\n%s", runError, output)
	assertPromises(t, history)
	var report struct{ Live map[string]any }
	content, err := os.ReadFile(filepath.Join(directory, "report.json"))
	require.NoError(t, errors.Join(err, json.Unmarshal(content, &report)))
	assert.InDelta(t, history.ComputeFrozenRatio(), report.Live["frozen_ratio"], 1e-9)
	if command.ProcessState.ExitCode() == exitInvalidRun {
		t.Log("the simulator lagged, so the timing figures of this run are invalid")
	} else if runError != nil {
		t.Errorf("fieldcam sim: %v\n%s", runError, output[max(0, len(output)-1500):])
	}
}

func assertPromises(t *testing.T, history *History) {
	t.Log(history.ComputeSummary())
	for _, violation := range history.CheckPromises() {
		t.Error(violation)
	}
}
