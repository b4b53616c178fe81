package agent

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/agenttest"
)

func TestReloadRestartsThePositionWatcherOnlyForANewAddress(t *testing.T) {
	loop := &eventLoop{config: Config{SpoolDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}}
	t.Cleanup(loop.goroutines.Wait)
	loop.config.GPSDAddress = agenttest.AllocateAddress()
	loop.restartWatchers(t.Context())
	first := loop.positionWatchers[0]
	loop.restartWatchers(t.Context())
	require.Same(t, first, loop.positionWatchers[0])
	loop.config.GPSDAddress = agenttest.AllocateAddress()
	loop.restartWatchers(t.Context())
	require.NotSame(t, first, loop.positionWatchers[0])
	<-first.done
}
