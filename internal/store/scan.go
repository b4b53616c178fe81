package store

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/fieldcam/internal/media"
)

// ScanFrames calls visit for every frame with a valid checksum in the given data directories. It
// writes nothing, takes no lock and does not use the index, so the node may be running. A payload is
// valid only during its call.
func ScanFrames(fileSystem vfs.FS, dataDirectories []string, visit func(media.Frame)) error {
	for _, dataDirectory := range dataDirectories {
		directory := newDirectory(fileSystem, dataDirectory)
		files, err := directory.listFiles()
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("scan %q: %w", directory.path, err)
		}
		for _, id := range slices.Sorted(maps.Keys(files.segments)) {
			// Retention may have deleted the segment since the listing.
			if err := directory.scanSegment(id, files.tables[id], visit); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("scan %q: %w", directory.segmentPath(id), err)
			}
		}
	}
	return nil
}

func (d directory) scanSegment(id segmentID, tables []tableID, visit func(media.Frame)) error {
	file, size, err := d.openWithSize(d.segmentPath(id))
	if err != nil {
		return err
	}
	defer file.Close()
	contents, found, err := d.readNewestTable(tables)
	if err == nil && !found {
		scan, scanErr := scanCommits(file, size, id)
		unlisted, searchErr := findUnlistedExtents(file, scan.unlisted)
		contents.extents, err = slices.Concat(scan.extents, unlisted), errors.Join(scanErr, searchErr)
	}
	if err != nil {
		return err
	}
	sortByOffset(contents.extents)
	enableDirectIO(file)
	return readExtents(file, contents.extents, bulkReads, func(_ extent, frames []media.Frame, _ error) error {
		for _, frame := range frames {
			visit(frame)
		}
		return nil
	})
}
