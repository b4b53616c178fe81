package archive

import (
	"io"
	"sync"

	"example.com/fieldcam/internal/archive/bucket"
)

// partBudget limits the bytes that calls of Bucket.Put have read and not sent. A part is half full on average, so it
// admits more uploads than it has whole parts.
//
// The uploads of a group share one reader, so none may be able to send before all have a nearly full part. To avoid a
// deadlock, only the groups other than the largest count toward sharedBytes. The largest can therefore always continue,
// and the total is at most sharedBytes and the whole parts of one group.
type partBudget struct {
	sharedBytes int64

	changed      *sync.Cond
	bytesByGroup []int64
}

// newPartBudget also returns the number of uploads in a group, which leaves room for half a part of each in the groups
// other than the largest. With less room, mostly one group would run. totalBytes must hold groupCount parts.
func newPartBudget(totalBytes int64, groupCount int) (_ *partBudget, groupSize int) {
	groupSize = int(2*totalBytes/bucket.PartSize) / (groupCount + 1)
	return &partBudget{totalBytes - int64(groupSize)*bucket.PartSize, sync.NewCond(&sync.Mutex{}), make([]int64, groupCount)}, groupSize
}

// groupBudget is one group's use of a partBudget.
type groupBudget struct {
	*partBudget
	groupIndex int
}

func (b groupBudget) canAcquireChunk() bool {
	total, largest := int64(bucket.ChunkSize), b.bytesByGroup[b.groupIndex]+bucket.ChunkSize
	for _, size := range b.bytesByGroup {
		total, largest = total+size, max(largest, size)
	}
	return total-largest <= b.sharedBytes
}

// acquireChunk needs no context: a cancellation ends the largest group, and so each in turn.
func (b groupBudget) acquireChunk() {
	b.changed.L.Lock()
	defer b.changed.L.Unlock()
	for !b.canAcquireChunk() {
		b.changed.Wait()
	}
	b.bytesByGroup[b.groupIndex] += bucket.ChunkSize
}

func (b groupBudget) releaseBytes(size int64) {
	b.changed.L.Lock()
	defer b.changed.L.Unlock()
	b.bytesByGroup[b.groupIndex] -= size
	b.changed.Broadcast()
}

// budgetedReader is the content of one call of Bucket.Put, after which releasePart must be called.
type budgetedReader struct {
	content io.Reader
	budget  groupBudget
	// size counts the bytes read. Those from releasedSize to acquiredSize are charged to budget.
	size, releasedSize, acquiredSize int64
}

func (r *budgetedReader) Read(buffer []byte) (int, error) {
	if r.size-r.releasedSize == bucket.PartSize {
		r.releasePart()
	}
	if r.size == r.acquiredSize {
		r.budget.acquireChunk()
		r.acquiredSize += bucket.ChunkSize
	}
	count, err := r.content.Read(buffer[:min(int64(len(buffer)), r.acquiredSize-r.size)])
	r.size += int64(count)
	return count, err
}

func (r *budgetedReader) releasePart() {
	r.budget.releaseBytes(r.acquiredSize - r.releasedSize)
	r.releasedSize = r.acquiredSize
}
