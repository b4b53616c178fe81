package modemhistory

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/pebblemonitor"
)

// The first byte of each key. Integers are big-endian. A value is an 8-byte version and a CBOR body.
//
//	'm' hour 4, camera 4, minute 4, process 8 -> minuteTotals; the version counts its reports
//	'm' hour 4, serviceCamera, minute 4, process 8 -> nothing; the version has a bit for each second of service
//	'u' camera 4                              -> storedSettledUsage; the version counts its bytes
//	'u' camera 4, run 8, month 4              -> storedReading; the version counts its bytes
//
// A minute's key may end with one more byte: the second of its first report. Readers ignore bytes that they do not know.
const (
	keyMinute = 'm'
	keyUsage  = 'u'

	usagePrefixSize = 5
	// These are offsets in a minute's key.
	cameraKeyOffset      = 5
	minuteKeyOffset      = 9
	processKeyOffset     = 13
	firstSecondKeyOffset = 21

	versionSize = 8
	// formatDirectory names the version of this layout, as rowsPath does between nodes.
	formatDirectory = "v1"

	memTableSize = 1 << 20
	cacheSize    = 4 << 20
	// maxMemTables keeps a write from waiting for ever on a flush that fails.
	maxMemTables = 16
)

// row is the unit of storage and replication.
type row struct {
	_       struct{} `cbor:",toarray"`
	Key     []byte
	Version uint64
	Body    cbor.RawMessage
}

func newRow(key []byte, version uint64, body any) row {
	encoded, _ := cbor.Marshal(body) // Bodies hold only numbers and strings.
	return row{Key: key, Version: version, Body: encoded}
}

// getCamera, getMinute and getProcess read the key of a minute.
func (r row) getCamera() media.CameraID {
	return media.CameraID(binary.BigEndian.Uint32(r.Key[cameraKeyOffset:]))
}

func (r row) getMinute() uint32  { return binary.BigEndian.Uint32(r.Key[minuteKeyOffset:]) }
func (r row) getProcess() uint64 { return binary.BigEndian.Uint64(r.Key[processKeyOffset:]) }

func encodeMinuteKey(timestamp media.Timestamp, camera media.CameraID, process uint64) []byte {
	key := appendIntegers(encodeHourPrefix(timestamp), uint32(camera), countPeriods(timestamp, time.Minute))
	return binary.BigEndian.AppendUint64(key, process)
}

func appendIntegers(key []byte, values ...uint32) []byte {
	for _, value := range values {
		key = binary.BigEndian.AppendUint32(key, value)
	}
	return key
}

func countPeriods(timestamp media.Timestamp, period time.Duration) uint32 {
	return uint32(max(timestamp, 0).Sub(0) / period)
}

func encodeHourPrefix(timestamp media.Timestamp) []byte {
	return appendIntegers([]byte{keyMinute}, countPeriods(timestamp, time.Hour))
}

func encodeUsagePrefix(camera media.CameraID) []byte {
	return appendIntegers([]byte{keyUsage}, uint32(camera))
}

type database struct {
	config Config
	// Lock order: closeMutex, which each operation holds for reading, then mergeMutex.
	closeMutex sync.RWMutex
	mergeMutex sync.Mutex
	// pebble is nil while the database is closed.
	pebble    *pebble.DB
	monitor   *pebblemonitor.Monitor
	openCount atomic.Uint64
}

// ensureOpen opens the database unless it is working. It sets aside a corrupt one.
func (d *database) ensureOpen() {
	if d.monitor != nil && d.monitor.Err() == nil {
		return
	}
	d.close()
	d.closeMutex.Lock()
	defer d.closeMutex.Unlock()
	directory := d.config.FS.PathJoin(d.config.Directory, formatDirectory)
	if d.monitor != nil && pebblemonitor.IsCorruption(d.monitor.Err()) {
		keptDirectory := directory + ".corrupt"
		err := errors.Join(d.config.FS.RemoveAll(keptDirectory), d.config.FS.Rename(directory, keptDirectory))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return
		}
	}
	d.monitor = pebblemonitor.New(d.config.Logger.With("database", "modem history"))
	options := &pebble.Options{MemTableSize: memTableSize, MemTableStopWritesThreshold: maxMemTables, CacheSize: cacheSize}
	d.pebble, _ = d.monitor.OpenDatabase(d.config.FS, directory, options) // The monitor logs and keeps the error.
	d.openCount.Add(1)
}

func (d *database) close() {
	d.closeMutex.Lock()
	defer d.closeMutex.Unlock()
	if d.pebble != nil {
		_ = d.pebble.Close() // Other nodes have the rows that this may lose.
		d.pebble = nil
	}
}

func (d *database) runOperation(operation func(*pebble.DB) error) error {
	d.closeMutex.RLock()
	defer d.closeMutex.RUnlock()
	if d.pebble == nil || d.monitor.Err() != nil {
		return fmt.Errorf("use the modem history in %q: %w", d.config.Directory, cmp.Or(d.monitor.Err(), pebble.ErrClosed))
	}
	return operation(d.pebble)
}

// mergeRows stores each of rows whose version is higher than the stored one.
func (d *database) mergeRows(rows []row) error {
	return d.writeRows(rows, nil, 0)
}

// writeRows is mergeRows, and deletes deletedKeys. It reads no stored version while the open count is newestAtOpenCount, for which the
// caller knows that rows are the newest. Those reads take most of the time of a merge.
func (d *database) writeRows(rows []row, deletedKeys [][]byte, newestAtOpenCount uint64) error {
	return d.runOperation(func(db *pebble.DB) error {
		d.mergeMutex.Lock()
		defer d.mergeMutex.Unlock()
		// Set and Delete cannot fail on a batch without an index.
		writes := db.NewBatch()
		defer writes.Close()
		for _, r := range rows {
			if newestAtOpenCount != d.openCount.Load() {
				if version, err := pebblemonitor.ReadInteger(db, r.Key); err != nil {
					return err
				} else if r.Version <= version {
					continue
				}
			}
			_ = writes.Set(r.Key, append(binary.BigEndian.AppendUint64(nil, r.Version), r.Body...), nil)
		}
		for _, key := range deletedKeys {
			_ = writes.Delete(key, nil)
		}
		return writes.Commit(pebble.NoSync)
	})
}

func (d *database) sync() error {
	return d.runOperation(func(db *pebble.DB) error { return db.LogData(nil, pebble.Sync) })
}

// scanRows calls visit for each row under prefixes, in key order.
func (d *database) scanRows(prefixes [][]byte, visit func(row) error) error {
	return d.runOperation(func(db *pebble.DB) error {
		iterator, err := db.NewIter(nil)
		if err != nil {
			return err
		}
		for _, prefix := range prefixes {
			for iterator.SeekGE(prefix); err == nil && iterator.Valid() && bytes.HasPrefix(iterator.Key(), prefix); iterator.Next() {
				value := slices.Clone(iterator.Value())
				err = visit(row{Key: slices.Clone(iterator.Key()), Version: binary.BigEndian.Uint64(value), Body: value[versionSize:]})
			}
			err = cmp.Or(err, iterator.Error())
		}
		return cmp.Or(err, iterator.Close())
	})
}

// deleteMinutesOutside also deletes the hours after end, which a wrong clock has written.
func (d *database) deleteMinutesOutside(start, end media.Timestamp) error {
	return d.runOperation(func(db *pebble.DB) error {
		return errors.Join(
			db.DeleteRange([]byte{keyMinute}, encodeHourPrefix(start), pebble.NoSync),
			db.DeleteRange(encodeHourPrefix(end), []byte{keyMinute + 1}, pebble.NoSync))
	})
}
