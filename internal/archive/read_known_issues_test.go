//go:build knownissues

package archive

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/store"
)

func TestKnownIssueWaitForHangingTablesGrowsWithTheirCount(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, upload 0")
	node := w.nodes[0]
	var objects []*Object
	require.NoError(t, node.index.viewComplete(func(v *view) { objects = slices.Collect(v.scanByTime(prefixObject, 1, allTimes)) }))
	synctest.Test(t, func(t *testing.T) {
		node.config.Bucket = slowBucket{w.bucket, time.Hour}
		start := time.Now()
		node.listExpiredExtents(t.Context(), slices.Repeat(objects, 100), store.Expiry{})
		require.Less(t, time.Since(start), 15*time.Second)
	})
}
