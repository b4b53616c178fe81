package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
)

func TestNodeFromAnImageBeforeItsLastJoinCanChangeItsAddress(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	n := c.nodes[2]
	n.stop()
	rollBack := n.copyDisk()
	n.eraseDisk()
	n.joinAndStart(c.nodes[0])
	for _, changeHost := range []func(){rollBack, func() { c.changeAddress(n) }} {
		c.waitUntilSettled()
		n.stop()
		changeHost()
		n.start()
		require.NoError(t, n.WaitUntilCaughtUp(t.Context()))
	}
}

func TestRunningNodeDetectsItsReplacement(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	first, replaced := c.nodes[0], c.configureNode("")
	replaced.joinAndStart(first)
	c.waitUntilSettled()
	// admitNode writes this row while the replaced host is unreachable.
	row := replaced.Self()
	row.ControlAddress, row.JoinRevision = c.allocateAddress().String(), replaced.store.mirror.Revision()
	op := control.NodeSchema.PutOp(row.ID.String(), row)
	first.putValue(op.Key, string(op.Value))
	require.Eventually(t, func() bool { return len(replaced.Replaced()) > 0 }, testTimeout, testPollInterval)
	require.ErrorIs(t, <-replaced.Replaced(), errDuplicateNode)
	require.Empty(t, first.Replaced())
}
