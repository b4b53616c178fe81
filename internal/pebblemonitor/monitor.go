// Package pebblemonitor keeps a disk fault under a Pebble database from ending the process.
//
// Pebble panics or calls Logger.Fatalf after a checksum mismatch, and after an error in writing its log,
// manifest or marker files or in syncing a directory. A Monitor turns each of these into a failure that
// the database's owner reads, and answers by closing the database.
//
// The package imports no other fieldcam package and starts no goroutine.
package pebblemonitor

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Monitor records the first failure of one opening of a database. It is safe for concurrent use.
type Monitor struct {
	logger     *slog.Logger
	once       sync.Once
	failure    context.Context
	setFailure context.CancelCauseFunc
}

// New returns a Monitor with no failure.
func New(logger *slog.Logger) *Monitor {
	failure, setFailure := context.WithCancelCause(context.Background())
	return &Monitor{logger: logger, failure: failure, setFailure: setFailure}
}

// OpenDatabase is pebble.Open under m. It modifies options. Its error is also m's failure.
func (m *Monitor) OpenDatabase(fileSystem vfs.FS, directory string, options *pebble.Options) (*pebble.DB, error) {
	if !options.ReadOnly {
		if err := checkManifest(fileSystem, directory); err != nil {
			m.ReportFailure(err)
			return nil, m.Err()
		}
	}
	options.FS, options.Logger = monitoredFS{fileSystem, m, vfs.NewMem()}, pebbleLogger{m}
	options.EventListener = &pebble.EventListener{
		BackgroundError: m.ReportFailure,
		DataCorruption:  func(info pebble.DataCorruptionInfo) { m.ReportFailure(info.Details) },
	}
	// A write stall would never end on a disk whose compactions fail.
	options.L0StopWritesThreshold = math.MaxInt32
	options.DisableTableStats = true
	scheduler := newGatedScheduler()
	options.Experimental.CompactionScheduler = scheduler
	database, err := pebble.Open(directory, options)
	if err != nil {
		m.ReportFailure(err)
		return nil, m.Err()
	}
	scheduler.allowCompactions()
	return database, nil
}

// ReportFailure marks the database as failed, unless it already is.
func (m *Monitor) ReportFailure(cause error) {
	m.once.Do(func() {
		m.logger.Error("database has failed and will be recovered", "error", cause)
		m.setFailure(cause)
	})
}

// Err returns the failure, or nil. A write succeeded only if Err is nil after Pebble has confirmed it.
func (m *Monitor) Err() error { return context.Cause(m.failure) }

// Failed is closed at the failure.
func (m *Monitor) Failed() <-chan struct{} { return m.failure.Done() }

type pebbleLogger struct{ monitor *Monitor }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.monitor.logger.Warn("database error", "error", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.monitor.ReportFailure(fmt.Errorf(format, arguments...))
}
