package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// formatVersion covers every file in a directory. Version 2 adds time sources to tables, and the files of
// version 1 are valid in it.
const formatVersion = 2

const formatFile = "format.json"

// segmentID is a segment's creation time in nanoseconds, raised if needed to exceed all earlier IDs
// of its directory.
type segmentID uint64

// tableID names one version of a closed segment's table file. A table is only ever replaced by one
// with fewer extents, so the extent count serves as its version.
type tableID struct {
	segment     segmentID
	extentCount int
}

// directory names and accesses the store's files on one disk:
//
//	format.json          format version and cluster ID
//	SEGMENT.segment      commits
//	SEGMENT-COUNT.table  the extents of a closed segment that are still valid
//	catalog              what all nodes have stored
//	unreadable           the extents whose last read failed
//	reserve              space that is released when the disk has none
//	index/               Pebble database, derived from the table files
//	reported/            Pebble database of ReportedFixes
type directory struct {
	fs   vfs.FS
	path string
}

func newDirectory(fileSystem vfs.FS, dataDirectory string) directory {
	return directory{fs: fileSystem, path: fileSystem.PathJoin(dataDirectory, "recordings")}
}

func (d directory) joinPath(name string) string { return d.fs.PathJoin(d.path, name) }

func (d directory) segmentPath(id segmentID) string {
	return d.joinPath(fmt.Sprintf("%016x.segment", id))
}

func (d directory) tablePath(id tableID) string {
	return d.joinPath(fmt.Sprintf("%016x-%d.table", id.segment, id.extentCount))
}

// listing holds the segment and table files of a directory.
type listing struct {
	segments map[segmentID]bool
	tables   map[segmentID][]tableID
}

func (d directory) listFiles() (listing, error) {
	names, err := d.fs.List(d.path)
	result := listing{segments: map[segmentID]bool{}, tables: map[segmentID][]tableID{}}
	for _, name := range names {
		stem, extension, _ := strings.Cut(name, ".")
		idText, countText, hasCount := strings.Cut(stem, "-")
		number, idErr := strconv.ParseUint(idText, 16, 64)
		count, countErr := strconv.Atoi(countText)
		switch id := segmentID(number); {
		case idErr == nil && extension == "segment" && !hasCount:
			result.segments[id] = true
		case idErr == nil && extension == "table" && countErr == nil:
			result.tables[id] = append(result.tables[id], tableID{id, count})
		}
	}
	return result, err
}

// initialize creates the directory if needed, locks it and checks its format file.
func (d directory) initialize(clusterID string) (io.Closer, error) {
	if err := d.createPath(d.path); err != nil {
		return nil, err
	}
	lock, err := d.fs.Lock(d.joinPath("lock"))
	if err != nil {
		return nil, fmt.Errorf("lock %q, which another process may be using: %w", d.path, err)
	}
	if err := d.checkFormat(clusterID); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// createPath is MkdirAll with a sync of the parent of each directory that it creates.
func (d directory) createPath(path string) error {
	parent := d.fs.PathDir(path)
	if parent == path {
		return nil
	}
	if _, err := d.fs.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := d.createPath(parent); err != nil {
		return err
	}
	if err := d.fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return d.syncPath(parent)
}

var errIncompatible = errors.New("data directory is incompatible")

func (d directory) checkFormat(clusterID string) error {
	type format struct {
		Version   int    `json:"version"`
		ClusterID string `json:"cluster_id"`
	}
	path := d.joinPath(formatFile)
	current, _ := json.Marshal(format{formatVersion, clusterID})
	data, err := d.readFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return d.replaceFile(path, current)
	} else if err != nil {
		return err
	}
	var actual format
	switch err := json.NewDecoder(bytes.NewReader(data)).Decode(&actual); {
	case actual.Version <= formatVersion && differsInOneByte(data, current): // Cluster IDs are random, so this is damage.
		return d.replaceFile(path, current)
	case err != nil:
		return fmt.Errorf("read %q: %w", path, err)
	case actual.Version < 1 || actual.Version > formatVersion:
		return fmt.Errorf("%w: format version %d is not one of the supported versions 1 to %d", errIncompatible, actual.Version,
			formatVersion)
	case actual.ClusterID != clusterID:
		return fmt.Errorf("%w: it holds recordings of cluster %q, and this node belongs to %q", errIncompatible, actual.ClusterID,
			clusterID)
	case actual.Version < formatVersion:
		return d.replaceFile(path, current)
	}
	return nil
}

func differsInOneByte(a, b []byte) bool {
	differenceCount := 0
	for index := range min(len(a), len(b)) {
		if a[index] != b[index] {
			differenceCount++
		}
	}
	return len(a) == len(b) && differenceCount == 1
}

// replaceFile writes the file at path atomically and durably. It may modify data.
func (d directory) replaceFile(path string, data []byte) error {
	temporaryPath := path + ".tmp"
	file, err := d.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, d.fs.Remove(temporaryPath))
	}
	if err := d.fs.Rename(temporaryPath, path); err != nil {
		return err
	}
	return d.syncPath(d.path)
}

func (d directory) readFile(path string) ([]byte, error) {
	file, err := d.fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func (d directory) syncPath(path string) error {
	file, err := d.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// probeWrite tests whether the directory accepts a durable write.
func (d directory) probeWrite() error {
	return d.replaceFile(d.joinPath("probe"), make([]byte, blockSize))
}

// openWithSize opens a file for reading and returns its size.
func (d directory) openWithSize(path string) (vfs.File, int64, error) {
	file, err := d.fs.Open(path, vfs.RandomReadsOption)
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

func (d directory) readTableFile(id tableID) (table, error) {
	file, size, err := d.openWithSize(d.tablePath(id))
	if err != nil {
		return table{}, err
	}
	defer file.Close()
	result, err := readTable(file, size, id.segment, 0)
	if err != nil {
		return table{}, fmt.Errorf("read %q: %w", d.tablePath(id), err)
	}
	return result, nil
}

func (t *table) id() tableID { return tableID{t.segment, len(t.extents)} }

// writeTableFile sorts the extents of t by sequence and stores t.
func (d directory) writeTableFile(t table) error {
	sortBySequence(t.extents)
	return d.replaceFile(d.tablePath(t.id()), t.encode())
}
