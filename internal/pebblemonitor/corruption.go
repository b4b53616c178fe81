package pebblemonitor

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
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

// checkManifest fails if the database's manifest is damaged, truncated or named by no marker. Pebble takes those for a
// torn write or a new database, silently drops the tables that they lack, and still replays the later write-ahead log.
func checkManifest(fileSystem vfs.FS, directory string) error {
	description, err := pebble.Peek(directory, fileSystem)
	if err != nil {
		return nil // pebble.Open creates the directory, or reports the same error.
	} else if !description.Exists {
		return checkEmpty(fileSystem, directory)
	}
	file, err := fileSystem.Open(description.ManifestFilename)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if size := readManifestSize(fileSystem, description.ManifestFilename); err == nil && info.Size() < size {
		err = fmt.Errorf("it has %d bytes, expected at least %d", info.Size(), size)
	}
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

// checkEmpty fails if directory has a table or a write-ahead log, which Pebble creates after the first marker.
func checkEmpty(fileSystem vfs.FS, directory string) error {
	names, err := fileSystem.List(directory)
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".log") }) {
		return fmt.Errorf("check %q: no marker names the manifest of its files", directory)
	}
	return err
}
