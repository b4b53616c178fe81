package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
)

func TestLaterRenameWinsOnEitherSideOfARollback(t *testing.T) {
	registry := newRegistry(t, controltest.NewStore())
	importRows(t, registry, "A/patrol")
	var entries []control.Entry
	for _, name := range []string{"earlier name", "later name"} {
		camera, err := registry.UpdateCamera(t.Context(), 1, name, "", groupScope("patrol"))
		require.NoError(t, err)
		op := camera.newPutOp()
		entries = append(entries, control.Entry{Key: op.Key, Value: op.Value, Revision: 100})
	}
	for index := range entries {
		value, err := AdoptLostEdits(entries[index], entries[1-index], 50)
		require.NoError(t, err)
		require.Contains(t, string(value), "later name")
	}
}
