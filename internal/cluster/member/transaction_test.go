package member

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
)

func TestCopyOfAnExecutedLargeTransactionAddsNoLogEntry(t *testing.T) {
	m, err := Start(Config{Directory: t.TempDir(), Name: "only", Address: "127.0.0.1:1", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer m.Stop()
	var start Outcome
	require.Eventually(t, func() bool { // etcd's own entries are the member's attributes and the cluster version.
		start, err = m.Read(t.Context(), nil)
		return err == nil && m.server.ClusterVersion() != nil
	}, 30*time.Second, 20*time.Millisecond)
	<-m.server.ReadyNotify()

	for conflictCount, id := range []string{"applied", "refused"} {
		transaction := Transaction{ID: id, Base: start.Revision, Ops: []control.Op{control.Put("key", make([]byte, 1<<20)).IfRevision(0)}}
		expected, err := m.Execute(t.Context(), transaction)
		require.NoError(t, err)
		require.Len(t, expected.Entries, conflictCount)
		expectedIndex := m.server.CommittedIndex()
		outcome, err := m.Execute(t.Context(), transaction)
		require.NoError(t, err)
		require.Equal(t, expected, outcome)
		require.Equal(t, expectedIndex, m.server.CommittedIndex())
	}
}
