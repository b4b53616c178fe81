package archive

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/store/storetest"
)

func TestCopyIsNotEvictedForAnObjectWithOneFlippedBit(t *testing.T) {
	const frameCount = 200
	w, stream := newWorld(t), storetest.NewStream(1)
	defer w.close()
	stream.PayloadSize = 20_000
	for index := range frameCount {
		w.storeFrames(w.nodes[0].cluster, stream.Frames(index, index+1))
	}
	w.runScript("backup, upload 0")
	key := w.bucket.ListKeys("/objects/")[0]
	data, err := w.bucket.Get(t.Context(), key, 0, bucket.ToEnd)
	require.NoError(t, err)
	data[len(data)/2] ^= 1
	require.NoError(t, w.bucket.Put(t.Context(), key, bytes.NewReader(data)))
	w.runScript("evict 0, evict 1")
	for _, n := range w.nodes {
		require.Equal(t, media.SequenceSet{stream.Sequences(0, frameCount)}, n.config.Store.Sequences(1))
	}
	w.runScript("inspect 0, upload 0")
	w.requireConvergence()
}

func TestIndexOfAnEarlierReleaseThatLacksObjectsIsRebuilt(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, capture, upload 0")
	n := w.nodes[0]
	require.NoError(t, n.index.update(func(t *transaction) {
		totals := t.state.Totals
		t.removeObject(t.state.NewestObject)
		t.state.Totals, t.state.IsCounted = totals, false
	}))
	w.runScript("restart 0, follow 0")
	require.True(t, n.mayHaveFrames(n.index.getState().NewestObject))
}

func TestRestoredClusterFindsTheNewestPolicyAfterALoss(t *testing.T) {
	older, expected := []control.Entry{{Key: "hold", Revision: 1}}, []control.Entry{{Key: "later hold", Revision: 2}}
	for name, test := range map[string]struct {
		backupHasOlder, hasOnlyOne bool
		kind                       string
		indexFromEnd               int
	}{
		"newest manifest":                    {false, false, "/manifests/", 1},
		"only manifest since the backup":     {true, false, "/manifests/", 1},
		"only manifest that names any":       {false, true, "/manifests/", 1},
		"object that the manifest refers to": {false, false, "/policies/", 2},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			defer w.close()
			if w.runScript("capture, upload 0"); !test.backupHasOlder {
				w.runScript("restore")
			}
			if !test.hasOnlyOne {
				require.NoError(t, w.nodes[0].SavePolicy(t.Context(), older))
			}
			if test.backupHasOlder {
				w.runScript("restore")
			}
			require.NoError(t, w.nodes[0].SavePolicy(t.Context(), expected))
			keys := w.bucket.ListKeys(test.kind)
			require.NoError(t, w.bucket.Delete(t.Context(), keys[len(keys)-test.indexFromEnd]))
			var merged [][]control.Entry
			for range 2 {
				require.NoError(t, w.nodes[2].MergePolicies(t.Context(), true, func(_ context.Context, entries []control.Entry) error {
					merged = append(merged, entries)
					return nil
				}))
			}
			require.Equal(t, [][]control.Entry{expected}, merged)
		})
	}
}

func TestTakeOverAfterTheLossOfAllCopiesOfAPolicyNeedsAnAcknowledgement(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, upload 0, restore")
	require.NoError(t, w.nodes[0].SavePolicy(t.Context(), nil))
	keys := w.bucket.ListKeys("/policies/")
	for _, key := range keys {
		require.NoError(t, w.bucket.Delete(t.Context(), key))
	}
	require.ErrorContains(t, w.nodes[2].MergePolicies(t.Context(), true, nil), keys[0]+".lost")
	require.NoError(t, w.bucket.Put(t.Context(), keys[0]+".lost", bytes.NewReader(nil)))
	require.NoError(t, w.nodes[2].MergePolicies(t.Context(), true, nil))
}

func TestMissingObjectCountIsZeroOnceTheFootageIsUploadedAgain(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, backup, upload 0, destroy, destroy, compare 0")
	n := w.nodes[0]
	require.EqualValues(t, 2, n.GetStatus().MissingObjectCount)
	w.runScript("upload 0, inspect 0")
	n.requireArchived(framesPerCapture, 2*framesPerCapture)
	require.Zero(t, n.GetStatus().MissingObjectCount, "MissingObjectCount after the second upload")
}

func TestDamagedObjectThatNoManifestListsIsDeletedOnceNoHoldCanCoverIt(t *testing.T) {
	w, stream := newWorld(t), storetest.NewStream(1)
	defer w.close()
	c := w.nodes[0].cluster
	w.storeFrames(c, stream.Frames(0, framesPerCapture))
	// The node crashes directly after the PUT of the object.
	for step := 0; len(w.bucket.ListKeys("/objects/")) == 0; step++ {
		require.True(t, w.runWithFault("upload 0", crashAfter, step, ""))
	}
	w.runScript("flip-bit, compare 0, expire")
	for _, expiry := range []store.Expiry{{Before: stream.Time(1)}, {Before: c.expiry.Before, Holds: []media.TimeRange{stream.Times(0, 1)}}} {
		c.expiry = expiry
		w.runScript("delete 0")
		require.Len(t, w.bucket.ListKeys("/objects/"), 1, "objects under %+v", expiry)
	}
	w.runScript("expire, delete 0")
	require.Empty(t, w.bucket.ListKeys("/objects/"), "objects after the expiry of all footage")
	expected := w.bucket.ListKeys("")
	w.runScript("delete 0")
	require.Equal(t, expected, w.bucket.ListKeys(""), "keys after a further pass")
}
