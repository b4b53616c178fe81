package transfer

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func listChunks(object []byte, read *wire.Read) (chunks []wire.Chunk) {
	for _, offset := range read.ListOffsets(int64(len(object))) {
		rest := object[min(offset, int64(len(object))):]
		chunks = append(chunks, wire.Chunk{Offset: offset, Size: int64(len(object)), Data: rest[:min(len(rest), wire.ChunkSize)]})
	}
	return chunks
}

func TestReaderGetsEveryByteThroughLossDuplicationAndReordering(t *testing.T) {
	sizes := []int{0, 1, wire.ChunkSize - 1, wire.ChunkSize, wire.ChunkSize + 1, 5 * wire.ChunkSize, 70_000, 1_200_000}
	for seed := range uint64(5 * len(sizes)) {
		random, object := rand.New(rand.NewPCG(seed, 0)), make([]byte, sizes[seed%uint64(len(sizes))])
		_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(object)
		offset, lossRatio := []int{0, len(object), random.IntN(len(object) + 1)}[seed%3], random.Float64()/2
		reader := NewReader(0, wire.Read{Offset: int64(offset)}, int64(len(object)))
		var inFlight []wire.Chunk
		var data []byte
		for now, isComplete := media.Instant(0), false; !isComplete; now = now.Add(20 * time.Millisecond) {
			require.Less(t, now.Sub(0), time.Hour, "seed %d", seed)
			for read, isDue := reader.NextRead(now, 64); isDue; read, isDue = reader.NextRead(now, 64) {
				inFlight = append(inFlight, listChunks(object, &read)...)
			}
			require.Greater(t, reader.Deadline(), now)
			inFlight = slices.DeleteFunc(inFlight, func(chunk wire.Chunk) bool {
				if random.IntN(4) > 0 {
					return false
				}
				if random.Float64() >= lossRatio {
					reader.HandleChunk(now, &chunk)
				}
				return random.IntN(10) > 0
			})
			var err error
			data, isComplete, err = reader.TakeData(now, data)
			require.NoError(t, err, "seed %d", seed)
		}
		require.True(t, bytes.Equal(object[offset:], data), "seed %d", seed)
	}
}

func TestReaderRefusesAnObjectThatIsTooLargeOrTooShort(t *testing.T) {
	for size, expected := range map[int64]string{101: "exceeds the limit of 100", 9: "offset 10 is beyond"} {
		reader := NewReader(0, wire.Read{Offset: 10}, 100)
		reader.HandleChunk(0, &wire.Chunk{Offset: 10, Size: size})
		_, _, err := reader.TakeData(0, nil)
		require.ErrorContains(t, err, expected)
	}
}

func TestReaderIgnoresAChunkOfAnotherOffsetOrLength(t *testing.T) {
	reader := NewReader(0, wire.Read{}, 1<<30)
	for _, chunk := range []wire.Chunk{
		{Data: make([]byte, 10)}, {Offset: 1, Data: make([]byte, wire.ChunkSize)}, {Offset: 1 << 29, Data: make([]byte, wire.ChunkSize)},
	} {
		chunk.Size = 1 << 30
		reader.HandleChunk(0, &chunk)
	}
	data, isComplete, err := reader.TakeData(0, nil)
	require.NoError(t, err)
	require.False(t, isComplete)
	require.Empty(t, data)
}

func TestReaderAsksRarelyInASilence(t *testing.T) {
	reader, readCount := NewReader(0, wire.Read{}, 100), 0
	for now := media.Instant(0); now.Sub(0) < time.Minute; now = reader.Deadline() {
		if _, isDue := reader.NextRead(now, 64); isDue {
			readCount++
		}
	}
	require.InDelta(t, int(time.Minute/maxBackoffTimeout), readCount, 5)
}
