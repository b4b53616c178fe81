// Package chunkqueue queues bytes in pooled chunks. Unlike a slice, a queue copies nothing when it grows,
// and keeps no memory after a burst. It imports no other package of this module.
package chunkqueue

import "sync"

// ChunkSize is the largest piece that a Queue holds contiguously.
const ChunkSize = 80 << 10

var pool = sync.Pool{New: func() any { return new([ChunkSize]byte) }}

// Queue is a sequence of bytes. The zero value is empty.
type Queue struct {
	chunks [][]byte
	size   int
}

// Len returns the number of queued bytes.
func (q *Queue) Len() int { return q.size }

// Chunks returns the queued bytes, which are valid until Reset.
func (q *Queue) Chunks() [][]byte { return q.chunks }

// Append copies data to the end of the queue.
func (q *Queue) Append(data []byte) {
	for len(data) > 0 {
		count := q.getFreeBytes()
		if count == 0 {
			count = ChunkSize
		}
		data = data[len(q.AppendContiguous(data[:min(count, len(data))])):]
	}
}

// AppendContiguous copies data, of 1 to ChunkSize bytes, into one chunk, and returns the copy.
func (q *Queue) AppendContiguous(data []byte) []byte {
	if len(data) > q.getFreeBytes() {
		q.chunks = append(q.chunks, pool.Get().(*[ChunkSize]byte)[:0])
	}
	last := &q.chunks[len(q.chunks)-1]
	*last, q.size = append(*last, data...), q.size+len(data)
	return (*last)[len(*last)-len(data):]
}

func (q *Queue) getFreeBytes() int {
	if len(q.chunks) == 0 {
		return 0
	}
	return ChunkSize - len(q.chunks[len(q.chunks)-1])
}

// Reset empties the queue and returns its chunks to the pool.
func (q *Queue) Reset() {
	for _, chunk := range q.chunks {
		pool.Put((*[ChunkSize]byte)(chunk[:ChunkSize]))
	}
	clear(q.chunks)
	*q = Queue{chunks: q.chunks[:0]}
}
