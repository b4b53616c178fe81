package api_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
)

// workstation runs commands in a directory that also holds their profile.
type workstation struct {
	t         testing.TB
	directory string
}

// newWorkstation signs the first administrator in.
func (f fixture) newWorkstation(t testing.TB) workstation {
	w := workstation{t, t.TempDir()}
	w.writeFile("ca.pem", string(f.AuthorityPEM))
	_, err := w.tryCommand(f.Administrator.Password+"\r\n", "login admin --ca-file ca.pem --server "+f.Nodes()[0].BaseURL)
	require.NoError(t, err)
	return w
}

func (w workstation) writeFile(name, content string) {
	require.NoError(w.t, os.WriteFile(filepath.Join(w.directory, name), []byte(content), 0o600))
}

func (w workstation) newCommand(line string) *exec.Cmd {
	command := exec.CommandContext(w.t.Context(), clustertest.BuildClientBinary(w.t), strings.Fields(line)...)
	command.Dir, command.Env = w.directory, []string{"XDG_CONFIG_HOME=" + w.directory}
	return command
}

// runRedirected writes the standard output to a file, as a shell does, and returns the standard error.
func (w workstation) runRedirected(line, fileName string) string {
	file, err := os.Create(filepath.Join(w.directory, fileName))
	require.NoError(w.t, err)
	defer file.Close()
	var errorOutput strings.Builder
	command := w.newCommand(line)
	command.Stdout, command.Stderr = file, &errorOutput
	require.NoError(w.t, command.Run(), "%s: %s", line, &errorOutput)
	return errorOutput.String()
}

// tryCommand returns the standard output. The error includes the standard error.
func (w workstation) tryCommand(input, line string) (string, error) {
	var errorOutput strings.Builder
	command := w.newCommand(line)
	command.Stdin, command.Stderr = strings.NewReader(input), &errorOutput
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, errorOutput.String())
	}
	return string(output), err
}

func (w workstation) runCommand(line string) string {
	w.t.Helper()
	output, err := w.tryCommand(testPassword, line)
	require.NoError(w.t, err, line)
	return output
}

func (w workstation) requireFailure(line, expectedMessage string) {
	w.t.Helper()
	_, err := w.tryCommand("", line)
	require.ErrorContains(w.t, err, expectedMessage, line)
}

// waitForOutput repeats a command, which may reach a node that has not yet seen the latest change.
func (w workstation) waitForOutput(line, expected string) {
	w.t.Helper()
	waitUntil(w.t, fmt.Sprintf("%q prints %q", line, expected), func() bool {
		output, _ := w.tryCommand("", line)
		return strings.Contains(strings.Join(strings.Fields(output), " "), expected)
	})
}

func newSheet(cameraCount int) string {
	var sheet strings.Builder
	sheet.WriteString("Name;Group\r\n")
	for index := range cameraCount {
		fmt.Fprintf(&sheet, "unit-%d;district %d\r\n", index+1, index%20)
	}
	return sheet.String()
}

func TestCommands(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})

	t.Run("footage", func(t *testing.T) {
		w := f.newWorkstation(t)
		startAgent(t, w.runCommand("camera add 214 --group Patrol"), t.TempDir())
		w.waitForOutput("camera list --state live", "214 patrol live")
		w.waitForOutput("timeline 214 --start 1h", "saved")
		w.waitForOutput("status", "1 live")
		require.True(t, strings.HasPrefix(w.runCommand("replay 214 --start 1h"), "\x00\x00\x00\x01"))
		require.Contains(t, w.runCommand("position search --latitude 1 --longitude 1 --radius 0.5mi --start 1h --json"),
			"FeatureCollection")

		w.runCommand("export 214 --start 1h --case 27-1 -o incident.zip")
		w.runCommand("verify incident.zip --public-key " + w.runCommand("export-key"))
		w.requireFailure("export 214 --start 1h -o incident.zip", "already exists")
		w.requireFailure("export 214 --start 1h --end 2h -o reversed.zip", "is not after start")
		require.NoFileExists(t, filepath.Join(w.directory, "reversed.zip"))
		w.requireFailure("export 214 --start 1h -o incident.mp4", "end the name in .zip")
		w.requireFailure("audit --action export", "footage.export")
		w.requireFailure("camera show 21", `(similar: "214")`)
		require.Contains(t, w.runRedirected("export 214 --start 2h --end 1h", "output.txt"), "no video of 214")
		w.waitForOutput("audit 214 --text 27-1 --csv -", "admin,footage.export,1,214,patrol")

		var hold client.Hold
		require.NoError(t, json.Unmarshal([]byte(w.runCommand("hold add 214 --case 27-1 --start 1h --json")), &hold))
		w.waitForOutput("hold list 27-1", hold.ID)
		w.runCommand("hold release " + hold.ID)
		w.waitForOutput("hold list --json", "[]")
		require.Contains(t, w.runRedirected("hold add 214 --case 27-0 --start 2h --end 1h", "output.txt"), "214 has no video")
		w.requireFailure("retention set patrol 6m", `"months" or "minutes"`)
		w.requireFailure("retention set patrol 99999d", "99999 days is more than the limit of 100 years")
		w.requireFailure("hold add 214 --case 1 --start 1h --end 2h", "UTC is not after start")
		require.Contains(t, w.runCommand("retention set patrol 7years --yes"), "2557d")
		w.requireFailure("retention set petrol 30d", "has no cameras")
		w.runCommand("retention set PATROL 30d --yes")
		w.waitForOutput("retention list", "patrol 1 30d")
	})

	t.Run("stolen and replaced camera", func(t *testing.T) {
		w, spoolDirectory := f.newWorkstation(t), t.TempDir()
		stopAgent := startAgent(t, w.runCommand("camera add body-7"), spoolDirectory)
		w.waitForOutput("camera show body-7", "body-7 default live")
		require.Contains(t, w.runCommand("camera reissue-keys body-7"), "Skipped as used or revoked: 1.")
		w.requireFailure("camera revoke 2", "write an ID as id:NUMBER")
		w.runCommand("camera revoke BODY-7")
		w.waitForOutput("camera list --state revoked", "body-7")
		w.requireFailure("camera approve-footage body-7", "issue a new key")
		stopAgent()

		newKey := w.runCommand("camera rotate body-7")
		w.waitForOutput("camera list --state offline", "waiting for its new key")
		stopAgent = startAgent(t, newKey, spoolDirectory)
		w.waitForOutput("camera list --needs-approval", "withheld footage")
		w.runCommand("camera approve-footage body-7")
		w.waitForOutput("camera list --needs-approval --json", "[]")
		w.waitForOutput("timeline body-7 --start "+time.Now().Format(time.RFC3339Nano), "saved")
		stopAgent()

		startAgent(t, newKey, t.TempDir())
		w.waitForOutput("camera list --needs-approval", "provisional device")
		w.runCommand("camera approve-device body-7")
		w.waitForOutput("camera list --needs-approval --json", "[]")
	})

	t.Run("accounts", func(t *testing.T) {
		w := f.newWorkstation(t)
		w.writeFile("scraper.token", w.runCommand("token create scraper --no-groups --expires-in 90d"))
		require.Equal(t, "[]\n", w.runCommand("camera list --json --token-file scraper.token"))
		w.runCommand("token revoke scraper")
		w.runCommand("user add desk1 --role supervisor")
		require.Contains(t, w.runRedirected("user update desk1 --group patrol,fire", "output.txt"), `group "fire" has no cameras`)
		w.runCommand("user disable desk1")
		w.waitForOutput("user list", "desk1 supervisor patrol, fire")
		w.runCommand("user enable desk1")

		w.runCommand("camera add boat-1 --group harbor")
		w.runCommand("camera add engine-1 --group fire")
		var hold client.Hold
		require.NoError(t, json.Unmarshal([]byte(w.runCommand("hold add boat-1 engine-1 --case 27-2 --start 1h --json")), &hold))

		w.runCommand("login desk1")
		w.waitForOutput("hold list --camera engine-1", "admin engine-1, and cameras of other groups")
		w.requireFailure("hold release "+hold.ID, "outside your groups")
		w.requireFailure("user list", "requires the administrator role")
		w.requireFailure("status --server "+strings.Replace(f.Nodes()[0].BaseURL, "https", "http", 1), "no credential")
		w.runCommand("logout")
		w.requireFailure("status", "no credential")
	})
}

// It is not parallel: with the race detector, these commits need several cores to finish within the nodes' timeouts.
func TestImportCommands(t *testing.T) {
	f := newFixture(t, localcluster.Options{})
	w := f.newWorkstation(t)
	w.writeFile("fleet.csv", newSheet(4000)+"unit-7;fire\r\n")
	w.requireFailure("camera import fleet.csv", `row 4002: name "unit-7" is also in row 8`)
	w.writeFile("fleet.csv", newSheet(4000))
	w.requireFailure("camera import fleet.csv --keys-file missing/keys.csv", "--keys-file")
	require.Regexp(t, `New cameras: +4000`, w.runCommand("camera import fleet.csv"))
	require.Regexp(t, `Unchanged: +4000`, w.runCommand("camera import fleet.csv"))
	keys, err := os.ReadFile(filepath.Join(w.directory, "stream-keys.csv"))
	require.NoError(t, err)
	require.Equal(t, 4000, strings.Count(string(keys), ",fieldcam1_"))

	w.requireFailure("agent --upload-only --spool-dir spool --key-file stream-keys.csv", "this camera's stream_key")
	w.requireFailure("agent --upload-only --spool-dir spool --key-file "+w.runCommand("camera rotate unit-1"), "not a path")
	w.runRedirected("camera rotate unit-1", "unit-1.key")
	info, err := os.Stat(filepath.Join(w.directory, "unit-1.key"))
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode())

	w.requireFailure("agent --key-file a.key --key-file b.key --source clip.mp4", "--key-file is given more than once")
	w.requireFailure("camera list --group a --group b", "--group is given more than once")
	w.requireFailure("camera reissue-keys", "--all")
	require.Contains(t, w.runCommand("camera reissue-keys --all"), "reissued-keys.csv: 4000.")
	w.writeFile("moves.csv", "name,group\nunit-3,jail\nunit-0,jail")
	w.waitForOutput("camera import moves.csv --dry-run", "move unit-3 district 2 jail add unit-0 - jail")

	w.runCommand("camera delete unit-1 unit-2")
	w.waitForOutput("audit unit-2 --text Deleted", "camera.delete unit-2")
	w.runCommand("camera rename unit-9 drone-9")
	w.waitForOutput("camera move drone-9 air", "drone-9 air")
	w.waitForOutput("__complete camera show dro", "drone-9 air")
}
