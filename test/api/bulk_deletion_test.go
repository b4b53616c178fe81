package api_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
)

func TestBulkDeletionFinishesWhileOtherCamerasAreAdded(t *testing.T) {
	t.Parallel()
	const recordedCamera client.CameraID = 1
	f, ctx := startArchivedCluster(t), t.Context()
	var cameras []client.NewCamera
	for index := range 500 {
		cameras = append(cameras, client.NewCamera{Name: fmt.Sprint("Unused ", index)})
	}
	keys, err := f.admin.AddCameras(ctx, cameras...)
	require.NoError(t, err)
	var ids []client.CameraID
	for _, key := range keys {
		ids = append(ids, key.ID)
	}
	// A deletion that is refused at its last camera measures the footage lookups.
	start := time.Now()
	require.ErrorContains(t, f.admin.DeleteCameras(ctx, append(ids, recordedCamera)...), "revoke its key first")
	lookupDuration, deleted := time.Since(start), make(chan error, 1)
	go func() { deleted <- f.admin.DeleteCameras(ctx, ids...) }()
	for index := 0; len(deleted) == 0; index++ {
		f.addPatrolCamera(t, fmt.Sprint("Added ", index))
		time.Sleep(lookupDuration / 4)
	}
	require.NoError(t, <-deleted)
}
