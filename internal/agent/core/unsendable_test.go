package core

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func TestWithheldFootageDoesNotDelayLaterBackfill(t *testing.T) {
	const withheldCount = 100_000
	f := newFixture(t)
	f.captureRun(false, 0)
	f.drainSpool()
	revokedAt := f.owner.ToClusterTime(f.now)
	f.payloadSize = 0
	f.captureRun(true, 0)
	for range withheldCount {
		f.now = f.now.Add(frameInterval)
		f.captureFrame()
	}
	require.NoError(t, f.core.Close())
	f.owner.SetWithheld(media.TimeRange{Start: revokedAt, End: f.owner.ToClusterTime(f.now)})
	f.owner.RotateKey()
	f.config.Key, f.isCapturing = f.owner.Key.Encode(), true
	f.captureRun(true, 0)
	f.advanceTime(2 * time.Second)
	f.isOffline, f.isCapturing = false, false
	f.advanceTime(5 * time.Second)
	require.Equal(t, withheldCount, len(f.listMissing()))
	require.Equal(t, withheldCount, f.core.Status(f.now).Spool.WithheldFrames)
}

func TestSegmentThatWasUnreadableAtAHandshakeIsUploadedLater(t *testing.T) {
	f := newFixture(t)
	f.payloadSize = 10_000
	f.captureRun(true, 0)
	require.NoError(t, f.core.Close())
	isFailing := true
	f.config.FS = errorfs.Wrap(f.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing && operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, ".segment") {
			return syscall.EIO
		}
		return nil
	}))
	var err error
	f.core, err = New(f.now, f.config)
	require.NoError(t, err)
	f.isOffline, f.isCapturing = false, false
	f.advanceTime(3 * time.Second)
	f.owner.AdvanceEpoch()
	f.advanceTime(3 * time.Second)
	require.NotEmpty(t, f.listMissing())
	isFailing = false
	f.advanceTime(40 * time.Second)
	require.Empty(t, f.listMissing())
}
