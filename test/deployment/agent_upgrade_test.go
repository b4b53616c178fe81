//go:build release

package deployment

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// TestDeploymentGuideOfUpgrades follows docs/agent-upgrades.md with the package, and then installs a newer package by hand.
func TestDeploymentGuideOfUpgrades(t *testing.T) {
	const newVersion, packageVersion = "98.0.0", "99.0.0"
	g := newGuide(t)
	for version, name := range map[string]string{newVersion: "fieldcam-linux-new", packageVersion: "package-binary"} {
		build := exec.Command("go", "build", "-buildvcs=false", "-ldflags", "-s -w -X main.releaseNumber="+version, "-o", filepath.Join(g.exchange, name), "./cmd/fieldcam")
		build.Dir, build.Env = repositoryRoot, append(os.Environ(), "CGO_ENABLED=0")
		runCommand(t, build)
	}
	vehicle, node := g.hosts["vehicle"], g.hosts["node1"]
	g.hosts["publisher"] = g.hosts["node2"]
	for _, heading := range []string{"Install", "Found the cluster", "Connect a camera"} {
		g.followSection(heading)
	}
	vehicle.runScript(t, "echo FIELDCAM_AGENT_FLAGS=--loop >> /etc/fieldcam/agent.env; systemctl restart fieldcam-agent")
	requireVersion := func(expected string) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			output, err := node.newCommand("fieldcam camera list --json --state live").Output()
			require.NoError(t, err)
			require.Contains(t, string(output), `"agent_version": "`+expected)
		}, testTimeout, testPollInterval)
	}
	requireVersion("0.")

	text, err := os.ReadFile(filepath.Join(repositoryRoot, "docs/agent-upgrades.md"))
	require.NoError(t, err)
	// The vehicle has no unmetered interface, and the executable to sign is not of the package's version.
	text = []byte(strings.NewReplacer("start VERSION", "start --allow-metered --trial 5s "+newVersion, "release sign", "release sign --version "+newVersion).Replace(string(text)))
	g.pending["Upgrades"] = regexp.MustCompile(`(?m)^([a-z0-9]+)# (.*)$`).FindAllStringSubmatch(string(text), -1)
	g.followSection("Upgrades")
	requireVersion(newVersion)
	const listAgents = `for process in /proc/[0-9]*; do case $(readlink $process/exe) in */fieldcam) stat -c "%U $(readlink $process/exe)" $process; esac; done | sort`
	bothProcesses := "fieldcam /usr/bin/fieldcam\nfieldcam /var/lib/fieldcam-agent/releases/" + newVersion + "/fieldcam\n"
	require.Equal(t, bothProcesses, vehicle.runScript(t, listAgents))
	require.Empty(t, vehicle.runScript(t, "dpkg --verify fieldcam | grep /usr/bin || true"))

	requireProcesses := func(expected string) {
		require.Eventually(t, func() bool {
			output, _ := vehicle.newCommand(listAgents).Output() // A process may end during the listing.
			return string(output) == expected
		}, testTimeout, testPollInterval)
	}
	vehicle.runScript(t, "dpkg -i fieldcam_*.deb; systemctl restart fieldcam-agent")
	requireProcesses(bothProcesses)
	vehicle.runScript(t, "dpkg-deb --raw-extract fieldcam_*.deb /tmp/newer; cp package-binary /tmp/newer/usr/bin/fieldcam;"+
		"sed -i 's/^Version:.*/Version: "+packageVersion+"/' /tmp/newer/DEBIAN/control; dpkg-deb -Znone --build /tmp/newer /tmp/newer.deb;"+
		"dpkg -i /tmp/newer.deb; systemctl restart fieldcam-agent")
	requireVersion(packageVersion)
	requireProcesses("fieldcam /usr/bin/fieldcam\n")
	require.Equal(t, "state.json\n", vehicle.runScript(t, "ls /var/lib/fieldcam-agent/releases"))
}
