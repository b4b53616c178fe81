package driver

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/recording/peercall"
)

func TestReadBackDeadlineAllowsForASharedSlowLink(t *testing.T) {
	t.Parallel()
	const downloadDuration = 10 * time.Minute
	m := meshtest.NewWithNodes(t, []control.NodeInfo{{ID: 1}}).Meshes[0]
	node := New(Config{Control: controltest.NewStore(), Peers: peercall.NewCaller(m, nil)})
	node.RegisterEndpoints()
	readBack := node.endpoints.readBack
	readBack.Handle = func(ctx context.Context, _ archiveRequest[[]archive.Object]) ([]bool, error) {
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline && time.Until(deadline) < downloadDuration {
			return nil, context.DeadlineExceeded
		}
		return nil, nil
	}
	_, err := readBack.CallNode(t.Context(), node.self, archiveRequest[[]archive.Object]{})
	require.NoError(t, err)
}

func TestSlowUploadIsNotAttributedToAnEarlierLackOfTheIndex(t *testing.T) {
	t.Parallel()
	describeFailure := func(err error, age time.Duration) string {
		return (&uploadState{err: err, failedAt: time.Now().Add(-age)}).describeFailure(time.Hour)
	}
	require.Equal(t, archive.ErrNoIndex.Error(), describeFailure(archive.ErrNoIndex, 0))
	require.Contains(t, describeFailure(archive.ErrNoIndex, 2*time.Hour), "still running")
	require.Equal(t, bucket.ErrUnavailable.Error(), describeFailure(bucket.ErrUnavailable, 2*time.Hour))
}
