package archive

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive/bucket/buckettest"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/store/storetest"
)

func TestReadBackOfAFullManifestEndsOverASlowLink(t *testing.T) {
	const objectReadTime, callTimeout = 2 * time.Second, time.Minute
	readBack := func(_ context.Context, objects []Object) ([]bool, error) {
		if time.Duration(len(objects))*objectReadTime > callTimeout {
			return nil, context.DeadlineExceeded
		}
		return make([]bool, len(objects)), nil
	}
	_, rejected, err := new(Archive).publishObjects(t.Context(), make([]Object, objectsPerManifest), readBack)
	require.ErrorIs(t, err, errReadBackFailed)
	require.Len(t, rejected, objectsPerManifest)
}

func TestFailedReadBackKeepsTheResultsOfEarlierBatches(t *testing.T) {
	const objectCount = 2 * maxConcurrentRequests
	logger := slog.New(slog.DiscardHandler)
	local, err := store.Open(store.Config{FS: vfs.NewMem(), Directories: []string{"/a"}, Logger: logger})
	require.NoError(t, err)
	defer local.Close()
	for camera := range media.CameraID(objectCount) {
		require.NoError(t, local.Append(storetest.NewStream(camera+1).Frame(0), 1))
	}
	local.Commit()
	a := New(Config{Bucket: &buckettest.Memory{}, Secret: testSecret, Control: controltest.NewStore(), Store: local, FS: vfs.NewMem(), Logger: logger})
	defer a.Close()
	require.NoError(t, a.Start(t.Context(), 1e6))
	_, err = a.syncLog(t.Context(), false)
	require.NoError(t, err)
	var callCount int
	uploader := Uploader{Archive: a, ObjectDuration: time.Minute, ReadBack: func(ctx context.Context, objects []Object) ([]bool, error) {
		if callCount++; callCount%2 == 0 {
			return nil, context.DeadlineExceeded
		}
		return a.VerifyObjects(ctx, objects)
	}}
	require.NoError(t, uploader.SetPending(local.Inventory(0)))
	_, err = uploader.UploadNewest(t.Context())
	require.ErrorIs(t, err, context.DeadlineExceeded)
	_, err = uploader.UploadNewest(t.Context())
	require.NoError(t, err)
	_, err = a.syncLog(t.Context(), false)
	require.NoError(t, err)
	require.EqualValues(t, objectCount, a.GetStatus().ObjectCount)
}
