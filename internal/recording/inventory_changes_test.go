package recording

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/store/storetest"
)

func TestComparisonFollowsChanges(t *testing.T) {
	t.Parallel()
	const cameraCount = 200
	c := startCluster(t, 3, Config{RepairDelay: pollInterval})
	for camera := range media.CameraID(cameraCount) {
		c.storeFrames(storetest.NewStream(1+camera).Frames(0, 3), 0, 1)
	}
	countCompared := func(change func()) uint64 {
		for range 3 {
			c.waitForRepair()
		}
		before := c.nodes[2].metrics.comparedCameras.Load()
		change()
		for range 3 {
			c.waitForRepair()
		}
		return c.nodes[2].metrics.comparedCameras.Load() - before
	}
	require.Zero(t, countCompared(func() {}))
	require.Less(t, countCompared(func() { c.storeFrames(storetest.NewStream(1).Frames(3, 6), 0, 1) }), uint64(cameraCount))
	require.GreaterOrEqual(t, countCompared(func() { c.stopNode(0) }), uint64(cameraCount))
	require.Zero(t, countCompared(func() {}), "after the repair")

	whole, err := c.nodes[2].endpoints.inventory.callNode(t.Context(), 2, inventoryCursor{})
	require.NoError(t, err)
	require.Len(t, whole.Tables.Readable, cameraCount)
	c.storeFrames(storetest.NewStream(7).Frames(3, 6), 1, 2)
	changes, err := c.nodes[2].endpoints.inventory.callNode(t.Context(), 2, whole.Cursor)
	require.NoError(t, err)
	require.Equal(t, []media.CameraID{7}, changes.Changed)
	require.Len(t, changes.Tables.Readable, 1)
}

// Each receiver reads at random times, and must then have the node's tables.
func TestInventoryChangesReproduceTheTables(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	changeInventory := func(inventory store.Inventory) (store.Inventory, []media.CameraID) {
		changed, cameras := maps.Collect(maps.All(inventory)), make([]media.CameraID, random.IntN(3))
		for i := range cameras {
			cameras[i] = media.CameraID(1 + random.IntN(8))
			if delete(changed, cameras[i]); random.IntN(3) > 0 {
				changed[cameras[i]] = collectSpans(storetest.NewStream(cameras[i]).Frames(0, 1+random.IntN(3)))
			}
		}
		return changed, cameras
	}
	log, view := newInventoryLog(), clusterView{nodes: []*nodeState{}}
	var stored store.Changes
	var expired store.Inventory
	receivers := make([]inventoryResponse, 3)
	for range 2000 {
		stored.Readable, stored.Cameras = changeInventory(stored.Readable)
		expired, _ = changeInventory(expired)
		if view.hasAllNodes = random.IntN(4) > 0; random.IntN(2) == 0 {
			view.catalog.Missing, _ = changeInventory(view.catalog.Missing)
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
		requireEqual(view.catalog.Missing, receiver.Tables.Unlocated)
		if view.hasAllNodes {
			requireEqual(view.catalog.Missing, receiver.Tables.Missing)
		} else {
			require.Empty(t, receiver.Tables.Missing)
		}
	}
}
