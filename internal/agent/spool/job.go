package spool

import (
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/fieldcam/internal/media"
)

var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Job is one batch of disk operations. Execute touches no state of the Spool.
type Job struct {
	disk *disk

	obsoleteFiles []string
	state         []byte // nil if it is unchanged
	stateError    error

	writes [media.SeriesCount]segmentWrite
	// plannedBytes is at least the size of writes.
	plannedBytes int64

	compaction segmentCompaction

	load      segmentLoad
	loaded    segmentContents
	loadError error

	measuresSpace bool
	space         vfs.DiskUsage
	spaceError    error
}

// segmentWrite describes what a job does to the active segment of one series.
type segmentWrite struct {
	name    string // empty for no operation
	create  bool
	records []Record
	sync    bool
	// closedName, if set, closes the file and renames it.
	closedName string

	writtenBytes int64
	err          error
}

type segmentLoad struct {
	segment *segment // nil for no operation; not dereferenced by Execute
	name    string
	run     media.RunID
	// buffer receives the file if it is large enough.
	buffer []byte
}

// Execute performs the job's I/O. Errors are reported through Spool.Status.
func (j *Job) Execute() {
	for _, name := range j.obsoleteFiles {
		// A file that stays is removed, or at worst sent again, after the next Open.
		_ = j.disk.fs.Remove(j.disk.joinPath(name))
	}
	if len(j.obsoleteFiles) > 0 {
		j.disk.fillReserve()
	}
	if j.state != nil {
		j.stateError = j.disk.saveState(j.state)
	}
	for i := range j.writes {
		if write, file := &j.writes[i], &j.disk.segments[i]; write.name != "" {
			if write.writtenBytes, write.err = j.disk.writeSegment(file, write); write.err != nil {
				_ = file.close() // the segment is abandoned because of write.err
			}
		}
	}
	if j.compaction.segment != nil {
		j.compaction.size, j.compaction.err = j.disk.compactSegment(&j.compaction)
	}
	if j.measuresSpace {
		j.space, j.spaceError = j.disk.fs.GetDiskUsage(j.disk.path)
	}
	if j.load.segment != nil {
		j.loaded, j.loadError = j.disk.readSegment(j.load.buffer, j.load.name, j.load.run)
	}
}

// disk holds the spool's open files. Only the running job uses it.
type disk struct {
	fs            vfs.FS
	path          string
	directory     vfs.File
	segments      [media.SeriesCount]segmentFile
	segmentHeader []byte
	cipher        Cipher
	// reserveCount is the number of reserve files, from index 0, that are known to exist.
	reserveCount int
}

type segmentFile struct {
	file vfs.File // nil if none is open
	// entryUnsynced is true until the directory is synced after the file's creation.
	entryUnsynced bool
}

func (d *disk) joinPath(name string) string { return d.fs.PathJoin(d.path, name) }

func (d *disk) saveState(data []byte) error {
	// The state omits runs whose segments were removed. If a power loss brought those segments back,
	// their frames would have no binding and be recorded a second time.
	if err := d.directory.Sync(); err != nil {
		return err
	}
	for _, name := range stateFileNames {
		file, err := d.fs.OpenReadWrite(d.joinPath(name), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		// vfs.File.Write may modify its argument.
		_, err = file.Write(append([]byte(nil), data...))
		// After a failure the other copy must stay untouched.
		if err := errors.Join(err, file.SyncData(), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// createFile writes a whole file, or leaves none.
func (d *disk) createFile(name string, data []byte, isSynced bool) error {
	file, err := d.fs.Create(d.joinPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil && isSynced {
		err = file.SyncData()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, d.fs.Remove(d.joinPath(name)))
	}
	return nil
}

func (d *disk) writeSegment(target *segmentFile, write *segmentWrite) (writtenBytes int64, err error) {
	pooled := writeBuffers.Get().(*[]byte)
	defer writeBuffers.Put(pooled)
	buffer := (*pooled)[:0]
	if write.create {
		file, err := d.createSegment(write.name, write.records[0].Track.Series())
		if err != nil {
			return 0, err
		}
		target.file, target.entryUnsynced = file, true
		buffer = append(buffer, d.segmentHeader...)
	}
	for _, record := range write.records {
		buffer = appendRecord(buffer, record, func(buffer []byte) []byte {
			return d.cipher.Encrypt(buffer, uint64(record.Track.Series())<<32|uint64(record.Index), record.Payload)
		})
	}
	*pooled, writtenBytes = buffer, int64(len(buffer))
	if len(buffer) > 0 {
		_, err = target.file.Write(buffer)
	}
	if err == nil && write.sync {
		err = d.syncSegment(target)
	}
	if err == nil && write.closedName != "" {
		// The rename needs no fsync: under either name the file yields the same frames.
		if err = target.close(); err == nil {
			err = d.fs.Rename(d.joinPath(write.name), d.joinPath(write.closedName))
		}
	}
	return writtenBytes, err
}

func (d *disk) syncSegment(target *segmentFile) error {
	if err := target.file.SyncData(); err != nil || !target.entryUnsynced {
		return err
	}
	target.entryUnsynced = false
	return d.directory.Sync()
}

func (f *segmentFile) close() error {
	if f.file == nil {
		return nil
	}
	file := f.file
	f.file = nil
	return file.Close()
}

func (d *disk) readSegment(buffer []byte, name string, id media.RunID) (segmentContents, error) {
	data, err := d.readFile(buffer, name)
	if err != nil {
		return segmentContents{}, err
	}
	return parseSegment(data, id), nil
}

func (d *disk) readFile(buffer []byte, name string) ([]byte, error) {
	file, err := d.fs.Open(d.joinPath(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := slices.Grow(buffer[:0], int(info.Size()))[:info.Size()]
	_, err = io.ReadFull(file, data)
	return data, err
}
