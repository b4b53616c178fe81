package archive

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wait"
)

// slowBucket delays each Get of a key with keyPrefix by latency.
type slowBucket struct {
	bucket.Bucket
	latency   time.Duration
	keyPrefix string
}

func (b slowBucket) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if strings.HasPrefix(key, b.keyPrefix) && wait.Sleep(ctx, b.latency) != nil {
		return nil, ctx.Err()
	}
	return b.Bucket.Get(ctx, key, offset, length)
}

func TestEachPartlyExpiredObjectHasItsOwnTableTimeout(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, upload 0")
	node := w.nodes[0]
	objects := listCameraObjects(t, node.Archive, 1)
	synctest.Test(t, func(t *testing.T) {
		node.config.Bucket = slowBucket{Bucket: w.bucket, latency: time.Second}
		_, unreadable := node.listExpiredExtents(t.Context(), slices.Repeat(objects, 100), store.Expiry{})
		require.Empty(t, unreadable)

		node.config.Bucket = slowBucket{Bucket: w.bucket, latency: time.Hour}
		_, unreadable = node.listExpiredExtents(t.Context(), objects, store.Expiry{})
		require.NotEmpty(t, unreadable)
	})
}

func TestHangingTablesCostOneTimeout(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, upload 0")
	node := w.nodes[0]
	objects := listCameraObjects(t, node.Archive, 1)
	synctest.Test(t, func(t *testing.T) {
		node.config.Bucket = slowBucket{Bucket: w.bucket, latency: time.Hour}
		start := time.Now()
		_, unreadable := node.listExpiredExtents(t.Context(), slices.Repeat(objects, 100), store.Expiry{})
		require.NotEmpty(t, unreadable)
		require.Equal(t, tableTimeout, time.Since(start))
	})
}

func TestOneHangingTableCancelsNoOtherRead(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, upload 0, capture, upload 0")
	node := w.nodes[0]
	objects := listCameraObjects(t, node.Archive, 1)
	require.Len(t, objects, 2)
	synctest.Test(t, func(t *testing.T) {
		node.config.Bucket = slowBucket{slowBucket{Bucket: w.bucket, latency: time.Second}, time.Hour, node.formatObjectKey(objects[0].ID)}
		_, unreadable := node.listExpiredExtents(t.Context(), slices.Concat(objects[:1], slices.Repeat(objects[1:], 100)), store.Expiry{})
		require.Equal(t, objects[0].Spans.ListSequences(), unreadable.ListSequences())
	})
}

func listCameraObjects(t *testing.T, a *Archive, camera media.CameraID) (objects []*Object) {
	require.NoError(t, a.index.viewComplete(func(v *view) { objects = slices.Collect(v.scanByTime(prefixObject, camera, allTimes)) }))
	return objects
}
