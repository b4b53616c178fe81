package spool

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

const testDiskSize = 10_000_000

// sharedDisk reports the space that the spools of several fixtures leave.
type sharedDisk struct {
	vfs.FS
	fixtures []*fixture
}

func (d sharedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(max(testDiskSize-sumDiskBytes(d.fixtures), 0))}, nil
}

func sumDiskBytes(fixtures []*fixture) (total int64) {
	for _, f := range fixtures {
		if f.Spool != nil {
			total += f.diskBytes
		}
	}
	return total
}

func openOnSharedDisk(t *testing.T, selectBudget func() *Budget) []*fixture {
	fixtures := []*fixture{newFixture(t), newFixture(t), newFixture(t)}
	for _, f := range fixtures {
		f.settings.FS = sharedDisk{f.disk, fixtures}
		f.settings.Budget = selectBudget()
		var err error
		f.Spool, err = Open(f.settings)
		require.NoError(t, err)
	}
	return fixtures
}

func TestSeparateAgentsCannotFillTheirDisk(t *testing.T) {
	fixtures := openOnSharedDisk(t, func() *Budget { return NewBudget(0) })
	for range 600 {
		for _, f := range fixtures {
			f.appendFrames(1)
		}
	}
	require.InEpsilon(t, testDiskSize*0.9, sumDiskBytes(fixtures), 0.03)
	require.True(t, fixtures[0].Status().Full)

	fixtures[1].Bind(1, [media.SeriesCount]uint32{})
	fixtures[1].uploadAll()
	fixtures[0].appendFrames(50)
	require.False(t, fixtures[0].Status().Full, "space that another agent has freed is used")
}

func TestCameraThatCannotUploadLeavesSpaceForTheOthers(t *testing.T) {
	const limit = 6_000_000
	budget := NewBudget(limit)
	fixtures := openOnSharedDisk(t, func() *Budget { return budget })
	for i, expected := range []int64{4_000_000, 1_000_000, 1_000_000} {
		fixtures[i].appendFrames(800)
		require.InEpsilon(t, expected, fixtures[i].Status().DiskBytes, 0.02)
	}
	require.LessOrEqual(t, sumDiskBytes(fixtures), int64(limit))
}
