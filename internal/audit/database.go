package audit

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/pebblemonitor"
	"example.com/fieldcam/internal/textmatch"
)

// The first byte of each key. Integers are big-endian. An event ID is its time, its origin and its
// index within the origin, 8 bytes each, so the keys under every prefix are in time order.
//
//	'v'                              -> format version
//	'n' origin                       -> number of events; an origin's indexes have no gaps
//	'o' origin, index                -> event ID
//	'e' event ID                     -> Event as JSON
//	'u' length, actor, event ID      -> empty
//	'a' length, action, event ID     -> empty
//	'c' camera, event ID             -> empty
//	'm' length, camera name, camera  -> empty; each folded name that a camera has had
//	'x' process, number              -> time at which a viewing ended
//	'd' process, number              -> the latest Detail of a viewing
//	'w' process, number              -> time of that Detail
//	'h' process                      -> time of the process's last record about a viewing
//	'k' camera, marker number        -> ID of the event that added the marker
//	'q' camera, marker number        -> ID of the event that acknowledged it
//	'p' camera, marker number        -> empty; an unacknowledged alert
//	't' camera, time, marker number  -> empty
//	'f' camera, press ID             -> ID of the first event that added a marker of the press
//	'g' press ID, camera, number     -> empty; each marker of the press
//	'r' press ID                     -> ID of the event that acknowledged the press
//	'i' partition, ^time, camera, number -> first byte of a marker's action, and its folded searchable text
//	'j'                              -> number of events that the 'i' keys account for
const (
	keyVersion       = 'v'
	keyCount         = 'n'
	keyOrigin        = 'o'
	keyEvent         = 'e'
	keyActor         = 'u'
	keyAction        = 'a'
	keyCamera        = 'c'
	keyCameraName    = 'm'
	keyViewingEnd    = 'x'
	keyHeartbeat     = 'h'
	keyViewingDetail = 'd'
	keyDetailTime    = 'w'

	keyMarker          = 'k'
	keyAcknowledgement = 'q'
	keyOpenAlert       = 'p'
	keyMarkerTime      = 't'

	keyPressFirstEvent      = 'f'
	keyPressMarker          = 'g'
	keyPressAcknowledgement = 'r'

	keyIncident     = 'i'
	keyIndexedCount = 'j'
)

var errClosed = errors.New("the audit log is closed")

// eventBatch holds consecutive events of one origin.
type eventBatch struct {
	Origin     index.Origin
	FirstIndex uint64
	Events     []Event
}

// database stores the events of all origins, with their indexes.
type database struct {
	fs        vfs.FS
	directory string
	logger    *slog.Logger
	// isReadOnly is set for the source of a merge, whose intact blocks stay readable after a failed read.
	isReadOnly bool

	// Lock order: closeMutex, which each operation holds for reading, then insertMutex.
	closeMutex  sync.RWMutex
	insertMutex sync.Mutex
	// pebble is nil while the database is closed.
	pebble  *pebble.DB
	monitor *pebblemonitor.Monitor
	// openCount rises each time the database is opened or emptied, after which it may lack events that it had.
	openCount    atomic.Uint64
	openAlerts   openAlertCache
	recentAlerts recentAlerts
	// writeCount counts the commits, of which syncedCount are durable, and deviceWriteCount those that change a device's history.
	writeCount, syncedCount, deviceWriteCount atomic.Uint64

	countMutex sync.Mutex // A leaf lock.
	// counts mirrors the keys of keyCount.
	counts index.Cursors
}

// runOperation calls operation unless the database has failed or is closed, in which state Pebble panics.
func (d *database) runOperation(operation func(*pebble.DB) error) error {
	d.closeMutex.RLock()
	defer d.closeMutex.RUnlock()
	if d.pebble != nil && d.isReadOnly {
		return operation(d.pebble)
	}
	if d.pebble == nil || d.monitor.Err() != nil {
		return cmp.Or(d.monitor.Err(), errClosed)
	}
	return cmp.Or(operation(d.pebble), d.monitor.Err())
}

func (d *database) sync() error {
	return d.runOperation(func(db *pebble.DB) error {
		writeCount := d.writeCount.Load()
		if d.syncedCount.Load() >= writeCount {
			return nil
		}
		if err := cmp.Or(db.LogData(nil, pebble.Sync), d.monitor.Err()); err != nil {
			return err
		}
		d.syncedCount.Store(writeCount) // A lower value from a concurrent call only costs a sync.
		return nil
	})
}

// insertBatch stores, without syncing, the events of batch that follow those already stored, and
// returns the origin's event count. It ignores a batch that would leave a gap.
func (d *database) insertBatch(batch eventBatch) (count uint64, err error) {
	err = d.runOperation(func(db *pebble.DB) error {
		d.insertMutex.Lock()
		defer d.insertMutex.Unlock()
		origin := uint64(batch.Origin)
		countKey := encodeIntegers([]byte{keyCount}, origin)
		count, err = pebblemonitor.ReadInteger(db, countKey)
		if err != nil || count < batch.FirstIndex || count-batch.FirstIndex >= uint64(len(batch.Events)) {
			return err
		}
		writes := db.NewIndexedBatch()
		defer writes.Close()
		events := batch.Events[count-batch.FirstIndex:]
		for _, event := range events {
			if err := writeEvent(writes, &event, origin, count); err != nil {
				return err
			}
			count++
		}
		if slices.ContainsFunc(events, func(event Event) bool { return event.Action == ActionAlert || event.Action == ActionAcknowledge }) {
			defer d.openAlerts.invalidate()
		}
		if err := addIndexedCount(db, writes, uint64(len(events))); err != nil {
			return err
		}
		_ = writes.Set(countKey, encodeIntegers(nil, count), nil)
		if err := writes.Commit(pebble.NoSync); err != nil {
			return err
		}
		d.recentAlerts.addEvents(events)
		if d.writeCount.Add(1); slices.ContainsFunc(events, Event.changesDevice) {
			d.deviceWriteCount.Add(1)
		}
		d.countMutex.Lock()
		defer d.countMutex.Unlock()
		d.counts[batch.Origin] = count
		return nil
	})
	return count, err
}

// writeEvent adds an event and its index entries. Set fails only on a batch of gigabytes.
func writeEvent(writes *pebble.Batch, event *Event, origin, index uint64) error {
	value, err := json.Marshal(event)
	if err != nil {
		return err
	}
	id := encodeIntegers(nil, uint64(event.Time), origin, index)
	_ = writes.Set(append([]byte{keyEvent}, id...), value, nil)
	_ = writes.Set(encodeIntegers([]byte{keyOrigin}, origin, index), id, nil)
	for _, prefix := range listIndexPrefixes(event.Camera, event.Actor, event.Action) {
		_ = writes.Set(slices.Concat(prefix, id), nil, nil)
	}
	for _, camera := range event.Cameras {
		_ = writes.Set(slices.Concat(encodeCameraKey(keyCamera, camera), id), nil, nil)
	}
	if event.CameraName != "" {
		_ = writes.Set(binary.BigEndian.AppendUint32(encodeNamePrefix(event.CameraName), uint32(event.Camera)), nil, nil)
	}
	if event.Marker == (MarkerReference{}) {
		return indexViewing(writes, event)
	}
	return indexMarker(writes, event, id)
}

// readBatch returns the events of origin with indexes in [firstIndex, endIndex).
func (d *database) readBatch(origin index.Origin, firstIndex, endIndex uint64) (eventBatch, error) {
	batch := eventBatch{Origin: origin, FirstIndex: firstIndex}
	lower, upper := encodeIntegers([]byte{keyOrigin}, uint64(origin), firstIndex),
		encodeIntegers([]byte{keyOrigin}, uint64(origin), endIndex)
	err := d.scanRange(lower, upper, func(db *pebble.DB, iterator *pebble.Iterator) error {
		for iterator.First(); iterator.Valid(); iterator.Next() {
			if index := firstIndex + uint64(len(batch.Events)); !bytes.HasSuffix(iterator.Key(), encodeIntegers(nil, index)) {
				return fmt.Errorf("audit event %d of origin %x is missing", index, origin)
			}
			event, err := readEvent(db, iterator.Value())
			if err != nil {
				return err
			}
			batch.Events = append(batch.Events, event)
		}
		return nil
	})
	return batch, err
}

func (d *database) scanRange(lower, upper []byte, scan func(*pebble.DB, *pebble.Iterator) error) error {
	return d.runOperation(func(db *pebble.DB) error {
		iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
		if err != nil {
			return err
		}
		return errors.Join(scan(db, iterator), iterator.Close())
	})
}

// listIndexPrefixes returns the key prefix for each value that is set, the most selective first.
func listIndexPrefixes(camera media.CameraID, actor, action string) [][]byte {
	var prefixes [][]byte
	if camera != 0 {
		prefixes = append(prefixes, encodeCameraKey(keyCamera, camera))
	}
	if actor != "" {
		prefixes = append(prefixes, encodeTextPrefix(keyActor, actor))
	}
	if action != "" {
		prefixes = append(prefixes, encodeTextPrefix(keyAction, action))
	}
	return prefixes
}

func encodeTextPrefix(kind byte, text string) []byte {
	return append(binary.AppendUvarint([]byte{kind}, uint64(len(text))), text...)
}

func encodeNamePrefix(cameraName string) []byte {
	return encodeTextPrefix(keyCameraName, strings.Join(strings.Fields(textmatch.Fold(cameraName)), " "))
}

func readEvent(db *pebble.DB, id []byte) (Event, error) {
	var event Event
	value, closer, err := db.Get(append([]byte{keyEvent}, id...))
	if err != nil {
		return event, fmt.Errorf("read audit event %x: %w", id, err)
	}
	defer closer.Close()
	err = json.Unmarshal(value, &event)
	return event, err
}

func encodeIntegers(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.BigEndian.AppendUint64(buffer, value)
	}
	return buffer
}
