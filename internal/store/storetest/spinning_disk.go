package storetest

import (
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Performance of a SpinningDisk.
const (
	SeekTime               = time.Second / 150
	TransferBytesPerSecond = 180e6
	// seeksPerSync covers the file system's journal and its commit record.
	seeksPerSync = 2
)

// SpinningDisk delays the reads, writes and syncs of a file system as one disk of 150 IOPS would, with no
// cache and no reordering of requests.
type SpinningDisk struct {
	vfs.FS
	// Directory, if set, is the part of FS that is on this disk.
	Directory string
	// IsEnabled turns the delays and the count of seeks on.
	IsEnabled atomic.Bool
	SeekCount atomic.Int64

	mutex      sync.Mutex
	idleAt     time.Time
	headPath   string
	headOffset int64
}

func (d *SpinningDisk) delayAccess(path string, offset int64, size, seekCount int) {
	if !d.IsEnabled.Load() {
		return
	}
	d.mutex.Lock()
	if path != "" && path == d.headPath && offset == d.headOffset {
		seekCount = 0
	}
	d.headPath, d.headOffset = path, offset+int64(size)
	delay := max(time.Until(d.idleAt), 0) + time.Duration(seekCount)*SeekTime + time.Duration(float64(size)/TransferBytesPerSecond*float64(time.Second))
	d.idleAt = time.Now().Add(delay)
	d.mutex.Unlock()
	d.SeekCount.Add(int64(seekCount))
	time.Sleep(delay)
}

// Open implements vfs.FS.
func (d *SpinningDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	return d.wrapFile(name, file), err
}

// Create implements vfs.FS.
func (d *SpinningDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return d.wrapFile(name, file), err
}

func (d *SpinningDisk) wrapFile(name string, file vfs.File) vfs.File {
	if !strings.HasPrefix(name, d.Directory) {
		return file
	}
	return &spinningFile{File: file, disk: d, path: name}
}

type spinningFile struct {
	vfs.File
	disk     *SpinningDisk
	path     string
	position int64
}

func (f *spinningFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.disk.delayAccess(f.path, offset, len(buffer), 1)
	return f.File.ReadAt(buffer, offset)
}

func (f *spinningFile) delayTransfer(count int, err error) (int, error) {
	f.disk.delayAccess(f.path, f.position, count, 1)
	f.position += int64(count)
	return count, err
}

func (f *spinningFile) Read(buffer []byte) (int, error) { return f.delayTransfer(f.File.Read(buffer)) }
func (f *spinningFile) Write(data []byte) (int, error)  { return f.delayTransfer(f.File.Write(data)) }
func (f *spinningFile) Sync() error                     { return f.SyncData() }

func (f *spinningFile) SyncData() error {
	f.disk.delayAccess("", 0, 0, seeksPerSync)
	return f.File.SyncData()
}
