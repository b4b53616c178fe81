package pebblemonitor

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// monitoredFS hides from Pebble the errors that it cannot survive. Pebble then believes in writes that
// never happened, so after a failure no manifest, marker or log changes and no file is removed. The
// directory stays as a crash at that moment would have left it.
type monitoredFS struct {
	vfs.FS
	monitor *Monitor
	// flushedTables receives the flushes after a failure. Pebble retries a failed flush for ever, and Open waits for it.
	flushedTables *vfs.MemFS
}

// flushCategory is what Pebble passes to Create for the tables of a flush.
const flushCategory vfs.DiskWriteCategory = "pebble-memtable-flush"

func (m monitoredFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if file, err := m.flushedTables.Open(m.PathBase(name)); err == nil {
		return file, nil
	}
	return m.FS.Open(name, options...)
}

func (m monitoredFS) OpenDir(name string) (vfs.File, error) {
	file, err := m.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return monitoredFile{file, m.monitor}, nil
}

func (m monitoredFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == flushCategory && m.monitor.Err() != nil {
		return m.flushedTables.Create(m.PathBase(name), category)
	}
	if base := m.PathBase(name); !strings.HasPrefix(base, "MANIFEST-") && !strings.HasPrefix(base, "marker.") && !strings.HasSuffix(base, ".log") {
		return m.FS.Create(name, category)
	}
	return m.createMonitoredFile(func() (vfs.File, error) {
		file, err := m.FS.Create(name, category)
		if strings.HasPrefix(m.PathBase(name), "MANIFEST-") {
			file = &manifestFile{File: file, fileSystem: m.FS, path: name}
		}
		return file, err
	}), nil
}

// ReuseForWrite is called only for write-ahead logs.
func (m monitoredFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return m.createMonitoredFile(func() (vfs.File, error) { return m.FS.ReuseForWrite(oldName, newName, category) }), nil
}

func (m monitoredFS) createMonitoredFile(create func() (vfs.File, error)) vfs.File {
	if m.monitor.Err() == nil {
		file, err := create()
		if err == nil {
			return monitoredFile{file, m.monitor}
		}
		m.monitor.ReportFailure(err)
	}
	return monitoredFile{vfs.NewMemFile(nil), m.monitor}
}

func (m monitoredFS) Remove(name string) error {
	if m.monitor.Err() != nil {
		return nil
	}
	return m.FS.Remove(name)
}

// monitoredFile reports write errors to the monitor only, and discards writes after a failure.
type monitoredFile struct {
	vfs.File
	monitor *Monitor
}

func (f monitoredFile) interceptError(operation func() error) error {
	if f.monitor.Err() == nil {
		if err := operation(); err != nil {
			f.monitor.ReportFailure(err)
		}
	}
	return nil
}

func (f monitoredFile) Write(data []byte) (int, error) {
	return len(data), f.interceptError(func() error {
		_, err := f.File.Write(data)
		return err
	})
}

func (f monitoredFile) Sync() error     { return f.interceptError(f.File.Sync) }
func (f monitoredFile) SyncData() error { return f.interceptError(f.File.SyncData) }

func (f monitoredFile) Close() error {
	err := f.File.Close()
	return f.interceptError(func() error { return err })
}
