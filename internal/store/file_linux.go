package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// enableDirectIO makes I/O on file bypass the page cache. On a file system without direct I/O the
// file stays buffered, which costs only CPU time (journal/direct-io.md).
func enableDirectIO(file vfs.File) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
	}
}

// adviseHugePages lets a direct write from buffer pin a few huge pages instead of many small ones.
func adviseHugePages(buffer []byte) { _ = unix.Madvise(buffer, unix.MADV_HUGEPAGE) }

// punchHole frees the whole blocks in [start, end) of file, and zeroes the partial ones.
func punchHole(file vfs.File, start, end int64) error {
	if file.Fd() == vfs.InvalidFd {
		return errors.ErrUnsupported
	}
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, start, end-start)
}
