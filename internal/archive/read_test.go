package archive

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wait"
)

// slowBucket delays each Get by latency.
type slowBucket struct {
	bucket.Bucket
	latency time.Duration
}

func (b slowBucket) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if err := wait.Sleep(ctx, b.latency); err != nil {
		return nil, err
	}
	return b.Bucket.Get(ctx, key, offset, length)
}

func TestEachPartlyExpiredObjectHasItsOwnTableTimeout(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, upload 0")
	node := w.nodes[0]
	var objects []*Object
	require.NoError(t, node.index.viewComplete(func(v *view) { objects = slices.Collect(v.scanByTime(prefixObject, 1, allTimes)) }))
	synctest.Test(t, func(t *testing.T) {
		node.config.Bucket = slowBucket{w.bucket, time.Second}
		_, unreadable := node.listExpiredExtents(t.Context(), slices.Repeat(objects, 100), store.Expiry{})
		require.Empty(t, unreadable)

		node.config.Bucket = slowBucket{w.bucket, time.Hour}
		_, unreadable = node.listExpiredExtents(t.Context(), objects, store.Expiry{})
		require.NotEmpty(t, unreadable)
	})
}
