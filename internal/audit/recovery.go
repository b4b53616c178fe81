package audit

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/fieldcam/internal/pebblemonitor"
)

const (
	formatVersion = 1
	memTableSize  = 1 << 20
	cacheSize     = 4 << 20
	// maxMemTables exceeds the largest batch. A write that waited for a failing flush would never return.
	maxMemTables = 64
)

var errUnsupportedVersion = errors.New("unsupported format version")

func openDatabase(directory string, fileSystem vfs.FS, logger *slog.Logger) (*database, error) {
	d := &database{fs: cmp.Or(fileSystem, vfs.Default), directory: directory, logger: logger.With("database", "audit log")}
	err := d.open()
	if isCorruption(err) {
		err = d.open()
	}
	return d, err
}

// isCorruption reports whether err is about the content of the files, so that opening them again cannot
// help. Pebble does not mark all such errors, but the others come from a system call.
func isCorruption(err error) bool {
	if pathError, ok := errors.AsType[*fs.PathError](err); ok && pathError.Op == "read" {
		return errors.Is(err, syscall.EIO)
	}
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno == syscall.ENOENT
	}
	return err != nil && !errors.Is(err, errUnsupportedVersion)
}

// open opens the closed database. If it failed through corruption, open renames its directory and
// starts an empty one, which the peers fill.
func (d *database) open() error {
	d.closeMutex.Lock()
	defer d.closeMutex.Unlock()
	if d.monitor != nil && isCorruption(d.monitor.Err()) {
		keptDirectory := fmt.Sprintf("%s.corrupt-%d", d.directory, time.Now().UnixMilli())
		if err := d.fs.Rename(d.directory, keptDirectory); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		d.logger.Error("replacing the corrupt audit log with the other nodes' copies", "kept_directory", keptDirectory)
	}
	d.monitor = pebblemonitor.New(d.logger)
	db, err := d.monitor.OpenDatabase(d.fs, d.directory, &pebble.Options{MemTableSize: memTableSize, MemTableStopWritesThreshold: maxMemTables, CacheSize: cacheSize})
	if err != nil {
		return err
	}
	if err := cmp.Or(checkVersion(db), d.monitor.Err()); err != nil {
		d.monitor.ReportFailure(err)
		_ = db.Close() // The first failure decides the recovery.
		return d.monitor.Err()
	}
	d.pebble = db
	d.openCount.Add(1)
	return nil
}

// checkVersion also stores the version in a new database.
func checkVersion(db *pebble.DB) error {
	switch version, err := readInteger(db, []byte{keyVersion}); {
	case err != nil || version == formatVersion:
		return err
	case version == 0:
		return db.Set([]byte{keyVersion}, encodeIntegers(nil, formatVersion), pebble.Sync)
	default:
		return fmt.Errorf("%w %d; the supported version is %d", errUnsupportedVersion, version, formatVersion)
	}
}

func (d *database) close() error {
	d.closeMutex.Lock()
	defer d.closeMutex.Unlock()
	if d.pebble == nil {
		return nil
	}
	db := d.pebble
	d.pebble = nil
	return db.Close()
}
