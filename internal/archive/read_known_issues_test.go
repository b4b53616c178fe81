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

func TestKnownIssueTwoNodesWithAnEarlierCopyOfTheBucketDeclareNoLoss(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, upload 0, follow 1")
	stale := w.bucket.Clone()
	w.runScript("capture, upload 0, follow 1")
	node := w.nodes[1]
	node.config.Bucket, node.cluster.verifier.config.Bucket = stale, stale
	node.probeReads(t.Context())
	_ = node.InspectSuspects(t.Context(), node.uploader.ReadBack) // A rejected loss is an error.
	require.NoError(t, nodeOperations["follow"](t.Context(), w.nodes[0]))
	require.Zero(t, w.nodes[0].GetStatus().MissingObjectCount, "MissingObjectCount on the node with the current bucket")
}

func TestKnownIssueHangingTablesAfterAReadableOneCostOneTimeout(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, upload 0, capture, upload 0")
	node := w.nodes[0]
	objects := listCameraObjects(t, node.Archive, 2)
	require.Len(t, objects, 2)
	synctest.Test(t, func(t *testing.T) {
		node.config.Bucket = slowBucket{w.bucket, time.Hour, node.formatObjectKey(objects[1].ID)}
		start := time.Now()
		_, unreadable := node.listExpiredExtents(t.Context(), slices.Concat(objects[:1], slices.Repeat(objects[1:], 40)), store.Expiry{})
		require.Equal(t, objects[1].Spans.ListSequences(), unreadable.ListSequences())
		require.LessOrEqual(t, time.Since(start), tableTimeout, "duration of listExpiredExtents")
	})
}
