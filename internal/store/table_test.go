package store

import (
	"bytes"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store/storetest"
)

func FuzzSegment(f *testing.F) {
	stream := storetest.NewStream(1)
	stream.PayloadSize = 4
	root := directory{fs: vfs.NewMem(), path: "/"}
	writer, err := createSegment(root, 1, &stagingBuffer{})
	require.NoError(f, err)
	_, err = writer.writeCommit([]*media.Frame{new(stream.Frame(9)), new(stream.Frame(10))}, nil)
	require.NoError(f, err)
	file, err := root.fs.Open(root.segmentPath(1))
	require.NoError(f, err)
	content, err := io.ReadAll(file)
	require.NoError(f, err)
	f.Add(bytes.TrimRight(content, "\x00"))
	f.Fuzz(func(t *testing.T, content []byte) {
		scan, err := scanCommits(bytes.NewReader(content), int64(len(content)), 1)
		require.NoError(t, err)
		extents, err := findUnlistedExtents(bytes.NewReader(content), scan.unlisted)
		require.NoError(t, err)
		extents = append(extents, scan.extents...)
		require.NoError(t, readExtents(bytes.NewReader(content), extents, bulkReads, func(_ extent, frames []media.Frame, _ error) error {
			for _, frame := range frames {
				require.Equal(t, stream.Frame(int(frame.Sequence.Counter())), frame)
			}
			return nil
		}))
	})
}

func TestEveryFlippedBitOfATableIsDetected(t *testing.T) {
	original := table{segment: 5, endOffset: blockSize}
	for _, frame := range storetest.NewStream(1).Frames(8, 12) {
		original.extents = appendToExtents(original.extents, &frame)
	}
	data := original.encode()
	parsed, err := readTable(bytes.NewReader(data), int64(len(data)), 5, 0)
	require.NoError(t, err)
	require.Equal(t, original, parsed)
	_, err = readTable(bytes.NewReader(data), int64(len(data)), 6, 0)
	require.ErrorIs(t, err, ErrCorrupt, "a table of another segment")
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		_, err := readTable(bytes.NewReader(data), int64(len(data)), 5, 0)
		require.ErrorIs(t, err, ErrCorrupt, "bit %d", bit)
		data[bit/8] ^= 1 << (bit % 8)
	}
}
