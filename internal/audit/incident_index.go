package audit

import (
	"context"
	"encoding/binary"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/pebblemonitor"
	"example.com/fieldcam/internal/textmatch"
)

const (
	// incidentPartitionCount is part of the stored format. A search scans its cameras' partitions in parallel.
	incidentPartitionCount = 8
	// incidentPrefixSize covers the kind and the partition of a key. The rest of the key is a cursor.
	incidentPrefixSize = 2
)

func getIncidentPartition(camera media.CameraID) byte { return byte(camera % incidentPartitionCount) }

// encodeDescendingTime puts the newest key first, because Pebble scans forward faster than backward.
func encodeDescendingTime(prefix []byte, time media.Timestamp) []byte {
	return encodeIntegers(prefix, ^uint64(max(time, 0)))
}

func encodeIncidentKey(event *Event) []byte {
	key := encodeDescendingTime([]byte{keyIncident, getIncidentPartition(event.Camera)}, event.Marker.Time)
	return encodeIntegers(binary.BigEndian.AppendUint32(key, uint32(event.Camera)), event.Marker.Number)
}

// indexIncident stores everything that a search filters by, so that a scan decodes no event.
func indexIncident(writes pebble.Writer, event *Event) error {
	value := event.Action[:1] + textmatch.Fold(event.Detail+" "+strings.TrimSpace(event.CameraName+" "+event.ExternalID)+" "+event.Actor)
	return writes.Set(encodeIncidentKey(event), []byte(value), pebble.NoSync)
}

func addIndexedCount(reader pebble.Reader, writes pebble.Writer, eventCount uint64) error {
	indexedCount, err := pebblemonitor.ReadInteger(reader, []byte{keyIndexedCount})
	if err != nil {
		return err
	}
	return writes.Set([]byte{keyIndexedCount}, encodeIntegers(nil, indexedCount+eventCount), pebble.NoSync)
}

// countUnindexedEvents returns the number of events that a release without the incident index has stored.
func (d *database) countUnindexedEvents() (unindexedCount uint64, err error) {
	err = d.scanRange([]byte{keyIndexedCount}, []byte{keyCount + 1}, func(_ *pebble.DB, iterator *pebble.Iterator) error {
		// One iterator reads both kinds of key from the same snapshot.
		for iterator.SeekGE([]byte{keyCount}); iterator.Valid(); iterator.Next() {
			unindexedCount += binary.BigEndian.Uint64(iterator.Value())
		}
		if iterator.Error() == nil && iterator.First() && iterator.Key()[0] == keyIndexedCount {
			unindexedCount -= binary.BigEndian.Uint64(iterator.Value())
		}
		return nil
	})
	return unindexedCount, err
}

// backfillIncidentIndex indexes all markers if any event is unindexed. It can be interrupted and repeated.
func (l *Log) backfillIncidentIndex(ctx context.Context) error {
	unindexedCount, err := l.database.countUnindexedEvents()
	if err != nil || unindexedCount == 0 {
		return err
	}
	for _, action := range []string{ActionAlert, ActionBookmark} {
		for event, err := range l.Search(ctx, Query{Action: action}) {
			if err == nil {
				err = l.database.runOperation(func(db *pebble.DB) error { return indexIncident(db, &event) })
			}
			if err != nil {
				return err
			}
		}
	}
	return l.database.runOperation(func(db *pebble.DB) error {
		l.database.insertMutex.Lock()
		defer l.database.insertMutex.Unlock()
		return addIndexedCount(db, db, unindexedCount)
	})
}

func (l *Log) runIncidentBackfill(ctx context.Context) {
	if err := l.backfillIncidentIndex(ctx); err != nil && !errors.Is(err, context.Canceled) {
		l.config.Logger.Error("cannot index the alerts and bookmarks of an earlier release", "error", err)
	}
}
