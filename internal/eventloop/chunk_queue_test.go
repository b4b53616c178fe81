package eventloop

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQueueKeepsItsBytesInOrder(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	var queue ChunkQueue
	for range 20 {
		var expected []byte
		for range 30 {
			data := make([]byte, 1+random.IntN(1<<random.IntN(19)))
			_, _ = source.Read(data)
			if expected = append(expected, data...); len(data) <= ChunkSize && random.IntN(2) == 0 {
				require.Equal(t, data, queue.AppendContiguous(data))
			} else {
				_, _ = queue.Write(data)
			}
			discarded := random.IntN(len(expected)/4 + 1)
			queue.discardBytes(discarded)
			expected = expected[discarded:]
		}
		require.Equal(t, len(expected), queue.Len())
		require.True(t, bytes.Equal(expected, bytes.Join(queue.chunks, nil)[queue.start:]))
		queue.Reset()
	}
}
