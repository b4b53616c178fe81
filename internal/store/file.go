package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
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

// isMediaError reports whether a read failed for these bytes only: the file is truncated, or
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

// isIOError reports whether the system failed to open or read a file that exists. Its bytes may be intact. A lack of
// memory or of file descriptors says nothing about the file.
func isIOError(err error) bool {
	errno, isErrno := errors.AsType[syscall.Errno](err)
	return isErrno && errno != syscall.ENOENT && errno != syscall.ENOMEM && errno != syscall.EMFILE && errno != syscall.ENFILE
}

// isFileFault reports whether err means that a file is damaged, missing or unreadable.
func isFileFault(err error) bool {
	return errors.Is(err, ErrCorrupt) || errors.Is(err, fs.ErrNotExist) || isIOError(err)
}

func truncateFile(file vfs.File, size int64) error {
	if file.Fd() == vfs.InvalidFd {
		return errors.ErrUnsupported
	}
	return syscall.Ftruncate(int(file.Fd()), size)
}
