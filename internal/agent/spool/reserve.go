package spool

import (
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/fieldcam/internal/media"
)

const (
	// Events may exceed the limit by eventAllowance. They can always take that much, also after the limit has fallen.
	eventAllowance = 1 << 20
	// A reserve file holds a block of the file system until it becomes a segment of events, so that an event
	// is written although other programs have filled the disk.
	reserveFileCount = 8
	reserveFileSize  = 4096
	// stateReserve lets the state record several hundred further runs after other programs have filled the disk.
	stateReserve = 64 << 10
)

func formatReserveFileName(index int) string { return "reserve." + strconv.Itoa(index) }

func (s *Spool) sumEventBytes() (total int64) {
	for _, r := range s.state.Runs {
		for _, events := range r.Logs[media.SeriesEvent].segments {
			total += events.size
		}
	}
	return total
}

// HasRoomForSpeech reports whether a frame of speech, which shares the event series, would leave half of eventAllowance to alerts.
func (s *Spool) HasRoomForSpeech() bool {
	return s.diskBytes < s.config.Budget.computeLimit(s) || s.sumEventBytes() < eventAllowance/2
}

// fillReserve creates the missing reserve files for which the disk has space.
func (d *disk) fillReserve() {
	for ; d.reserveCount < reserveFileCount; d.reserveCount++ {
		name := formatReserveFileName(d.reserveCount)
		info, err := d.fs.Stat(d.joinPath(name))
		if (err != nil || info.Size() != reserveFileSize) && d.createFile(name, make([]byte, reserveFileSize), false) != nil {
			return
		}
	}
}

// reserveStateSpace pads the state files to stateReserve beyond stateSize, as far as the disk has space.
func (d *disk) reserveStateSpace(stateSize int) {
	for _, name := range stateFileNames {
		info, err := d.fs.Stat(d.joinPath(name))
		if err != nil || info.Size() >= int64(stateSize+stateReserve) {
			continue
		}
		if file, err := d.fs.OpenReadWrite(d.joinPath(name), vfs.WriteCategoryUnspecified); err == nil {
			_, _ = file.WriteAt(make([]byte, int64(stateSize+stateReserve)-info.Size()), info.Size()) // The next Open tries again.
			file.Close()
		}
	}
}

// createSegment opens a new segment file. Events overwrite a reserve file, whose remaining zeros parseSegment skips.
func (d *disk) createSegment(name string, series media.Series) (vfs.File, error) {
	if series == media.SeriesEvent && d.reserveCount > 0 {
		d.reserveCount--
		if d.fs.Rename(d.joinPath(formatReserveFileName(d.reserveCount)), d.joinPath(name)) == nil {
			return d.fs.OpenReadWrite(d.joinPath(name), vfs.WriteCategoryUnspecified)
		}
	}
	return d.fs.Create(d.joinPath(name), vfs.WriteCategoryUnspecified)
}
