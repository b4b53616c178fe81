package api_test

import (
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/sim/localcluster"
)

// newFirstNodeWorkstation has the profile that `cluster init` saves, which names only the first node.
func (f fixture) newFirstNodeWorkstation(t *testing.T, controlDirectory string) workstation {
	w := workstation{t, t.TempDir()}
	profile, err := json.Marshal(map[string]any{
		"version":               1,
		"addresses":             []string{f.Nodes()[0].BaseURL},
		"token":                 f.Administrator.APIToken,
		"certificate_authority": string(f.AuthorityPEM),
		"control_directory":     controlDirectory,
	})
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(filepath.Join(w.directory, "fieldcam"), 0o700))
	w.writeFile("fieldcam/profile.json", string(profile))
	return w
}

func TestAdministrationThroughTheLossOfNodes(t *testing.T) {
	t.Parallel()
	var settings []config.Node
	f := newFixture(t, localcluster.Options{Configure: func(_ int, node *config.Node) {
		node.Storage.DataDirectories = []string{filepath.Join(node.StateDirectory, "data")}
		node.StateDirectory = filepath.Join(node.StateDirectory, "state")
		settings = append(settings, *node)
	}})
	camera := f.addPatrolCamera(t, "214")
	startAgent(t, camera.StreamKey, t.TempDir())
	remote, local := f.newFirstNodeWorkstation(t, ""), f.newFirstNodeWorkstation(t, settings[0].ControlDirectory())
	remote.runCommand("status")
	watchCamera(t, f.newClient(t, 0, f.addUser(t, "stays", viewer, "*")), camera.ID)
	leavingViewer, _ := watchCamera(t, f.newClient(t, 1, f.addUser(t, "leaves", viewer, "*")), camera.ID)
	leavingViewer.Close()
	waitForAuditEvent(t, f.newClient(t, 1, f.Administrator.APIToken), client.AuditFilter{Actor: "stays", Action: "footage.view"})

	t.Run("the root for browsers is constrained, and verifies the nodes", func(t *testing.T) {
		w := workstation{t, remote.directory}
		root := w.runCommand("cluster ca --config " + f.Nodes()[0].ConfigFile)
		block, _ := pem.Decode([]byte(root))
		certificate, err := x509.ParseCertificate(block.Bytes)
		require.NoError(t, err)
		require.Equal(t, []string{"localhost"}, certificate.PermittedDNSDomains)
		w.writeFile("root.pem", root)
		w.runCommand("status --ca-file root.pem")
	})

	require.NoError(t, f.Kill(0))
	t.Run("the first node's profile works without its node", func(t *testing.T) {
		workstation{t, remote.directory}.runCommand("camera list")
		workstation{t, local.directory}.runCommand("camera list")
	})

	t.Run("a search lists who was watching when the node crashed", func(t *testing.T) {
		waitUntil(t, "only the open view is listed", func() bool {
			filter := client.AuditFilter{Since: client.NewTimestamp(time.Now()), Camera: camera.ID}
			page, _ := f.admin.SearchAudit(t.Context(), filter, "", 0)
			isListed := func(actor, node string) bool {
				return slices.ContainsFunc(page.Events,
					func(event client.AuditEvent) bool { return event.Actor == actor && event.Node == node })
			}
			return isListed("stays", f.Nodes()[0].Name) && !isListed("leaves", f.Nodes()[1].Name)
		})
	})

	t.Run("an encrypted backup is restored, and later changes and the audit log survive with the recordings", func(t *testing.T) {
		w, configFlag := workstation{t, remote.directory}, " --config "+f.Nodes()[1].ConfigFile
		identity, err := age.GenerateHybridIdentity()
		require.NoError(t, err)
		w.writeFile("identity.txt", identity.String())
		w.requireFailure("cluster backup control.age --recipient="+configFlag, "age public keys")
		w.runCommand("cluster backup control.age --recipient " + identity.Recipient().String() + configFlag)
		backup, err := os.ReadFile(filepath.Join(w.directory, "control.age"))
		require.NoError(t, err)
		require.NotContains(t, string(backup), "authority_pem")

		for _, line := range []string{"hold add 214 --case 27-1 --start 1h", "user disable stays", "user delete leaves",
			"camera revoke 214"} {
			w.runCommand(line + " --server " + f.Nodes()[1].BaseURL)
		}
		require.NoError(t, errors.Join(f.Kill(1), f.Kill(2)))
		for _, node := range settings {
			require.NoError(t, os.RemoveAll(node.StateDirectory))
		}
		w.requireFailure("cluster restore control.age"+configFlag, "--identity")
		w.runCommand("cluster restore control.age --identity identity.txt" + configFlag)
		require.NoError(t, f.Restart(1, localcluster.DiskKeep))
		w.waitForOutput("audit 214", "stays footage.view")
		require.Contains(t, w.runCommand("hold list"), "27-1")
		require.Contains(t, w.runCommand("camera list"), "revoked")
		require.Regexp(t, "stays.*disabled", w.runCommand("user list"))
		require.NotContains(t, w.runCommand("user list"), "leaves")
		w.waitForOutput("status --json", "deletion_paused")
		w.requireFailure("retention confirm", "quarantine")
		w.runCommand("cluster promote" + configFlag)
		w.runCommand("retention confirm")
		require.NotContains(t, w.runCommand("status --json"), "deletion_paused")
	})
}
