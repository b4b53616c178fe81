package audit

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/fieldcam/internal/pebblemonitor"
)

const (
	// formatVersion 2 adds viewings, markers and camera names. A log of version 1 is only ever merged into another.
	formatVersion = 2
	memTableSize  = 1 << 20
	cacheSize     = 4 << 20
	// blockSize exceeds Pebble's default, because parallel scans contend for the cache's lock once for each block.
	blockSize = 16 << 10
	// maxMemTables exceeds the largest batch. A write that waited for a failing flush would never return.
	maxMemTables = 64
)

var errUnsupportedVersion = errors.New("unsupported format version")

func newDatabase(fileSystem vfs.FS, logger *slog.Logger) *database {
	return &database{
		fs:         fileSystem,
		logger:     logger.With("database", "audit log"),
		openAlerts: openAlertCache{changed: make(chan struct{})},
	}
}

// listExisting returns those of directories that exist.
func (c Config) listExisting(directories []string) []string {
	return slices.DeleteFunc(slices.Clone(directories), func(directory string) bool {
		_, err := c.FS.Stat(directory)
		return err != nil
	})
}

// openAny opens the closed database in the first usable directory, and prefers one that has a log.
func (d *database) openAny(config Config) error {
	failure := errors.New("open audit log: there is no data directory")
	for _, directory := range append(config.listExisting(config.Directories), config.Directories...) {
		err := d.openOrReplace(directory)
		if err == nil {
			return nil
		}
		if failure = fmt.Errorf("open audit log %q: %w", directory, err); errors.Is(err, errUnsupportedVersion) {
			break
		}
	}
	return failure
}

func (d *database) openOrReplace(directory string) error {
	err := d.open(directory)
	if isCorruption(err) {
		err = d.open(directory)
	}
	return err
}

func isCorruption(err error) bool {
	return pebblemonitor.IsCorruption(err) && !errors.Is(err, errUnsupportedVersion)
}

// open opens the closed database. If it failed through corruption, open renames its directory and
// starts an empty one, which the other holders fill on an index node.
func (d *database) open(directory string) error {
	d.closeMutex.Lock()
	defer d.closeMutex.Unlock()
	if d.directory == directory && isCorruption(d.monitor.Err()) {
		keptDirectory := fmt.Sprint(d.directory, corruptInfix, time.Now().UnixMilli())
		if err := d.fs.Rename(d.directory, keptDirectory); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		d.logger.Error("replacing the corrupt audit log with the other nodes' copies", "kept_directory", keptDirectory)
	}
	d.directory = directory
	d.monitor = pebblemonitor.New(d.logger)
	options := &pebble.Options{MemTableSize: memTableSize, MemTableStopWritesThreshold: maxMemTables, CacheSize: cacheSize, ReadOnly: d.isReadOnly}
	options.Levels[0].BlockSize = blockSize // The other levels inherit it.
	db, err := d.monitor.OpenDatabase(d.fs, directory, options)
	if err != nil {
		return err
	}
	err = checkVersion(db)
	if err == nil && !d.isReadOnly {
		d.counts, err = readCounts(db)
	}
	if err := cmp.Or(err, d.monitor.Err()); err != nil {
		d.monitor.ReportFailure(err)
		_ = db.Close() // The first failure decides the recovery.
		return d.monitor.Err()
	}
	d.pebble = db
	d.openCount.Add(1)
	d.writeCount.Add(1) // The replayed log may be unsynced.
	d.openAlerts.invalidate()
	return nil
}

// checkVersion also stores the version in a new database.
func checkVersion(db *pebble.DB) error {
	switch version, err := pebblemonitor.ReadInteger(db, []byte{keyVersion}); {
	case err != nil || version == formatVersion || version == 1:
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
	d.openAlerts.invalidate()
	return db.Close()
}
