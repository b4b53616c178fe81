//go:build release

package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
)

// The released cluster writes no change markers. The first release has no copies in its data directories.
func TestRestoreMergesTheChangesThatAReleaseMadeAfterItsBackup(t *testing.T) {
	for _, commit := range releasedCommits[1:] {
		t.Run(commit, func(t *testing.T) {
			u := &upgrade{site: newSite(t, defaultNodeCount), current: clustertest.BuildBinary(t)}
			u.buildRelease(commit)
			u.startReleasedCluster()
			runReleased := func(commands ...string) {
				for _, command := range commands {
					u.runCommand(u.released, strings.Fields(command)...)
				}
			}
			runReleased("camera add revoked --group patrol", "retention set patrol 72h", "token create leaked", "token create kept",
				"user add deleted", "user add disabled", "user add kept", "cluster backup control.backup --config "+formatConfigName(0),
				"camera revoke revoked", "camera add added --group patrol", "hold add added --case 27-1 --start 1h", "retention set patrol 720h",
				"token revoke leaked", "user delete deleted", "user disable disabled", "user add later")
			u.stopProcesses(syscall.SIGTERM, u.nodes...)
			for index := range u.nodes {
				require.NoError(t, os.RemoveAll(filepath.Join(u.directory, fmt.Sprint("state", index))))
			}
			u.runCommand(u.current, "cluster", "restore", "control.backup", "--config", formatConfigName(0))
			u.joinNodes(u.current)

			var users []string
			for _, user := range queryJSON[[]client.User](u.site, u.current, "user", "list") {
				users = append(users, fmt.Sprint(user.Name, " ", user.Disabled))
			}
			assert.Equal(t, []string{"admin false", "disabled true", "kept false"}, users)
			for command, expected := range map[string]string{
				"camera list": `(?s)added.*revoked +patrol +revoked`, "hold list": "27-1", "retention list": "30d", "token list": "kept",
				"cluster changes": `^User "later" was added[^\n]*\nRepeat`,
			} {
				assert.Regexp(t, expected, u.runCommand(u.current, strings.Fields(command)...))
			}
			assert.NotContains(t, u.runCommand(u.current, "token", "list"), "leaked")
		})
	}
}
