package archive

import (
	"context"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/archive/bucket/buckettest"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/store/storetest"
)

// listArchived returns the sequences of camera 1 in the index of n.
func (n *faultyNode) listArchived() (media.SequenceSet, error) {
	summary, err := n.SummarizeCamera(n.world.t.Context(), 1, allTimes, store.Expiry{})
	return summary.Camera.Spans.ListSequences(), err
}

func (n *faultyNode) requireArchived(start, end int) {
	n.world.t.Helper()
	archived, err := n.listArchived()
	require.NoError(n.world.t, err)
	require.Equal(n.world.t, media.NewSequenceSet(storetest.NewStream(1).Sequences(start, end)), archived)
}

func TestIndexWithALostManifestAnswersOnlyAfterAComparison(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, upload 0, capture, upload 0")
	require.NoError(t, w.bucket.Delete(t.Context(), w.bucket.ListKeys("/manifests/")[0]))
	w.runScript("follow 1")
	_, err := w.nodes[1].listArchived()
	require.ErrorIs(t, err, ErrNoIndex)
	require.True(t, w.nodes[1].GetStatus().NeedsComparison)
	w.runScript("compare 1")
	w.nodes[1].requireArchived(0, 2*framesPerCapture)
}

func TestDamagedIndexIsRebuilt(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, capture, upload 0, restart 0, follow 0, restart 0")
	n, directory := w.nodes[0], "/data/"+indexDirectory
	names, err := n.disk.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		storetest.FlipBit(t, n.disk, n.disk.PathJoin(directory, name), func(content []byte) int { return len(content)/2 - 1 })
	}
	w.runScript("follow 0")
	n.requireArchived(0, 2*framesPerCapture)
}

func TestIndexSurvivesARestoreUnlessItsLastManifestIsNotInTheBucket(t *testing.T) {
	for _, isStored := range []bool{true, false} {
		w := newWorld(t)
		w.runScript("capture, upload 0, capture, upload 0, restore")
		n, expectedStart, removedIndex := w.nodes[0], framesPerCapture, 1
		if isStored {
			expectedStart, removedIndex = 0, 0 // Only an index that is kept can do without the first manifest.
		}
		require.NoError(t, w.bucket.Delete(t.Context(), w.bucket.ListKeys("/manifests/")[removedIndex]))
		n.cluster = w.nodes[2].cluster
		n.restart(w.bucket)
		w.runScript("follow 0")
		n.requireArchived(expectedStart, 2*framesPerCapture)
		w.close()
	}
}

func TestTakeOverGivesEveryNodeWhatTheOldClusterArchivedAfterTheRestore(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, upload 0, restore, follow 2, follow 3, capture 0, upload 0")
	require.NoError(t, w.nodes[2].MergePolicies(t.Context(), true, nil))
	_, err := w.nodes[3].syncLog(t.Context(), false)
	require.NoError(t, err)
	w.nodes[3].requireArchived(0, 2*framesPerCapture)
}

func TestIndexListsTheUnionOfOverlappingObjects(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	n, random := w.nodes[0], rand.New(rand.NewPCG(1, 1))
	var objects []Object
	for range 300 {
		var m manifest
		if index := random.IntN(12); index < len(objects) {
			m.Tombstones, objects = []ObjectID{objects[index].ID}, slices.Delete(slices.Clone(objects), index, index+1)
		} else {
			// One frame per second, so that spans cross days.
			start, length := 1+random.Int64N(100)*5000, (1+random.Int64N(20))*5000
			span := store.Span{
				Sequences: media.SequenceRange{Start: media.Sequence(start), End: media.Sequence(start + length)}, Bytes: length,
				Time: media.TimeRange{Start: media.NewTimestamp(time.Unix(start, 0)), End: media.NewTimestamp(time.Unix(start+length, 0))},
			}
			m.Objects = []Object{{ID: ObjectID{Camera: 1, End: span.Time.End, Random: random.Uint64()}, PackSummary: store.PackSummary{Spans: store.SpanSet{span}}}}
			objects = append(objects, m.Objects...)
		}
		require.NoError(t, n.appendManifest(t.Context(), &m, func(*head) ([]control.Op, error) { return nil, nil }))
		var expected media.SequenceSet
		for _, object := range objects {
			expected.Add(object.Spans[0].Sequences)
		}
		inventory, err := n.ListInventory(map[media.CameraID]media.SequenceSet{1: {media.SeriesMain.Sequences()}})
		require.NoError(t, err)
		require.Equal(t, expected, inventory.Spans[1].ListSequences())
		require.EqualValues(t, len(objects), n.GetStatus().ObjectCount)

		second := random.Int64N(600_000)
		moment := media.NewTimestamp(time.Unix(second, 0))
		summary, err := n.SummarizeCamera(t.Context(), 1, media.TimeRange{Start: moment, End: moment + 1}, store.Expiry{})
		require.NoError(t, err)
		require.Equal(t, expected.Contains(media.Sequence(second)), summary.Camera.Spans.ListSequences().Contains(media.Sequence(second)))
	}
}

func TestClusterWhoseStateWasRolledBackStartsANewGeneration(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, backup, upload 0, clone, capture, upload 0, evict 0, expire 2, delete 2")
	require.NoError(t, w.nodes[2].Start(t.Context(), 9e6))
	w.runScript("follow 2, delete 2")
	require.True(t, w.nodes[2].GetStatus().AwaitsTakeOver)
	w.nodes[2].requireArchived(0, 2*framesPerCapture)
}

func TestNewestPolicySurvivesTheLossOfItsObjectOrManifest(t *testing.T) {
	for kind, lostIndex := range map[string]int{"/manifests/": 2, "/policies/": 0} {
		t.Run(kind, func(t *testing.T) {
			w, expected := newWorld(t), []control.Entry{{Key: "hold"}}
			defer w.close()
			w.runScript("capture, upload 0")
			require.NoError(t, w.nodes[0].SavePolicy(t.Context(), nil))
			w.runScript("restore")
			require.NoError(t, w.nodes[0].SavePolicy(t.Context(), expected))
			w.runScript("capture, upload 0")
			require.NoError(t, w.bucket.Delete(t.Context(), w.bucket.ListKeys(kind)[lostIndex]))
			w.runScript("compare 0")
			require.NoError(t, w.nodes[0].SavePolicy(t.Context(), expected))

			w.runScript("compare 2")
			var merged []control.Entry
			require.NoError(t, w.nodes[2].MergePolicies(t.Context(), true, func(_ context.Context, entries []control.Entry) error {
				merged = entries
				return nil
			}))
			require.Equal(t, expected, merged)
		})
	}
}

// failingObject is a bucket whose server answers for one key with an internal error.
type failingObject struct {
	bucket.Bucket
	key string
}

func (b failingObject) Stat(ctx context.Context, key string) (int64, error) {
	if key == b.key {
		return 0, bucket.ErrUnavailable
	}
	return b.Bucket.Stat(ctx, key)
}

func TestObjectThatTheServerCannotReadIsReportedAndDoesNotStopTheComparison(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("freeze-listing, capture, upload 0")
	n, keys := w.nodes[0], w.bucket.ListKeys("/objects/")
	require.NoError(t, w.bucket.Delete(t.Context(), keys[1]))
	w.destroyedKeys = keys[1:]
	intact := n.config.Bucket
	n.config.Bucket = failingObject{intact, keys[0]}
	w.runScript("compare 0, inspect 0")
	require.EqualValues(t, 1, n.GetStatus().MissingObjectCount)
	require.EqualValues(t, 1, n.GetStatus().UnreadableObjectCount)
	n.requireArchived(framesPerCapture, 2*framesPerCapture)
	n.config.Bucket = intact
	w.runScript("inspect 0")
	require.Zero(t, n.GetStatus().UnreadableObjectCount)
}

func TestIndexNeedsNoBucketAfterAPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		defer w.close()
		w.runScript("capture, upload 0, capture, upload 0")
		n := w.nodes[1]
		n.config.CheckBucket = func(context.Context) error { return nil }
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		n.Run(ctx, time.Minute)
		n.crashedDisk = n.disk.CrashClone(vfs.CrashCloneCfg{})
		n.restart(&buckettest.Memory{})
		w.runScript("follow 1")
		n.requireArchived(0, 2*framesPerCapture)
	})
}

// interruptedListings is a bucket that lists the objects of one camera and then fails once.
type interruptedListings struct {
	bucket.Bucket
	objectCount int
}

func (b *interruptedListings) List(ctx context.Context, query bucket.Query) iter.Seq2[bucket.Entry, error] {
	return func(yield func(bucket.Entry, error) bool) {
		for entry, err := range b.Bucket.List(ctx, query) {
			if entry.Size > 0 {
				if b.objectCount++; b.objectCount%2 == 0 {
					err = bucket.ErrUnavailable
				}
			}
			if !yield(entry, err) {
				return
			}
		}
	}
}

func TestComparisonContinuesAfterAFailedRequest(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, upload 0")
	w.nodes[0].config.Bucket = &interruptedListings{Bucket: w.bucket}
	w.runScript("compare 0")
	require.Zero(t, w.nodes[0].GetStatus().ComparedAt)
	w.runScript("compare 0")
	require.NotZero(t, w.nodes[0].GetStatus().ComparedAt)
}

func TestRequestForAComparisonDoesNotResetTheUncomparedPeriod(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, upload 0")
	require.NotZero(t, w.nodes[0].GetStatus().UncomparedSince, "the period starts with the generation")
	w.runScript("compare 0")
	comparedAt := w.nodes[0].GetStatus().ComparedAt
	require.NoError(t, w.nodes[0].RequestComparison(t.Context()))
	require.Zero(t, w.nodes[0].GetStatus().ComparedAt)
	require.Equal(t, comparedAt, w.nodes[0].GetStatus().UncomparedSince)
}

func TestEntriesOfDeletedObjectsLeaveTheManifestsDespiteACrash(t *testing.T) {
	for step, hasStruck := 0, true; hasStruck; step++ {
		w := newWorld(t)
		w.runScript("capture, upload 0, capture, upload 0, expire, hold")
		hasStruck = w.runWithFault("delete 0", crashBefore, step, "delete 0")
		var listed []Object
		for _, key := range w.bucket.ListKeys("/manifests/") {
			data, err := w.bucket.Get(t.Context(), key, 0, bucket.ToEnd)
			require.NoError(t, err)
			listed = append(listed, w.parseManifest(data).Objects...)
		}
		require.Len(t, listed, 2, "only the held object of each camera remains after a crash at step %d", step)

		w.runScript("follow 1")
		for _, camera := range []media.CameraID{1, 2} {
			expected, _ := w.nodes[0].SummarizeCamera(t.Context(), camera, allTimes, store.Expiry{})
			rebuilt, err := w.nodes[1].SummarizeCamera(t.Context(), camera, allTimes, store.Expiry{})
			require.NoError(t, err)
			require.Equal(t, expected, rebuilt)
			require.NotZero(t, rebuilt.Camera.ExpiredBefore)
		}
		w.close()
	}
}
