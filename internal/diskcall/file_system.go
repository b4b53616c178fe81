package diskcall

import (
	"bytes"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WrapFS applies timeout to each call that a Pebble database makes. Each of directories is a disk of its own.
func WrapFS(inner vfs.FS, timeout time.Duration, directories []string) vfs.FS {
	disks := map[string]*Disk{"": {Timeout: timeout}}
	for _, prefix := range directories {
		disks[prefix] = &Disk{Timeout: timeout}
	}
	return &timedFS{inner, disks}
}

type timedFS struct {
	vfs.FS
	disks map[string]*Disk
}

func (t *timedFS) findDisk(path string) *Disk {
	var longest string
	for prefix := range t.disks {
		if len(prefix) > len(longest) && (path == prefix || strings.HasPrefix(path, prefix+"/")) {
			longest = prefix
		}
	}
	return t.disks[longest]
}

func (d *Disk) runAction(action func() error) error {
	_, err := RunCall(d, func() (any, error) { return nil, action() }, nil)
	return err
}

// closeHandle calls release even on a stalled disk, but does not wait for that.
func (d *Disk) closeHandle(release func() error) error {
	closeOnce := sync.OnceValue(release)
	err := d.runAction(closeOnce)
	if err != nil {
		go func() { _ = closeOnce() }()
	}
	return err
}

func (t *timedFS) openFile(name string, open func() (vfs.File, error)) (vfs.File, error) {
	disk := t.findDisk(name)
	file, err := RunCall(disk, open, func(file vfs.File) { file.Close() })
	if err != nil {
		return nil, err
	}
	return timedFile{file, disk, new(sync.RWMutex)}, nil
}

func (t *timedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return t.openFile(name, func() (vfs.File, error) { return t.FS.Create(name, category) })
}

func (t *timedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return t.openFile(name, func() (vfs.File, error) { return t.FS.Open(name, options...) })
}

func (t *timedFS) OpenDir(name string) (vfs.File, error) {
	return t.openFile(name, func() (vfs.File, error) { return t.FS.OpenDir(name) })
}

func (t *timedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return t.openFile(oldName, func() (vfs.File, error) { return t.FS.ReuseForWrite(oldName, newName, category) })
}

func (t *timedFS) Remove(name string) error {
	return t.findDisk(name).runAction(func() error { return t.FS.Remove(name) })
}

func (t *timedFS) Rename(oldName, newName string) error {
	return t.findDisk(oldName).runAction(func() error { return t.FS.Rename(oldName, newName) })
}

func (t *timedFS) MkdirAll(name string, mode os.FileMode) error {
	return t.findDisk(name).runAction(func() error { return t.FS.MkdirAll(name, mode) })
}

func (t *timedFS) List(name string) ([]string, error) {
	return RunCall(t.findDisk(name), func() ([]string, error) { return t.FS.List(name) }, nil)
}

func (t *timedFS) Stat(name string) (vfs.FileInfo, error) {
	return RunCall(t.findDisk(name), func() (vfs.FileInfo, error) { return t.FS.Stat(name) }, nil)
}

func (t *timedFS) GetDiskUsage(name string) (vfs.DiskUsage, error) {
	return RunCall(t.findDisk(name), func() (vfs.DiskUsage, error) { return t.FS.GetDiskUsage(name) }, nil)
}

func (t *timedFS) Lock(name string) (io.Closer, error) {
	disk := t.findDisk(name)
	lock, err := RunCall(disk, func() (io.Closer, error) { return t.FS.Lock(name) }, func(lock io.Closer) { lock.Close() })
	if err != nil {
		return nil, err
	}
	return timedLock{lock, disk}, nil
}

type timedLock struct {
	lock io.Closer
	disk *Disk
}

func (l timedLock) Close() error { return l.disk.closeHandle(l.lock.Close) }

// timedFile copies data, because an abandoned call may use its buffer after the caller has reused it.
type timedFile struct {
	vfs.File
	disk *Disk
	// closeMutex keeps the file open during an abandoned call.
	closeMutex *sync.RWMutex
}

func runFileCall[T any](f timedFile, call func() (T, error)) (T, error) {
	return RunCall(f.disk, func() (T, error) {
		f.closeMutex.RLock()
		defer f.closeMutex.RUnlock()
		return call()
	}, nil)
}

func (f timedFile) runAction(action func() error) error {
	_, err := runFileCall(f, func() (any, error) { return nil, action() })
	return err
}

func (f timedFile) readCopy(buffer []byte, read func([]byte) (int, error)) (int, error) {
	private := make([]byte, len(buffer))
	size, err := runFileCall(f, func() (int, error) { return read(private) })
	return copy(buffer, private[:size]), err
}

func (f timedFile) Read(buffer []byte) (int, error) { return f.readCopy(buffer, f.File.Read) }

func (f timedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.readCopy(buffer, func(private []byte) (int, error) { return f.File.ReadAt(private, offset) })
}

func (f timedFile) Write(data []byte) (int, error) {
	private := bytes.Clone(data)
	return runFileCall(f, func() (int, error) { return f.File.Write(private) })
}

func (f timedFile) SyncTo(length int64) (bool, error) {
	return runFileCall(f, func() (bool, error) { return f.File.SyncTo(length) })
}

func (f timedFile) Preallocate(offset, length int64) error {
	return f.runAction(func() error { return f.File.Preallocate(offset, length) })
}

func (f timedFile) Prefetch(offset, length int64) error {
	return f.runAction(func() error { return f.File.Prefetch(offset, length) })
}

func (f timedFile) Stat() (vfs.FileInfo, error) { return runFileCall(f, f.File.Stat) }
func (f timedFile) Sync() error                 { return f.runAction(f.File.Sync) }
func (f timedFile) SyncData() error             { return f.runAction(f.File.SyncData) }

func (f timedFile) Close() error {
	return f.disk.closeHandle(func() error {
		f.closeMutex.Lock()
		defer f.closeMutex.Unlock()
		return f.File.Close()
	})
}
