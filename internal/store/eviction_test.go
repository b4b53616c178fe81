package store

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store/storetest"
)

// fixedUsageDisk has freeBytes, which is half of its size.
type fixedUsageDisk struct {
	vfs.FS
	freeBytes uint64
}

func (d fixedUsageDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 2 * d.freeBytes, AvailBytes: d.freeBytes}, nil
}

func TestEvictionWithoutAMaximumAgeKeepsNineTenthsOfTheSpaceFree(t *testing.T) {
	stream := storetest.NewStream(1)
	stream.PayloadSize = 50_000
	f := openFixture(t, Config{FS: fixedUsageDisk{vfs.NewMem(), 15 << 20}, ReservedBytes: 1 << 20})
	for start := 0; start < 80; start += 20 {
		f.recordStreams(start, start+20, stream)
		f.CloseSegments()
	}
	confirmAll := func(_ context.Context, stored Inventory) (Inventory, error) { return stored, nil }
	require.NoError(t, f.Evict(t.Context(), time.Hour, confirmAll))
	require.Equal(t, media.SequenceSet{stream.Sequences(0, 80)}, f.Sequences(1))
	require.NoError(t, f.Evict(t.Context(), 0, confirmAll))
	require.Equal(t, media.SequenceSet{stream.Sequences(60, 80)}, f.Sequences(1))
}
