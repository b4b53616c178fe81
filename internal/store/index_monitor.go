package store

import (
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// indexMonitor is Pebble's logger and file system. One failed disk must not stop a node, but Pebble
// cannot continue after an error in writing its manifest or marker files or in syncing a directory. The
// monitor hides those errors from it and invalidates the index instead.
type indexMonitor struct {
	vfs.FS
	logger  *slog.Logger
	once    sync.Once
	invalid chan struct{}
}

func (m *indexMonitor) invalidate(cause error) {
	m.once.Do(func() {
		m.logger.Error("recording index will be rebuilt", "error", cause)
		close(m.invalid)
	})
}

func (m *indexMonitor) Infof(string, ...any) {}

func (m *indexMonitor) Errorf(format string, arguments ...any) {
	m.logger.Warn("recording index error", "error", fmt.Sprintf(format, arguments...))
}

func (m *indexMonitor) Fatalf(format string, arguments ...any) {
	m.invalidate(fmt.Errorf(format, arguments...))
}

func (m *indexMonitor) isInvalid() bool {
	select {
	case <-m.invalid:
		return true
	default:
		return false
	}
}

func (m *indexMonitor) OpenDir(name string) (vfs.File, error) {
	file, err := m.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return monitoredFile{file, m}, nil
}

func (m *indexMonitor) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := m.FS.Create(name, category)
	if base := m.PathBase(name); !strings.HasPrefix(base, "MANIFEST-") && !strings.HasPrefix(base, "marker.") {
		return file, err
	}
	if err != nil {
		m.invalidate(err)
		file = vfs.NewMemFile(nil)
	}
	return monitoredFile{file, m}, nil
}

// monitoredFile reports write errors to the monitor only, and discards writes once the index is invalid.
type monitoredFile struct {
	vfs.File
	monitor *indexMonitor
}

func (f monitoredFile) divertError(operation func() error) error {
	if !f.monitor.isInvalid() {
		if err := operation(); err != nil {
			f.monitor.invalidate(err)
		}
	}
	return nil
}

func (f monitoredFile) Write(data []byte) (int, error) {
	return len(data), f.divertError(func() error {
		_, err := f.File.Write(data)
		return err
	})
}

func (f monitoredFile) Sync() error     { return f.divertError(f.File.Sync) }
func (f monitoredFile) SyncData() error { return f.divertError(f.File.SyncData) }

func (f monitoredFile) Close() error {
	err := f.File.Close()
	return f.divertError(func() error { return err })
}

// gatedScheduler allows no compaction before pebble.Open has succeeded. A failed Open neither waits for
// the compactions that it started nor stops the default scheduler's timer, and both then panic on the
// closed database. A constant concurrency limit needs no timer.
type gatedScheduler struct {
	pebble.CompactionScheduler
	isOpen atomic.Bool
}

func newGatedScheduler() *gatedScheduler {
	return &gatedScheduler{CompactionScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

func (s *gatedScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !s.isOpen.Load() {
		return false, nil
	}
	return s.CompactionScheduler.TrySchedule()
}

func (s *gatedScheduler) allowCompactions() {
	s.isOpen.Store(true)
	// Returning a grant passes it to the compaction that was refused during Open, if there is one.
	if isGranted, grant := s.TrySchedule(); isGranted {
		grant.Done()
	}
}
