package api_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/sim/localcluster"
)

func TestSettingsOfASelectionAreValidatedLimitedToGroupsAndAudited(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{NodeCount: 1})
	ctx, w := t.Context(), f.newWorkstation(t)
	first, revoked := f.addPatrolCamera(t, "214").ID, f.addPatrolCamera(t, "215").ID
	w.runCommand("camera add engine --group fire")
	w.runCommand("camera revoke 215")
	for line, expected := range map[string]string{
		"214":                             "nothing to change",
		"--dscp 1":                        "select the cameras in exactly one way",
		"215 --dscp 1":                    "revoked",
		"--group none --dscp 1":           "no camera whose agent can be managed",
		"214 --reset loop":                `"loop" is not a setting that the cluster can change`,
		"214 --source file:///etc/passwd": "only the vehicle's own configuration can name a file",
		"214 --min-bitrate-kbps 900 --max-bitrate-kbps 800": "min_bitrate_kbps 900 is above max_bitrate_kbps 800",
	} {
		w.requireFailure("fleet settings set "+line, expected)
	}
	w.requireFailure("fleet settings list --settings done", "pending")

	restricted := f.newClient(t, 0, f.addUser(t, "chief", client.RoleAdministrator, "patrol"))
	change := client.SettingsChange{AgentSelection: client.AgentSelection{All: true}, Set: map[string]string{"source": "rtsp://user:secret@camera/secret"}}
	result, err := restricted.ChangeSettings(ctx, change)
	require.NoError(t, err)
	assert.Equal(t, []client.ChangedSettings{{ID: first, Revision: 1}}, result.Changed)
	require.Len(t, result.Skipped, 1)
	assert.Equal(t, revoked, result.Skipped[0].ID)
	change.AgentSelection = client.AgentSelection{Cameras: []client.CameraID{first, revoked + 1}}
	_, err = restricted.ChangeSettings(ctx, change)
	requireCode(t, apierror.NotFound, err)

	w.runCommand("fleet settings set 214 214 --no-audio --reset all")
	assert.Regexp(t, `DETAIL\n214 +patrol +never_connected +2 +0 +pending +-\n$`, w.runCommand("fleet settings list --settings pending"))
	assert.Regexp(t, `\nsource +- +- +-\n(?s:.*)\nno_audio +true +- +-\n`, w.runCommand("fleet settings show 214"))
	w.requireFailure("fleet settings retry 214 --wait", "1 of 1 cameras have not applied")
	page, err := f.admin.SearchAudit(ctx, client.AuditFilter{Action: "agent.settings"}, "", 10)
	require.NoError(t, err)
	require.Len(t, page.Events, 3)
	assert.Equal(t, "revision 1: source rtsp://camera/…", page.Events[2].Detail)
	assert.NotContains(t, w.runCommand("audit --json"), "secret")
}

func TestRestoreKeepsTheSettingsThatAVehicleHasAppliedSinceTheBackup(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	w := f.newWorkstation(t)
	runOnNode := func(index int, command string) string {
		return w.runCommand("cluster " + command + " --config " + f.Nodes()[index].ConfigFile)
	}
	startNode := func(index int, command string) {
		runOnNode(index, command)
		require.NoError(t, f.Restart(index, localcluster.DiskKeep))
	}
	startAgent(t, f.addPatrolCamera(t, "214").StreamKey, t.TempDir())
	w.runCommand("fleet settings set 214 --max-bitrate-kbps 800")
	runOnNode(0, "backup control.backup")
	w.runCommand("fleet settings set 214 --max-bitrate-kbps 900 --server " + f.Nodes()[2].BaseURL)
	w.waitForOutput("fleet settings list", "2 2 applied")
	for index, node := range f.Nodes() {
		require.NoError(t, errors.Join(f.Kill(index), os.RemoveAll(filepath.Join(node.DiskDirectory, "control"))))
	}
	require.NoError(t, errors.Join(os.RemoveAll(f.Nodes()[0].DiskDirectory), os.RemoveAll(f.Nodes()[1].DiskDirectory)))

	startNode(0, "restore control.backup")
	runOnNode(0, "promote")
	joinToken := runOnNode(0, "token")
	startNode(1, "join "+joinToken)
	w.waitForOutput("fleet settings list", "1 2 ahead")
	w.waitForOutput("fleet settings show 214", "max_bitrate_kbps 800 900 the cluster")
	startNode(2, "join "+joinToken)
	w.waitForOutput("fleet settings list", "2 2 applied")
}

// BenchmarkAgentSettings times one change of every registered camera, and the list of their states.
func BenchmarkAgentSettings(b *testing.B) {
	for _, cameraCount := range []int{10, 4000, 100_000} {
		b.Run(fmt.Sprint(cameraCount), func(b *testing.B) {
			f := newFixture(b, localcluster.Options{})
			cameras := make([]client.NewCamera, cameraCount)
			for index := range cameras {
				cameras[index].Name = fmt.Sprint("unit-", index)
			}
			_, err := f.admin.AddCameras(b.Context(), cameras...)
			require.NoError(b, err)
			b.Run("change", func(b *testing.B) {
				for b.Loop() {
					result, err := f.admin.ChangeSettings(b.Context(), client.SettingsChange{
						AgentSelection: client.AgentSelection{All: true}, Set: map[string]string{"source": "rtsp://user:password@192.168.1.64/main"},
					})
					require.NoError(b, err)
					require.Len(b, result.Changed, cameraCount)
				}
			})
			b.Run("first page of a filter", func(b *testing.B) {
				for b.Loop() {
					list, err := f.admin.ListCameras(b.Context(), client.CameraFilter{Settings: "pending", Limit: 50})
					require.NoError(b, err)
					require.Equal(b, cameraCount, list.TotalCount)
				}
			})
		})
	}
}
