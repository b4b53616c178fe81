package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var errStalled = errors.New("data directory is stalled")

// operationTimer has the start times of a disk's operations in progress. It is safe for concurrent use.
type operationTimer struct{ startTimes sync.Map }

// startOperation returns the function that ends the operation.
func (t *operationTimer) startOperation() func() {
	start := new(time.Now())
	t.startTimes.Store(start, nil)
	return func() { t.startTimes.Delete(start) }
}

// getBusyDuration returns the age of the oldest operation in progress, or 0.
func (t *operationTimer) getBusyDuration() (longest time.Duration) {
	for start := range t.startTimes.Range {
		longest = max(longest, time.Since(*start.(*time.Time)))
	}
	return longest
}

func (d *disk) exceedsStallTimeout() bool { return d.getBusyDuration() >= d.store.config.StallTimeout }

// runUntilStalled returns the result of run, or errStalled once the disk stalls. No system call can be interrupted, so
// run then continues with a canceled context, and the caller must not touch what run uses.
func (d *disk) runUntilStalled(ctx context.Context, run func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ticker := time.NewTicker(d.store.config.StallTimeout / stallChecksPerTimeout)
	defer ticker.Stop()
	result := make(chan error, 1)
	for isStarted := false; !d.exceedsStallTimeout(); isStarted = true {
		if !isStarted {
			go func() { result <- run(ctx) }()
		}
		select {
		case err := <-result:
			return err
		case <-ticker.C:
		}
	}
	return fmt.Errorf("%w: an operation on %q exceeds %v", errStalled, d.dataDirectory, d.store.config.StallTimeout)
}

// timedFS reports each operation that can wait for the disk to timer.
type timedFS struct {
	vfs.FS
	timer *operationTimer
}

func (f timedFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return timedFile{file, f.timer}, nil
}

func (f timedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer f.timer.startOperation()()
	return f.wrapFile(f.FS.Create(name, category))
}

func (f timedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer f.timer.startOperation()()
	return f.wrapFile(f.FS.Open(name, options...))
}

func (f timedFS) OpenDir(name string) (vfs.File, error) {
	defer f.timer.startOperation()()
	return f.wrapFile(f.FS.OpenDir(name))
}

func (f timedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	defer f.timer.startOperation()()
	return f.wrapFile(f.FS.OpenReadWrite(name, category, options...))
}

func (f timedFS) Lock(name string) (io.Closer, error) {
	defer f.timer.startOperation()()
	return f.FS.Lock(name)
}

func (f timedFS) List(name string) ([]string, error) {
	defer f.timer.startOperation()()
	return f.FS.List(name)
}

func (f timedFS) Stat(name string) (vfs.FileInfo, error) {
	defer f.timer.startOperation()()
	return f.FS.Stat(name)
}

func (f timedFS) MkdirAll(name string, mode fs.FileMode) error {
	defer f.timer.startOperation()()
	return f.FS.MkdirAll(name, mode)
}

func (f timedFS) Remove(name string) error {
	defer f.timer.startOperation()()
	return f.FS.Remove(name)
}

func (f timedFS) RemoveAll(name string) error {
	defer f.timer.startOperation()()
	return f.FS.RemoveAll(name)
}

func (f timedFS) Rename(oldName, newName string) error {
	defer f.timer.startOperation()()
	return f.FS.Rename(oldName, newName)
}

type timedFile struct {
	vfs.File
	timer *operationTimer
}

func (f timedFile) Read(buffer []byte) (int, error) {
	defer f.timer.startOperation()()
	return f.File.Read(buffer)
}

func (f timedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.timer.startOperation()()
	return f.File.ReadAt(buffer, offset)
}

func (f timedFile) Write(data []byte) (int, error) {
	defer f.timer.startOperation()()
	return f.File.Write(data)
}

func (f timedFile) Sync() error {
	defer f.timer.startOperation()()
	return f.File.Sync()
}

func (f timedFile) SyncData() error {
	defer f.timer.startOperation()()
	return f.File.SyncData()
}
