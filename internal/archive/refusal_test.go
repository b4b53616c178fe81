package archive

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store/storetest"
)

// refusingBucket refuses the PUT or the DELETE of the keys that a function selects.
type refusingBucket struct {
	bucket.Bucket
	refusesPut, refusesDelete func(key string) bool
}

func (b refusingBucket) Put(ctx context.Context, key string, content io.Reader) error {
	if b.refusesPut != nil && b.refusesPut(key) {
		return bucket.ErrMisconfigured
	}
	return b.Bucket.Put(ctx, key, content)
}

func (b refusingBucket) Delete(ctx context.Context, key string) error {
	if b.refusesDelete != nil && b.refusesDelete(key) {
		return bucket.ErrMisconfigured
	}
	return b.Bucket.Delete(ctx, key)
}

func TestFailedDeletionIsReportedAndRepeatedByTheNextPass(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, upload 0, capture, upload 0, expire")
	n, refusedKey := w.nodes[0], w.bucket.ListKeys("/objects/")[0]
	n.config.Bucket = refusingBucket{Bucket: w.bucket, refusesDelete: func(key string) bool { return key == refusedKey }}
	w.runScript("delete 0")
	require.Equal(t, []string{refusedKey}, w.bucket.ListKeys("/objects/"))
	n.probeWrites(t.Context())
	require.NotEmpty(t, n.GetStatus().WriteError)
	w.runScript("delete 1")
	require.Empty(t, w.bucket.ListKeys("/objects/"))
	require.False(t, n.HasUnfinishedDeletions())
	n.config.Bucket = w.bucket
	n.probeWrites(t.Context())
	require.Empty(t, n.GetStatus().WriteError)
}

func TestRetentionFreesABucketAtItsQuota(t *testing.T) {
	// The quota is reached before an upload, or between its objects and their manifest.
	for _, acceptedCount := range []int{0, 2} {
		w := newWorld(t)
		w.runScript("capture, backup, upload 0, capture")
		n, quota := w.nodes[0], len(w.bucket.ListKeys(""))+acceptedCount
		n.config.Bucket = refusingBucket{Bucket: w.bucket, refusesPut: func(string) bool { return len(w.bucket.ListKeys("")) >= quota }}
		w.runScript("upload 0, follow 0")
		w.destroyedKeys = w.bucket.ListKeys("/objects/") // Their tombstones reach the bucket after the deletion.
		w.runScript("expire, delete 0, delete 0")
		require.Empty(t, w.bucket.ListKeys("/objects/"), "acceptedCount: %d", acceptedCount)
		w.runScript("delete 0")
		require.Zero(t, n.GetStatus().Totals)
		w.close()
	}
}

func TestObjectWhoseTombstoneIsPendingIsHiddenAndReplacesNoCopy(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, backup, upload 0, capture")
	n := w.nodes[0]
	n.config.Bucket = refusingBucket{w.bucket, func(key string) bool { return strings.Contains(key, "/manifests/") },
		func(key string) bool { return !strings.HasSuffix(key, "/probe") }}
	w.runScript("upload 0, follow 0, expire, delete 0, hold, evict 1")
	require.NotEmpty(t, n.getCachedHead().Value.PendingTombstones)
	require.Equal(t, media.SequenceSet{storetest.NewStream(1).Sequences(0, 2*framesPerCapture)}, w.nodes[1].config.Store.Sequences(1))
	n.requireArchived(0, 0)
}

func TestHoldSavesFootageThatExpiredWhileTheStoreRefusedAllWrites(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, backup, upload 0, evict 0, capture, refuse-manifests, refuse-deletions, upload 0, follow 0")
	w.runScript("expire, delete 0, hold, restart 0, delete 0")
	w.nodes[0].requireArchived(framesPerCapture, 2*framesPerCapture)
}

func TestRefusedObjectDelaysNoOtherAndIsRepeatedOncePerPeriod(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture")
	var refusalCount atomic.Int32
	n := w.nodes[0]
	n.config.Bucket = refusingBucket{Bucket: w.bucket, refusesPut: func(key string) bool {
		return strings.Contains(key, "/objects/2/") && refusalCount.Add(1) > 0
	}}
	w.runScript("upload 0")
	for range 5 {
		_, _ = n.uploader.UploadNewest(t.Context()) // GetFailure has the error.
	}
	n.requireArchived(framesPerCapture, 2*framesPerCapture)
	require.Len(t, w.bucket.ListKeys("/objects/"), 1)
	require.EqualValues(t, 2, refusalCount.Load())
	require.ErrorIs(t, n.uploader.GetFailure(), bucket.ErrMisconfigured)
	n.probeWrites(t.Context())
	require.Empty(t, n.GetStatus().WriteError, "the bucket accepts other objects")

	w.runScript("upload 1, follow 0, upload 0")
	require.NoError(t, n.uploader.GetFailure())
}

func TestNodeWithAnEarlierCopyOfTheBucketDeclaresNoLossAndReportsAnError(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, upload 0, follow 1")
	n, stale := w.nodes[1], w.bucket.Clone()
	n.config.Bucket = stale
	w.runScript("capture, upload 0, capture, upload 0, follow 1, compare 1")
	n.probeReads(t.Context())
	w.runScript("inspect 1, follow 0, follow 1")
	n.probeReads(t.Context())
	require.Zero(t, w.nodes[0].GetStatus().MissingObjectCount)
	require.Contains(t, n.GetStatus().Error, "another node reads")
	require.False(t, n.GetStatus().IsReadable)

	w.runScript("restart 1, follow 1")
	require.Equal(t, w.nodes[0].GetStatus().Totals, n.GetStatus().Totals, "the index has the manifest that only the copy lacks")
}

func TestComparisonThatIsRequestedDuringAnotherStaysDue(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, upload 0")
	n := w.nodes[0]
	n.config.Bucket = &interruptedListings{Bucket: w.bucket}
	w.runScript("compare 0")
	require.NoError(t, n.RequestComparison(t.Context()))
	n.config.Bucket = w.bucket
	w.runScript("compare 0")
	require.Zero(t, n.GetStatus().ComparedAt)
	w.runScript("compare 0")
	require.NotZero(t, n.GetStatus().ComparedAt)
}

func TestObjectInAnUnfitBucketIsNotConfirmedForADrain(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, backup, upload 0, add-lifecycle-rule")
	_, err := w.nodes[0].ConfirmArchived(t.Context(), w.nodes[0].config.Store.Inventory(0))
	require.ErrorIs(t, err, bucket.ErrMisconfigured)
}

func TestPolicyThatWentToAnotherBucketIsWrittenAgain(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, upload 0")
	w.nodes[0].config.Bucket = w.bucket.Clone()
	for _, n := range w.nodes {
		require.NoError(t, n.SavePolicy(t.Context(), nil))
	}
	require.Equal(t, listPolicyCopies(w.nodes[1].getCachedHead().Value.Policy), w.bucket.ListKeys("/policies/"))
}

// fallbackPage is a web server that has a page of one size under every key.
type fallbackPage struct {
	bucket.Bucket
	size int64
}

func (p fallbackPage) Stat(context.Context, string) (int64, error) { return p.size, nil }

func TestEndpointThatAnswersForEveryKeyFailsTheProbe(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, upload 0")
	for _, size := range []int64{0, 100} {
		n := w.nodes[0]
		n.config.Bucket = fallbackPage{w.bucket, size}
		n.probeReads(t.Context())
		require.Contains(t, n.GetStatus().Error, "check the endpoint", "size %d", size)
	}
}

func TestRefusalOfTheBucketLastsUntilACheckSucceeds(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, backup, upload 0")
	node := w.nodes[0]
	for _, result := range []*latestError{&node.checkErr, &node.probeErr} {
		for index, step := range []struct {
			err       error
			isRefused bool
		}{{bucket.ErrMisconfigured, true}, {bucket.ErrUnavailable, true}, {nil, false}, {bucket.ErrUnavailable, false}} {
			result.store(step.err)
			require.Equal(t, step.isRefused, node.GetStatus().IsRefused, "step %d", index)
		}
	}
}
