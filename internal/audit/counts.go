package audit

import (
	"encoding/binary"
	"errors"
	"maps"

	"github.com/cockroachdb/pebble/v2"

	"example.com/fieldcam/internal/index"
)

// readCounts returns the number of stored events of each origin. With an error it returns the readable ones.
func readCounts(db *pebble.DB) (index.Cursors, error) {
	counts := index.Cursors{}
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{keyCount}, UpperBound: []byte{keyCount + 1}})
	if err != nil {
		return counts, err
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		counts[index.Origin(binary.BigEndian.Uint64(iterator.Key()[1:]))] = binary.BigEndian.Uint64(iterator.Value())
	}
	return counts, iterator.Close()
}

// getCounts is index.Store.ReadCursors. It reads no disk.
func (d *database) getCounts(origins []index.Origin) (counts index.Cursors, err error) {
	err = d.runOperation(func(*pebble.DB) error {
		d.countMutex.Lock()
		defer d.countMutex.Unlock()
		if counts = (index.Cursors{}); origins == nil {
			maps.Copy(counts, d.counts)
		}
		for _, origin := range origins {
			if count := d.counts[origin]; count > 0 {
				counts[origin] = count
			}
		}
		return nil
	})
	return counts, err
}

// dropAllIf deletes every event if mayDrop, during which no event is inserted, accepts their counts.
func (d *database) dropAllIf(mayDrop func(index.Cursors) bool) (isDropped bool, err error) {
	err = d.runOperation(func(db *pebble.DB) error {
		d.insertMutex.Lock()
		defer d.insertMutex.Unlock()
		if isDropped = mayDrop(d.counts); !isDropped { // Each change of counts holds insertMutex.
			return nil
		}
		defer d.openAlerts.invalidate()
		d.openCount.Add(1)
		writes := db.NewBatch()
		defer writes.Close()
		// Pebble takes a range with an empty start for an invalid one, and a build with its invariant checks then panics.
		err := errors.Join(writes.DeleteRange([]byte{0}, []byte{keyVersion}, nil), writes.DeleteRange([]byte{keyVersion + 1}, []byte{0xff}, nil),
			writes.Commit(pebble.NoSync))
		d.countMutex.Lock()
		defer d.countMutex.Unlock()
		clear(d.counts)
		return err
	})
	return isDropped, err
}
