package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/archive/bucket/buckettest"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/store/storetest"
)

// partCounter is a bucket that reads objects in parts, and measures the bytes of those that it has not sent, with
// the other buffers of their uploads.
type partCounter struct {
	buckettest.Memory
	partErr error

	mutex                    sync.Mutex
	bufferedBytes, peakBytes int64
}

func (b *partCounter) addBytes(size int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.bufferedBytes += size
	b.peakBytes = max(b.peakBytes, b.bufferedBytes)
}

func (b *partCounter) Write(data []byte) (int, error) {
	b.addBytes(int64(len(data)))
	time.Sleep(time.Millisecond) // The uploads advance at equal rates.
	return len(data), nil
}

func (b *partCounter) Put(ctx context.Context, key string, content io.Reader) error {
	if !strings.Contains(key, "/objects/") {
		return b.Memory.Put(ctx, key, content)
	}
	var object bytes.Buffer
	b.addBytes(packBufferBytes)
	defer b.addBytes(-packBufferBytes)
	for {
		size, err := io.CopyN(io.MultiWriter(&object, b), content, bucket.PartSize)
		switch b.addBytes(-size); {
		case errors.Is(err, io.EOF):
			return b.Memory.Put(ctx, key, &object)
		case err != nil:
			return err
		case b.partErr != nil:
			return b.partErr
		}
	}
}

func TestUploadsWithLessMemoryThanAPartEachStayWithinItAndFinish(t *testing.T) {
	const cameraCount, memoryBytes = 6, 3 * bucket.PartSize
	logger, counter := slog.New(slog.DiscardHandler), &partCounter{partErr: bucket.ErrUnavailable}
	local, err := store.Open(store.Config{FS: vfs.NewMem(), Directories: []string{"/a", "/b"}, Logger: logger})
	require.NoError(t, err)
	defer local.Close()
	for index := range 30 {
		for camera := range media.CameraID(cameraCount) {
			stream := storetest.NewStream(camera + 1)
			stream.PayloadSize = 200_000 + 2000*int(camera)
			require.NoError(t, local.Append(stream.Frame(index), 1))
		}
		local.Commit()
	}
	a := New(Config{Bucket: counter, Secret: testSecret, Control: controltest.NewStore(), Store: local, FS: vfs.NewMem(), Logger: logger})
	defer a.Close()
	require.NoError(t, a.Start(t.Context(), 1e6))
	_, err = a.syncLog(t.Context(), false)
	require.NoError(t, err)
	uploader := Uploader{Archive: a, ReadBack: a.VerifyObjects, ObjectDuration: time.Minute, MemoryBytes: memoryBytes}
	require.NoError(t, uploader.SetPending(local.Inventory(0)))
	_, err = uploader.UploadNewest(t.Context())
	require.ErrorIs(t, err, bucket.ErrUnavailable)
	counter.partErr = nil
	_, err = uploader.UploadNewest(t.Context())
	require.NoError(t, err)
	require.LessOrEqual(t, counter.peakBytes, int64(memoryBytes))
	for camera := range media.CameraID(cameraCount) {
		stream, index := storetest.NewStream(camera+1), 0
		stream.PayloadSize = 200_000 + 2000*int(camera)
		require.NoError(t, a.ReadFrames(t.Context(), stream.Camera, stream.Sequences(0, 30), func(frame media.Frame) error {
			require.Equal(t, stream.Frame(index).Payload, frame.Payload)
			index++
			return nil
		}))
		require.Equal(t, 30, index)
	}
}
