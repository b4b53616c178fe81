package eventloop

import (
	"slices"
	"sync"
)

// ChunkSize is the largest piece that a ChunkQueue holds contiguously.
const ChunkSize = 80 << 10

var chunkPool = sync.Pool{New: func() any { return new([ChunkSize]byte) }}

// ChunkQueue is a sequence of bytes in pooled chunks. Unlike a slice, it copies nothing when it grows, and keeps no
// memory after a burst. The zero value is empty.
type ChunkQueue struct {
	chunks [][]byte
	// start is the number of discarded bytes in the first chunk.
	start, size int
}

// Len returns the number of queued bytes.
func (q *ChunkQueue) Len() int { return q.size }

// Write copies data to the end of the queue. It does not fail.
func (q *ChunkQueue) Write(data []byte) (count int, err error) {
	for count < len(data) {
		count += copy(q.Extend(1, len(data)-count), data[count:])
	}
	return count, nil
}

// AppendContiguous copies data, of 1 to ChunkSize bytes, into one chunk, and returns the copy.
func (q *ChunkQueue) AppendContiguous(data []byte) []byte {
	return append(q.Extend(len(data), len(data))[:0], data...)
}

// Extend adds minSize to maxSize contiguous bytes, which the caller must fill. minSize is from 1 to ChunkSize.
func (q *ChunkQueue) Extend(minSize, maxSize int) []byte {
	if minSize > q.getFreeBytes() {
		q.chunks = append(q.chunks, chunkPool.Get().(*[ChunkSize]byte)[:0])
	}
	last, size := &q.chunks[len(q.chunks)-1], min(maxSize, q.getFreeBytes())
	*last, q.size = (*last)[:len(*last)+size], q.size+size
	return (*last)[len(*last)-size:]
}

func (q *ChunkQueue) getFreeBytes() int {
	if len(q.chunks) == 0 {
		return 0
	}
	return ChunkSize - len(q.chunks[len(q.chunks)-1])
}

// Reset empties the queue and returns its chunks to the pool.
func (q *ChunkQueue) Reset() { q.discardBytes(q.size) }

func (q *ChunkQueue) discardBytes(count int) {
	q.start, q.size = q.start+count, q.size-count
	index := 0
	for ; index < len(q.chunks) && len(q.chunks[index]) <= q.start; index++ {
		q.start -= len(q.chunks[index])
		chunkPool.Put((*[ChunkSize]byte)(q.chunks[index][:ChunkSize]))
	}
	q.chunks = slices.Delete(q.chunks, 0, index)
}
