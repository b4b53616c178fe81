package recording

import (
	"context"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/archive/bucket/buckettest"
	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/peercall"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store/storetest"
)

// interceptedBucket calls intercept before each request but a listing, and fails with its error.
type interceptedBucket struct {
	bucket.Bucket
	intercept func(ctx context.Context, key string, isWrite bool) error
}

func (b interceptedBucket) Put(ctx context.Context, key string, content io.Reader) error {
	if err := b.intercept(ctx, key, true); err != nil {
		return err
	}
	return b.Bucket.Put(ctx, key, content)
}

func (b interceptedBucket) Delete(ctx context.Context, key string) error {
	if err := b.intercept(ctx, key, true); err != nil {
		return err
	}
	return b.Bucket.Delete(ctx, key)
}

func (b interceptedBucket) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if err := b.intercept(ctx, key, false); err != nil {
		return nil, err
	}
	return b.Bucket.Get(ctx, key, offset, length)
}

func (b interceptedBucket) Stat(ctx context.Context, key string) (int64, error) {
	if err := b.intercept(ctx, key, false); err != nil {
		return 0, err
	}
	return b.Bucket.Stat(ctx, key)
}

func listFailingNodes(status *driver.Status) (ids []uint16) {
	for _, node := range status.Nodes {
		if node.Error != "" {
			ids = append(ids, node.Node)
		}
	}
	return ids
}

func TestFootageThatReusesArchivedSequencesKeepsTwoCopiesAndBothReplay(t *testing.T) {
	t.Parallel()
	c, earlier, later := startCluster(t, 3, Config{}), storetest.NewStream(1), storetest.NewStream(1)
	later.Start = later.Start.Add(time.Hour)
	c.storeFrames(earlier.Frames(0, 50), 0, 1)
	c.enableArchive(&buckettest.Memory{}, 0, 1)
	c.evictAll()
	c.storeFrames(later.Frames(0, 30), 0)
	c.waitUntil("repair has copied the later frames", func() bool { return c.countCopies(later, 0, 30) == [2]int{2, 2} })
	for _, test := range []struct {
		stream storetest.Stream
		end    int
	}{{earlier, 50}, {later, 30}} {
		frames, _ := c.collectReplay(2, test.stream.Times(0, test.end))
		require.Equal(t, test.stream.Frames(0, test.end), frames)
	}
	require.Equal(t, []footage.State{footage.StateUnavailable, footage.StateSaved}, c.listStates(2, media.TimeRange{Start: earlier.Start, End: later.Time(29)}))
}

func TestUnreadablePartlyExpiredObjectAffectsNoOther(t *testing.T) {
	t.Parallel()
	c, shared, stream := startCluster(t, 2, Config{}, disableCommitTimer), &buckettest.Memory{}, storetest.NewStream(1)
	var failingKeys atomic.Pointer[[]string]
	c.storeFrames(stream.Frames(0, 50), 0, 1)
	c.enableArchive(interceptedBucket{shared, func(_ context.Context, key string, _ bool) error {
		if keys := failingKeys.Load(); keys != nil && slices.Contains(*keys, key) {
			return bucket.ErrUnavailable
		}
		return nil
	}}, 0, 1)
	c.evictAll()
	keys := shared.ListKeys("/objects/")
	c.storeFrames(stream.Frames(50, 100), 0, 1)
	c.evictAll()
	_, err := c.nodes[0].AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: stream.Times(30, 200)})
	require.NoError(t, err)
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
	c.waitUntil("the first frames are hidden", func() bool { return c.listStates(0, stream.Times(0, 99))[0] == footage.StateExpired })
	failingKeys.Store(&keys)
	frames, _ := c.collectReplay(0, stream.Times(50, 100))
	require.Equal(t, stream.Frames(50, 100), frames)
	require.Equal(t, []footage.State{footage.StateUnavailable, footage.StateSaved}, c.listStates(0, stream.Times(30, 99)))
}

func TestNodeThatCannotWriteKeepsItsAlarmAndAnotherMaintainsTheArchive(t *testing.T) {
	t.Parallel()
	c, shared := startCluster(t, 3, Config{}), &buckettest.Memory{}
	c.storeFrames(storetest.NewStream(1).Frames(0, 20), 1, 2)
	c.enableArchive(shared, 0, 1, 2)
	c.evictAll()
	c.enableArchive(interceptedBucket{shared, func(_ context.Context, _ string, isWrite bool) error {
		if isWrite {
			return bucket.ErrMisconfigured
		}
		return nil
	}}, 0)
	c.waitUntil("the first node is the maintainer", func() bool {
		return !slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.GetView().FindMaintainer() != 1 }) ||
			c.nodes[0].config.Archive.Archive.GetStatus().WriteError != ""
	})
	policyKeys := shared.ListKeys("/policies/")
	require.NoError(t, c.nodes[1].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
	c.waitUntil("the rule is in the bucket, and the objects are deleted", func() bool {
		return len(shared.ListKeys("/objects/")) == 0 && !slices.Equal(policyKeys, shared.ListKeys("/policies/"))
	})
	c.waitForArchive(func(status *driver.Status) bool { return slices.Equal(listFailingNodes(status), []uint16{1}) })
}

func TestFailingMaintenanceIsAnErrorOfTheNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	c.storeFrames(storetest.NewStream(1).Frames(0, 20), 0, 1)
	c.enableArchive(interceptedBucket{&buckettest.Memory{}, func(_ context.Context, key string, _ bool) error {
		if strings.Contains(key, "/policies/") {
			return bucket.ErrMisconfigured
		}
		return nil
	}}, 0, 1)
	c.waitForArchive(func(status *driver.Status) bool {
		return strings.Contains(status.Nodes[0].Error, "exchange holds and rules")
	})
}

func TestNodeWithAnEarlierCopyOfTheBucketStopsNoUploadAndReadsThroughTheOthers(t *testing.T) {
	t.Parallel()
	c, shared := startCluster(t, 3, Config{}), &buckettest.Memory{}
	c.storeFrames(storetest.NewStream(9).Frames(0, 20), 0, 1)
	c.enableArchive(shared, 0, 1, 2)
	c.evictAll()
	c.enableArchive(shared.Clone(), 2)
	c.waitForArchive(func(status *driver.Status) bool { return len(status.Nodes) == 3 })
	stream := storetest.NewStream(1)
	c.storeFrames(stream.Frames(0, 20), 1, 2)
	c.waitForArchive(func(status *driver.Status) bool {
		return isAllArchived(status) && slices.Equal(listFailingNodes(status), []uint16{3})
	})
	require.Zero(t, c.nodes[0].Status().Archive.MissingObjectCount)
	summary, err := c.nodes[2].FetchSummary(t.Context(), c.nodes[2].GetRevision(), driver.CoverageQuery{Camera: 1, Times: footage.AllTimes})
	require.NoError(t, err)
	require.Equal(t, media.SequenceSet{stream.Sequences(0, 20)}, summary.Camera.Spans.ListSequences())
}

func TestStoreThatIsTooSlowForAReplayIsAnErrorAndUnavailable(t *testing.T) {
	t.Parallel()
	const latency = peercall.DiskQueryTimeout/3 + time.Second
	require.Less(t, 3*archive.MaxRequestLatency, peercall.DiskQueryTimeout)
	c, stream := startCluster(t, 2, Config{}), storetest.NewStream(1)
	var isSlow atomic.Bool
	c.storeFrames(stream.Frames(0, 20), 0, 1)
	c.enableArchive(interceptedBucket{&buckettest.Memory{}, func(ctx context.Context, _ string, _ bool) error {
		if isSlow.Load() {
			select {
			case <-ctx.Done():
			case <-time.After(latency):
			}
		}
		return nil
	}}, 0, 1)
	c.evictAll()
	isSlow.Store(true)
	c.waitForArchive(func(status *driver.Status) bool { return len(listFailingNodes(status)) == 2 })
	require.Equal(t, []footage.State{footage.StateUnavailable}, c.listStates(0, stream.Times(0, 19)))
}

func TestArchivedFootageHasACameraAfterTheLossOfThePolicy(t *testing.T) {
	t.Parallel()
	original, shared, stream := startCluster(t, 2, Config{}, disableCommitTimer), &buckettest.Memory{}, storetest.NewStream(3)
	original.commitOps(control.Put("cameras/3", []byte("added after the backup")))
	original.storeFrames(stream.Frames(0, 50), 0, 1)
	original.enableArchive(shared, 0, 1)
	original.evictAll()
	original.waitUntil("the policy is in the bucket", func() bool { return original.nodes[0].ExchangePolicy(t.Context()) == nil })
	original.stopNode(0)
	original.stopNode(1)
	for _, key := range shared.ListKeys("/policies/") {
		require.NoError(t, shared.Delete(t.Context(), key))
		require.NoError(t, shared.Put(t.Context(), key+".lost", strings.NewReader("")))
	}

	c := startCluster(t, 1, Config{})
	c.commitOps(control.RestoreSchema.PutOp("", control.Restore{}))
	c.enableArchive(shared, 0)
	c.waitUntil("the take-over succeeds", func() bool { return c.nodes[0].TakeOverArchive(t.Context()) == nil })
	require.NotEmpty(t, shared.ListKeys("/objects/3/"))
	require.Len(t, control.ListEntries(c.control, "cameras/"), 1, "camera rows after the take-over")
}
