package eventloop

import "sync"

// ChunkSize is the largest piece that a ChunkQueue holds contiguously.
const ChunkSize = 80 << 10

var chunkPool = sync.Pool{New: func() any { return new([ChunkSize]byte) }}

// ChunkQueue is a sequence of bytes in pooled chunks. Unlike a slice, it copies nothing when it grows, and keeps no
// memory after a burst. The zero value is empty.
type ChunkQueue struct {
	chunks [][]byte
	size   int
}

// Len returns the number of queued bytes.
func (q *ChunkQueue) Len() int { return q.size }

// Chunks returns the queued bytes, which are valid until Reset.
func (q *ChunkQueue) Chunks() [][]byte { return q.chunks }

// Append copies data to the end of the queue.
func (q *ChunkQueue) Append(data []byte) {
	for len(data) > 0 {
		count := q.getFreeBytes()
		if count == 0 {
			count = ChunkSize
		}
		data = data[len(q.AppendContiguous(data[:min(count, len(data))])):]
	}
}

// AppendContiguous copies data, of 1 to ChunkSize bytes, into one chunk, and returns the copy.
func (q *ChunkQueue) AppendContiguous(data []byte) []byte {
	if len(data) > q.getFreeBytes() {
		q.chunks = append(q.chunks, chunkPool.Get().(*[ChunkSize]byte)[:0])
	}
	last := &q.chunks[len(q.chunks)-1]
	*last, q.size = append(*last, data...), q.size+len(data)
	return (*last)[len(*last)-len(data):]
}

func (q *ChunkQueue) getFreeBytes() int {
	if len(q.chunks) == 0 {
		return 0
	}
	return ChunkSize - len(q.chunks[len(q.chunks)-1])
}

// Reset empties the queue and returns its chunks to the pool.
func (q *ChunkQueue) Reset() {
	for _, chunk := range q.chunks {
		chunkPool.Put((*[ChunkSize]byte)(chunk[:ChunkSize]))
	}
	clear(q.chunks)
	*q = ChunkQueue{chunks: q.chunks[:0]}
}
