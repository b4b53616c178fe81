package store

import (
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store/storetest"
)

// testdata/version1 has 40 frames each of cameras 1 and 2, in one indexed and one open segment. Those
// of camera 2 have estimated times.
func TestFormatVersion1OpensWholeAndKeepsEstimatedFootage(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/version1")))
	f := openFixture(t, Config{FS: vfs.Default, Directories: []string{directory}})
	measured, estimated := storetest.NewStream(1), storetest.NewStream(2)
	f.recordStreams(40, 50, measured)
	f.requireFrames(measured, 0, 50)

	now := media.NewTimestamp(time.Now())
	beforeArrival := Expiry{Before: now.Add(-time.Hour)}
	for range 2 {
		require.NoError(t, f.expire(map[media.CameraID]Expiry{1: beforeArrival, 2: beforeArrival}))
		f = f.reopen()
		require.Empty(t, f.Sequences(1))
		frames, err := f.readFrames(2, estimated.Sequences(0, 40))
		require.NoError(t, err)
		require.Len(t, frames, 40)
	}
	require.NoError(t, f.expire(map[media.CameraID]Expiry{2: {Before: now.Add(time.Hour)}}))
	require.Empty(t, f.Sequences(2))
}
