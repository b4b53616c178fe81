package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"
	"unsafe"
)

// blockSize is the alignment of direct I/O. Commits are padded to it, so a torn write never touches
// a block of an earlier commit.
const blockSize = 4096

func alignDown(offset int64) int64 { return offset &^ (blockSize - 1) }
func alignUp(offset int64) int64   { return alignDown(offset + blockSize - 1) }

// allocateAligned returns size bytes whose address is a multiple of alignment, a power of two.
func allocateAligned(size, alignment int) []byte {
	buffer := make([]byte, size+alignment)
	skip := int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) & uintptr(alignment-1))
	return buffer[skip : skip+size : skip+size]
}

// isMediaError reports whether a read failed because the bytes are gone: the file is truncated, or
// a sector is unreadable. The page cache reports that as EIO. A direct read gets the block layer's own
// code: ENODATA for a medium error, and EILSEQ for a failed integrity check.
func isMediaError(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENODATA) || errors.Is(err, syscall.EILSEQ)
}

// readExactly reads size bytes at offset. A media error wraps ErrCorrupt.
func readExactly(file io.ReaderAt, offset int64, size int) ([]byte, error) {
	data := make([]byte, size)
	count, err := file.ReadAt(data, offset)
	if count == size {
		return data, nil
	}
	if isMediaError(err) {
		err = fmt.Errorf("%w: %w", err, ErrCorrupt)
	}
	return nil, fmt.Errorf("read %d bytes at offset %d: %w", size, offset, err)
}

// isDataLoss reports whether err means that a file is damaged or missing. Other errors, such as a
// lack of file descriptors, say nothing about the data and must not cause it to be discarded.
func isDataLoss(err error) bool { return errors.Is(err, ErrCorrupt) || errors.Is(err, fs.ErrNotExist) }
