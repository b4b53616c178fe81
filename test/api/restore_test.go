package api_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/sim/localcluster"
)

func TestLastDiskToReturnAfterARestoreWithdrawsEveryCredentialAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	ctx, camera, w := t.Context(), f.addPatrolCamera(t, "214"), f.newWorkstation(t)
	runOnNode := func(index int, command string) string {
		return w.runCommand("cluster " + command + " --config " + f.Nodes()[index].ConfigFile)
	}
	updateUser := func(admin *client.Client, name string, update client.UserUpdate) {
		_, err := admin.UpdateUser(ctx, name, update)
		require.NoError(t, err)
	}
	token, err := f.admin.CreateToken(ctx, client.NewToken{Identity: client.Identity{Name: "leaked", Role: viewer, Groups: []string{"*"}}})
	require.NoError(t, err)
	bearers := map[string]string{"revoked token": token.Secret}
	for _, name := range []string{"deleted", "demoted", "signed-out"} {
		bearers[name] = f.addUser(t, name, supervisor, "*")
	}
	oldJoinToken := runOnNode(0, "token")
	w.requireFailure("cluster backup control.backup --config "+f.Nodes()[0].ConfigFile, "needs a passphrase")
	runOnNode(0, "backup control.backup")
	backup, err := os.ReadFile(filepath.Join(w.directory, "control.backup"))
	require.NoError(t, err)
	assert.NotContains(t, string(backup), "authority_pem")

	lastNode := f.newClient(t, 2, f.Administrator.APIToken)
	runOnNode(0, "token --rotate")
	updateUser(lastNode, "demoted", client.UserUpdate{Role: viewer, Password: "another " + testPassword})
	_, err = lastNode.UpdateCamera(ctx, camera.ID, client.CameraUpdate{Group: "restricted"})
	require.NoError(t, errors.Join(err, lastNode.RevokeToken(ctx, "leaked"), lastNode.DeleteUser(ctx, "deleted"),
		f.newClient(t, 2, bearers["signed-out"]).SignOut(ctx), lastNode.RevokeCameras(ctx, camera.ID)))
	for index, node := range f.Nodes() {
		require.NoError(t, errors.Join(f.Kill(index), os.RemoveAll(filepath.Join(node.DiskDirectory, "control"))))
	}
	require.NoError(t, errors.Join(os.RemoveAll(f.Nodes()[0].DiskDirectory), os.RemoveAll(f.Nodes()[1].DiskDirectory)))

	startNode := func(index int, command string) {
		runOnNode(index, command)
		require.NoError(t, f.Restart(index, localcluster.DiskKeep))
	}
	startNode(0, "restore control.backup")
	runOnNode(0, "promote")
	joinToken := runOnNode(0, "token")
	assert.NotEqual(t, oldJoinToken, joinToken)
	startNode(1, "join "+joinToken)
	startAgent(t, camera.StreamKey, t.TempDir())
	w.waitForOutput("camera list", "214 patrol live")
	// These changes conflict with those on the last disk.
	firstNode := f.newClient(t, 0, f.Administrator.APIToken)
	updateUser(firstNode, "deleted", client.UserUpdate{Groups: []string{"patrol"}})
	updateUser(firstNode, "demoted", client.UserUpdate{Groups: []string{"patrol"}})
	_, err = firstNode.UpdateCamera(ctx, camera.ID, client.CameraUpdate{Name: "215"})
	require.NoError(t, err)

	startNode(2, "join "+joinToken)
	w.waitForOutput("camera list --server "+f.Nodes()[2].BaseURL, "revoked")
	w.runCommand("camera revoke 215") // This returns once the running epoch is sealed.
	assert.Regexp(t, "215 +patrol +revoked", w.runCommand("camera list"))
	assert.Contains(t, w.runCommand("cluster changes"), `Camera "215" was in the group "restricted".`)
	assert.Regexp(t, "demoted +viewer +patrol", w.runCommand("user list"))
	for action, detail := range map[string]string{
		"cluster.backup": "control.backup, encrypted", "cluster.rotate": "", "cluster.token": "", "cluster.restore": "control.backup",
		"cluster.promote": "", "node.join": f.Nodes()[2].Name,
	} {
		waitForAuditEvent(t, f.admin, client.AuditFilter{Action: action, Text: detail})
	}
	for name, bearer := range bearers {
		_, err := f.newClient(t, 2, bearer).GetSession(ctx)
		assert.True(t, apierror.HasCode(err, apierror.Unauthenticated), "session of %s: %v", name, err)
	}
	for _, name := range []string{"deleted", "demoted"} {
		_, err := f.newClient(t, 2, "").SignIn(ctx, client.SignInRequest{Username: name, Password: testPassword})
		assert.True(t, apierror.HasCode(err, apierror.Unauthenticated), "password of %s: %v", name, err)
	}
}
