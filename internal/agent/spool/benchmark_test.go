package spool

import (
	"os"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// BenchmarkOpen times a start with a backlog of that many full segments on a real file system. They
// are sparse files, since Open reads only the last one.
func BenchmarkOpen(b *testing.B) {
	const framesPerSegment = 160
	for _, segmentCount := range []uint32{1, 675, 32_000} {
		b.Run(strconv.Itoa(int(segmentCount)), func(b *testing.B) {
			config := Config{FS: vfs.Default, Directory: b.TempDir(), Camera: "camera 1", Run: 1, Budget: NewBudget(0), Cipher: plainCipher{}}
			first, err := Open(config)
			require.NoError(b, err)
			for i := range segmentCount {
				name := (&segment{log: &first.current.Logs[0], first: i * framesPerSegment, end: (i + 1) * framesPerSegment}).formatClosedName()
				require.NoError(b, os.WriteFile(first.job.disk.joinPath(name), nil, 0o600))
				require.NoError(b, os.Truncate(first.job.disk.joinPath(name), maxSegmentSize))
			}
			config.Run++
			for b.Loop() {
				config.Budget = NewBudget(0)
				reopened, err := Open(config)
				require.NoError(b, err)
				require.EqualValues(b, segmentCount*framesPerSegment, reopened.Status().PendingFrames)
				require.NoError(b, reopened.job.disk.directory.Close())
			}
		})
	}
}
