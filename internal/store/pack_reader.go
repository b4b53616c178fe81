package store

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// packReadBytes is the size of a read for each camera that shares it.
	packReadBytes = 384 << 10
	// A spinning disk transfers packReadGap in the time of one seek.
	packReadGap = 1 << 20
)

// packReader reads the extents of packs, one read ahead of its visitor. Its buffers are outside the Go heap, where the
// collector would let twice their size in garbage accumulate.
type packReader struct {
	disk   *disk
	limits readLimits
	memory []byte
	reads  [2]struct {
		extentRead
		filling sync.WaitGroup
	}
}

// openPackReader returns a reader that the caller must close.
func (d *disk) openPackReader(cameraCount int) (_ *packReader, err error) {
	size := cameraCount * packReadBytes
	// Alignment adds up to a block at each end of a read.
	r := &packReader{disk: d, limits: readLimits{int64(size - 2*blockSize), packReadGap}}
	if r.memory, err = unix.Mmap(-1, 0, len(r.reads)*size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON); err != nil {
		return nil, fmt.Errorf("allocate read buffers of %d bytes: %w", size, err)
	}
	for i := range r.reads {
		r.reads[i].buffer = r.memory[i*size:][:size]
	}
	d.packReaderCount.Add(1)
	return r, nil
}

func (r *packReader) close() {
	r.disk.packReaderCount.Add(-1)
	_ = unix.Munmap(r.memory) // It fails only for an invalid range.
}

// readSegment is readExtents on a segment. No read outlasts it.
func (r *packReader) readSegment(ctx context.Context, id segmentID, extents []extent, visit extentVisitor) error {
	file, err := r.disk.openScheduled(ctx, r.disk.directory.segmentPath(id), PriorityBackground)
	if err != nil {
		return err
	}
	defer file.Close()
	enableDirectIO(file)
	startRead := func(i int) {
		read := &r.reads[i]
		if read.extents = nil; len(extents) > 0 {
			read.extents, extents = splitAdjacent(extents, r.limits)
			read.filling.Go(func() { read.fillBuffer(file) })
		}
	}
	for i := range r.reads {
		startRead(i)
		defer r.reads[i].filling.Wait()
	}
	for i := 0; r.reads[i].extents != nil; i = (i + 1) % len(r.reads) {
		r.reads[i].filling.Wait()
		if err := r.reads[i].visitExtents(file, visit); err != nil {
			return err
		}
		startRead(i)
	}
	return nil
}
