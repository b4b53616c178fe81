package pebblemonitor

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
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

// checkManifest fails if a record of the database's manifest is damaged. Pebble takes a damaged last record
// for a torn write, and silently drops the tables that it added.
func checkManifest(fileSystem vfs.FS, directory string) error {
	description, err := pebble.Peek(directory, fileSystem)
	if err != nil || !description.Exists {
		return nil // pebble.Open creates the database, or reports the same error.
	}
	file, err := fileSystem.Open(description.ManifestFilename)
	if err != nil {
		return err
	}
	defer file.Close()
	for records := record.NewReader(file, 0); err == nil; {
		var content io.Reader
		if content, err = records.Next(); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			_, err = io.Copy(io.Discard, content)
		}
	}
	return fmt.Errorf("check %q: %w", description.ManifestFilename, err)
}
