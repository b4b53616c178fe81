package shortage

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/shortage/controller"
)

func TestOnlyTheReportOfANodeWithAPortQueueWakesItsReceivers(t *testing.T) {
	const timeout, pollInterval = 30 * time.Second, time.Millisecond
	meshes, logger := meshtest.New(t, 2).Meshes, slog.New(slog.DiscardHandler)
	sender, receiver := New(Config{Mesh: meshes[0], Logger: logger}), New(Config{Mesh: meshes[1], Logger: logger})
	effects, nodes := controller.Effects{Messages: [][]byte{{0xa0}}}, []control.NodeInfo{{ID: 1}, {ID: 2}}
	countQueued := func() int {
		receiver.mutex.Lock()
		defer receiver.mutex.Unlock()
		return len(receiver.queued)
	}

	// The second message shows that the handler of the first has returned.
	sender.sendMessages(effects, nodes, mesh.MinPortDelay-1)
	sender.sendMessages(effects, nodes, 0)
	require.Eventually(t, func() bool { return countQueued() == 2 }, timeout, pollInterval)
	require.Empty(t, receiver.hasUrgentMessages)

	sender.sendMessages(effects, nodes, mesh.MinPortDelay)
	require.Eventually(t, func() bool { return len(receiver.hasUrgentMessages) == 1 }, timeout, pollInterval)
	require.Equal(t, 3, countQueued())
}
