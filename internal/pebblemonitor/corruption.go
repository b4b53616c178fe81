package pebblemonitor

import (
	"errors"
	"io/fs"
	"syscall"
)

// IsCorruption reports whether err is about the content of the files, so that opening them again cannot
// help. Pebble does not mark all such errors, but the others come from a system call.
func IsCorruption(err error) bool {
	if pathError, ok := errors.AsType[*fs.PathError](err); ok && pathError.Op == "read" {
		return errors.Is(err, syscall.EIO)
	}
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno == syscall.ENOENT
	}
	return err != nil
}
