package diskcall

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// DefaultFS is vfs.Default with locks that are independent. The Lock method of vfs.Default holds a mutex of the whole
// process while it creates the file, so one stalled disk keeps every database from opening or closing.
var DefaultFS vfs.FS = independentLockFS{vfs.Default}

type independentLockFS struct{ vfs.FS }

// Lock takes a lock of the open file description, which also excludes this process and the locks of vfs.Default.
func (independentLockFS) Lock(name string) (io.Closer, error) {
	file, err := os.Create(name)
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		return nil, errors.Join(&fs.PathError{Op: "lock", Path: name, Err: err}, file.Close())
	}
	return file, nil
}
