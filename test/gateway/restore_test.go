package gateway_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
)

func TestRevocationOfAGatewayReturnsWithTheLastDiskAfterARestore(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	runOnNode := func(index int, arguments ...string) string {
		command := exec.CommandContext(t.Context(), clustertest.BuildClientBinary(t), append(append([]string{"cluster"}, arguments...), "--config", f.Nodes()[index].ConfigFile)...)
		command.Env = append(os.Environ(), "HOME="+t.TempDir())
		output, err := command.Output()
		require.NoError(t, err, "%q", arguments)
		return strings.TrimSpace(string(output))
	}
	startNode := func(index int, arguments ...string) {
		runOnNode(index, arguments...)
		require.NoError(t, f.Restart(index, localcluster.DiskKeep))
	}
	gateway := f.startGateway("revoked")
	camera := f.addCamera("RTSP", f.startRTSPCamera().URL)
	f.waitForHolder(camera, gateway)
	backup, err := f.WriteBackup(t.Context())
	require.NoError(t, err)
	connection := f.ClientConfig()
	connection.Addresses = connection.Addresses[2:]
	lastNode, err := client.New(connection)
	require.NoError(t, err)
	defer lastNode.Close()
	_, err = lastNode.RevokeGateway(t.Context(), "revoked")
	require.NoError(t, err)
	for index, node := range f.Nodes() {
		require.NoError(t, errors.Join(f.Kill(index), os.RemoveAll(filepath.Join(node.DiskDirectory, "control"))))
	}
	require.NoError(t, errors.Join(os.RemoveAll(f.Nodes()[0].DiskDirectory), os.RemoveAll(f.Nodes()[1].DiskDirectory)))

	startNode(0, "restore", backup)
	runOnNode(0, "promote")
	joinToken := runOnNode(0, "token")
	startNode(1, "join", joinToken)
	f.watchCamera(camera).waitForPicture(time.Now()) // The backup has the gateway, which returns by itself.

	gateway.Signal(syscall.SIGSTOP) // The nodes must end its delegation without its help.
	startNode(2, "join", joinToken)
	f.waitForCamera(camera, "has no holder", func(detail client.CameraDetail) bool { return detail.Gateway.Holder == "" })
	waitUntil(t, "the gateway is gone", func() bool {
		gateways, err := f.admin.ListGateways(t.Context())
		return err == nil && len(gateways) == 0
	})
}
