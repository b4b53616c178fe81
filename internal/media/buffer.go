package media

import (
	"bytes"
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"
)

// Buffers of these sizes are reused, in eight size classes per doubling.
const (
	minReusedSize  = 512
	maxReusedSize  = 256 << 10
	sizeClassCount = 9*8 + 1
)

// freeBuffers holds, for each size class, pointers to the first byte of arrays of at least that size.
var freeBuffers [sizeClassCount]sync.Pool

func isReusedSize(size int) bool { return size > minReusedSize && size <= maxReusedSize }

func getClassSize(class int) int { return (8 + class%8) * (minReusedSize / 8) << (class / 8) }

// findSizeClass returns the largest class whose size is at most size, which is at least minReusedSize.
func findSizeClass(size int) int {
	doublingCount := bits.Len(uint(size/minReusedSize)) - 1
	return 8*doublingCount + size>>doublingCount/(minReusedSize/8) - 8
}

// AllocateBytes returns size bytes of arbitrary content, which the caller must overwrite completely.
func AllocateBytes(size int) []byte {
	if !isReusedSize(size) {
		return make([]byte, size)
	}
	class := findSizeClass(size-1) + 1
	if first, ok := freeBuffers[class].Get().(*byte); ok {
		return unsafe.Slice(first, getClassSize(class))[:size]
	}
	return make([]byte, size, getClassSize(class))
}

// Buffer counts the references to the memory of one or more payloads, which AllocateBytes reuses after the last
// release (journal/frame-cost.md). A nil Buffer stands for memory that is never reused.
//
// A function may read the payload of a frame that it is passed until it returns. To keep it, the function calls
// RetainPayload. Releasing is optional: the garbage collector frees a buffer that still has references.
type Buffer struct {
	referenceCount atomic.Int64
	data           []byte
}

// NewBuffer takes the ownership of data, up to its capacity. The caller holds one reference.
func NewBuffer(data []byte) *Buffer {
	if !isReusedSize(cap(data)) && !poisonsReleasedBytes {
		return nil
	}
	b := &Buffer{data: data}
	b.referenceCount.Store(1)
	return b
}

// Release drops the reference that NewBuffer returned.
func (b *Buffer) Release() { b.addReferences(-1) }

// addReferences panics instead of passing on another frame's bytes. Only the memory is reused and never the
// Buffer, so it detects every use after the last release.
func (b *Buffer) addReferences(delta int64) {
	if b == nil {
		return
	}
	switch count := b.referenceCount.Add(delta); {
	case count-delta <= 0:
		panic("payload buffer is used after its last release")
	case count == 0:
		b.freeData()
	}
}

func (b *Buffer) freeData() {
	if poisonsReleasedBytes {
		copy(b.data, bytes.Repeat([]byte{0xdb}, len(b.data)))
	}
	if isReusedSize(cap(b.data)) {
		freeBuffers[findSizeClass(cap(b.data))].Put(unsafe.SliceData(b.data))
	}
}

// SetBuffer records that buffer holds the payload. It adds no reference.
func (f *Frame) SetBuffer(buffer *Buffer) { f.buffer = buffer }

// GetBuffer returns the argument of SetBuffer, for a prefetch ahead of ReleasePayload.
func (f *Frame) GetBuffer() *Buffer { return f.buffer }

// RetainPayload keeps the payload valid until one further call of ReleasePayload, on f or on a copy of it.
func (f *Frame) RetainPayload() { f.buffer.addReferences(1) }

// ReleasePayload drops one reference and removes the payload from f, so a second call has no effect.
func (f *Frame) ReleasePayload() {
	f.buffer.addReferences(-1)
	f.Payload, f.buffer = nil, nil
}
