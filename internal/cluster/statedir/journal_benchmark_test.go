package statedir

import (
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
)

// BenchmarkWriteGroup encodes and encrypts the changes of a second after a site's loss, and the state of 100,000 cameras.
func BenchmarkWriteGroup(b *testing.B) {
	codec, err := NewCopyCodec([]byte("secret"))
	require.NoError(b, err)
	for _, entryCount := range []int{2000, 200_000} {
		b.Run(fmt.Sprint(entryCount, " entries"), func(b *testing.B) {
			var record journalRecord
			for index := range entryCount {
				record.State.Snapshot.Entries = append(record.State.Snapshot.Entries,
					control.Entry{Key: fmt.Sprint("ownership/", index), Value: make([]byte, 250), Revision: control.Revision(index + 1)})
			}
			writer := journalWriter{aead: codec.aead}
			b.ReportAllocs()
			for b.Loop() {
				require.NoError(b, writer.writeGroup(io.Discard, record))
			}
		})
	}
}
