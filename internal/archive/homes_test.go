package archive

import (
	"encoding/json"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

func TestHeadWithoutSubclustersKeepsItsComparisonAndUnpurgedManifests(t *testing.T) {
	for isRequested, text := range map[bool]string{false: `"comparison_request_count":2`, true: `"is_comparison_requested":true`} {
		var h head
		require.NoError(t, json.Unmarshal([]byte(`{"compared_at":"2025-03-01T12:00:00Z","unpurged":[{"generation":7,"number":3}],`+text+`}`), &h))
		compared := h.listComparisons()[0]
		require.Equal(t, h.ComparedAt, compared.StartedAt)
		require.Equal(t, isRequested, compared.RequestCount != h.ComparisonRequestCount)
		require.Equal(t, []unpurgedManifest{{manifestID: manifestID{Generation: 7, Number: 3}}}, h.Unpurged)
	}
}

// Two clusters that continue one backup can state different homes, and nodes apply their logs in either order.
func TestConflictingHomesResolveInAnyOrder(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	for _, homes := range [][]control.SubclusterID{{1, 2}, {2, 1}} {
		for _, own := range homes {
			local, err := store.Open(store.Config{FS: vfs.NewMem(), Directories: []string{"/data"}, Logger: logger})
			require.NoError(t, err)
			x := index{fs: vfs.NewMem(), store: local, logger: logger, isIndexerOf: func(home control.SubclusterID) bool { return home == own }}
			require.NoError(t, x.open())
			for i, home := range homes {
				m := manifest{Home: home, Objects: []Object{*synthesizeObject(Generation(home), 1, i)}}
				require.NoError(t, x.update(func(t *transaction) { t.applyManifest(Generation(home), &m) }))
			}
			state := x.getState()
			require.NoError(t, x.view(func(v *view) { require.Equal(t, own == 2, v.isForeign(state, 1)) }))
			if own == 2 {
				require.Zero(t, state.Totals.ObjectCount)
			} else {
				require.EqualValues(t, 2, state.Totals.ObjectCount+int64(state.GapCount), "it has both objects, or will look for the other")
			}
			x.close()
			require.NoError(t, local.Close())
		}
	}
}

func TestChangeLogFallsBackToAllCameras(t *testing.T) {
	var log changeLog
	log.reset()
	_, start, isLogged := log.readSince(Cursor{})
	require.False(t, isLogged)
	log.addCameras([]media.CameraID{4, 5})
	cameras, _, isLogged := log.readSince(start)
	require.True(t, isLogged)
	require.Equal(t, []media.CameraID{4, 5}, cameras)
	log.addCameras(make([]media.CameraID, 2*maxLoggedChanges))
	_, _, isLogged = log.readSince(start)
	require.False(t, isLogged)
}
