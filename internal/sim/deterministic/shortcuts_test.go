package deterministic

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	shortcutVariable = "FIELDCAM_TEST_SHORTCUT"
	// maxShortcutSeeds is several times the number of seeds that the rarest violation needs.
	maxShortcutSeeds = 1000
)

// shortcut is an unsafe simplification of the protocol. In the file at path, below internal, patched replaces original. ENABLED in
// patched is true while the shortcut is tested, and otherwise patched behaves as original does.
type shortcut struct{ name, path, original, patched string }

var shortcuts = []shortcut{
	{"one seal suffices", "ownership/coordinator/seal.go",
		"if len(unsealed) > 1 && (", "if len(unsealed) > 1 && !(ENABLED && len(unsealed) < listed.CountMembers()) && ("},
	{"a restart keeps the membership", "sim/deterministic/process.go",
		"	var storeErr, hubErr error\n", "if ENABLED { p.self.Process = mesh.ProcessID(n.info.ID) }\nvar storeErr, hubErr error\n"},
	{"only the last predecessor is listed", "ownership/record/record.go",
		"running := slices.Clone(r.Previous)\n", "running := slices.Clone(r.Previous)\nif ENABLED && r.IsAssigned() { running = nil }\n"},
	{"a takeover needs no promise", "ownership/coordinator/promise.go",
		"case current.Configuration.AtEpoch(next.Epoch).Owner != c.self:", "case ENABLED || current.Configuration.AtEpoch(next.Epoch).Owner != c.self:"},
	{"the owner does not wait for seals", "ingest/shard/entry.go", "applyUpdate(update coordinator.Update) {\n",
		"applyUpdate(update coordinator.Update) {\nupdate.IsWaiting = update.IsWaiting && !ENABLED\n"},
	{"a promise does not reach the shard", "ingest/shard/entry.go", "	s.wakeAfterTakeover(e)\n",
		"if ENABLED && e.EpochIndex > 0 && e.Owner != s.self { return }\ns.wakeAfterTakeover(e)\n"},
	{"an edit passes only the current epoch", "ownership/record/edit.go",
		"Configuration{Epoch: r.GetEndEpoch()} }", "Configuration{Epoch: map[bool]media.Epoch{true: r.Epoch + 1, false: r.GetEndEpoch()}[ENABLED]} }"},
	{"an edit succeeds before its seals", "ownership/coordinator/intents.go",
		"return listed.Epoch < committed.firstEpoch", "return !ENABLED && listed.Epoch < committed.firstEpoch"},
	{"a restore skips no epoch", "ownership/record/schema.go",
		"	r.skipToEpoch(r.GetEndEpoch()", "if ENABLED { skipped = 0 }\nr.skipToEpoch(r.GetEndEpoch()"},
	{"a frame is released when it is sent", "ownership/replication/owner.go",
		"	s.ledger.unacknowledged.AddSequence(delivery.Sequence)\n",
		"s.ledger.unacknowledged.AddSequence(delivery.Sequence)\n" +
			"if ENABLED && s.isServing { defer r.releaseAccepted(now, s, s.acceptedCount+uint64(len(s.pending))) }\n"},
	{"a successor trusts its own position", "ownership/replication/position.go",
		"mergePosition(other *position) {\n", "mergePosition(other *position) {\nif ENABLED { return }\n"},
	{"an acceptance counts as the second copy", "ownership/replication/owner.go", "	r.statistics.AcceptedFrames++\n",
		"r.statistics.AcceptedFrames++\nif ENABLED { s.ledger.markSynced(copySecond, frame.Sequence.ToRange()) }\n"},
}

// One build has all shortcuts, each behind a condition on shortcutVariable, so that the product needs no switch for them.
func TestEachShortcutViolatesACheck(t *testing.T) {
	if os.Getenv(shortcutVariable) != "" {
		findViolation(t)
		return
	}
	binary := filepath.Join(t.TempDir(), "shortcuts.test")
	output, err := exec.Command("go", "test", "-c", "-vet=off", "-overlay", writeShortcutOverlay(t), "-o", binary).CombinedOutput()
	require.NoError(t, err, "%s", output)
	for _, tested := range shortcuts {
		t.Run(tested.name, func(t *testing.T) {
			t.Parallel()
			command := exec.Command(binary, "-test.run", "^TestEachShortcutViolatesACheck$", "-test.v", "-first-seed", fmt.Sprint(*firstSeed))
			command.Env = append(os.Environ(), shortcutVariable+"="+tested.name, "GOMAXPROCS=2")
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)
			t.Log(strings.Split(string(output), "\n")[1])
		})
	}
}

// safetyChecks matches a violation of fencing or of durability. A shortcut that only stops a camera has not shown that these checks work.
var safetyChecks = regexp.MustCompile(
	": (contradicted_sequence|unfenced_epoch|unaccepted_frame|stale_epoch_frame|revoked_frame|epoch_conflict|early_acknowledgement): ")

// findViolation runs seeds until one violates safetyChecks.
func findViolation(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+maxShortcutSeeds; seed++ {
		if _, err := RunMemberSeed(seed, nil); err != nil && safetyChecks.MatchString(err.Error()) {
			t.Log(err)
			return
		}
	}
	t.Errorf("no check fails in %d seeds", maxShortcutSeeds)
}

// writeShortcutOverlay returns the path of a file for the go command's -overlay.
func writeShortcutOverlay(t *testing.T) string {
	sources := map[string]string{}
	for _, applied := range shortcuts {
		path, err := filepath.Abs(filepath.Join("..", "..", applied.path))
		require.NoError(t, err)
		if sources[path] == "" {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			sources[path] = string(content)
		}
		require.Equal(t, 1, strings.Count(sources[path], applied.original), "%s has changed, so update the shortcut %q", applied.path, applied.name)
		patched := strings.ReplaceAll(applied.patched, "ENABLED", fmt.Sprintf("(testedShortcut == %q)", applied.name))
		sources[path] = strings.Replace(sources[path], applied.original, patched, 1)
		sources[filepath.Join(filepath.Dir(path), "shortcut.go")] = fmt.Sprintf("package %s\nimport \"os\"\nvar testedShortcut = os.Getenv(%q)\n",
			filepath.Base(filepath.Dir(path)), shortcutVariable)
	}
	directory, replacements := t.TempDir(), map[string]string{}
	for path, source := range sources {
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%d.go", len(replacements)))
		require.NoError(t, os.WriteFile(replacements[path], []byte(source), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}
