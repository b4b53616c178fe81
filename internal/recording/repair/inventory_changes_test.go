package repair

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage/footagetest"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/store/storetest"
)

// Each receiver reads at random times, and must then have the node's tables.
func TestInventoryChangesReproduceTheTables(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	changeInventory := func(inventory store.Inventory) (store.Inventory, []media.CameraID) {
		changed, cameras := maps.Collect(maps.All(inventory)), make([]media.CameraID, random.IntN(3))
		for i := range cameras {
			cameras[i] = media.CameraID(1 + random.IntN(8))
			if delete(changed, cameras[i]); random.IntN(3) > 0 {
				changed[cameras[i]] = footagetest.CollectSpans(storetest.NewStream(cameras[i]).Frames(0, 1+random.IntN(3)))
			}
		}
		return changed, cameras
	}
	log, view := newInventoryLog(), View{Nodes: []*nodeState{}}
	var stored store.Changes
	var expired store.Inventory
	receivers := make([]inventoryResponse, 3)
	for range 2000 {
		stored.Readable, stored.Cameras = changeInventory(stored.Readable)
		expired, _ = changeInventory(expired)
		if view.hasAllNodes = random.IntN(4) > 0; random.IntN(2) == 0 {
			view.Catalog.Missing, _ = changeInventory(view.Catalog.Missing)
			view.catalogVersion++
		}
		log.update(stored, expired, nil, &view)
		receiver := &receivers[random.IntN(len(receivers))]
		*receiver = log.readSince(receiver.Cursor).applyTo(receiver.Tables)
		requireEqual := func(expected, actual store.Inventory) {
			require.True(t, maps.EqualFunc(expected, actual, slices.Equal), "%v\n%v", expected, actual)
		}
		requireEqual(stored.Readable, receiver.Tables.Readable)
		requireEqual(expired, receiver.Tables.Expired)
		requireEqual(view.Catalog.Missing, receiver.Tables.Unlocated)
		if view.hasAllNodes {
			requireEqual(view.Catalog.Missing, receiver.Tables.Missing)
		} else {
			require.Empty(t, receiver.Tables.Missing)
		}
	}
}

func TestInventoryResponseHasOnlyTheCamerasThatChangedSinceItsCursor(t *testing.T) {
	t.Parallel()
	const cameraCount = 200
	nodes := newTestServices(t, 1)
	storeFrames := func(frames []media.Frame) {
		for _, frame := range frames {
			require.NoError(t, nodes[0].config.Store.Append(frame, 1))
		}
		nodes[0].config.Store.Commit()
	}
	for camera := range media.CameraID(cameraCount) {
		storeFrames(storetest.NewStream(1+camera).Frames(0, 3))
	}
	whole, err := nodes[0].endpoints.inventory.CallNode(t.Context(), 1, inventoryCursor{})
	require.NoError(t, err)
	require.Len(t, whole.Tables.Readable, cameraCount)
	storeFrames(storetest.NewStream(7).Frames(3, 6))
	changes, err := nodes[0].endpoints.inventory.CallNode(t.Context(), 1, whole.Cursor)
	require.NoError(t, err)
	require.Equal(t, []media.CameraID{7}, changes.Changed)
	require.Len(t, changes.Tables.Readable, 1)
}
