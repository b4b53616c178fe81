package audit

import (
	"encoding/json"
	"fmt"
	"slices"

	"example.com/fieldcam/internal/index"
)

const (
	streamName        = "audit-v1"
	maxEventsPerBatch = 1000
	// minDroppedEvents is the number of its own events at which a node that is no index node empties its copy. It
	// continues under a new origin, and the index nodes keep a cursor for each origin for ever.
	minDroppedEvents = 10_000
)

// streamStore is a Log as its index.Stream sees it. The data of a batch is a JSON array of events.
type streamStore struct{ log *Log }

func (s streamStore) ReadCursors(origins []index.Origin) (index.Cursors, error) {
	return s.log.database.getCounts(origins)
}

func (s streamStore) Sync() error { return s.log.database.sync() }

func (s streamStore) ReadBatch(origin index.Origin, start uint64) (index.Batch, error) {
	events, err := s.log.readEvents(origin, start)
	if err != nil {
		return index.Batch{}, err
	}
	data, err := json.Marshal(events)
	return index.Batch{Origin: origin, Start: start, End: start + uint64(len(events)), Data: data}, err
}

// readEvents reads from the queue if that has the events, so that new ones need no local disk, and else from the database.
func (l *Log) readEvents(origin index.Origin, start uint64) ([]Event, error) {
	l.mutex.Lock()
	queue, isOwn, queueStart := l.queue, origin == l.origin, l.progress.synced-l.progress.originStart
	l.mutex.Unlock()
	if isOwn && start >= queueStart {
		queue = queue[min(start-queueStart, uint64(len(queue))):]
		return queue[:min(len(queue), maxEventsPerBatch)], nil
	}
	batch, err := l.database.readBatch(origin, start, start+maxEventsPerBatch)
	return batch.Events, err
}

func (s streamStore) ApplyBatch(batch index.Batch) error {
	counts, err := s.ReadCursors([]index.Origin{batch.Origin})
	if count := counts[batch.Origin]; err != nil || count < batch.Start || count >= batch.End {
		return err
	}
	var events []Event
	if err := json.Unmarshal(batch.Data, &events); err != nil {
		return fmt.Errorf("decode audit events %d to %d of origin %x: %w", batch.Start, batch.End, batch.Origin, err)
	}
	if _, err := s.log.database.insertBatch(eventBatch{Origin: batch.Origin, FirstIndex: batch.Start, Events: events}); err != nil {
		return err
	}
	if slices.ContainsFunc(events, func(event Event) bool { return event.Marker != MarkerReference{} }) {
		s.log.stream.RequestRelay() // An index node may not reach the origin.
	}
	return nil
}

// DropSynced empties the whole database at once. Its indexes therefore never refer to a dropped event, and every holder
// of an event has all earlier ones of its origin, which a new receiver needs.
func (s streamStore) DropSynced(synced index.Cursors) {
	l := s.log
	if !l.hasMergedCopies.Load() {
		return
	}
	isDropped, err := l.database.dropAllIf(func(counts index.Cursors) bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		isWorthwhile := false
		for origin, count := range counts {
			if count > synced[origin] {
				return false
			}
			isWorthwhile = isWorthwhile || origin != l.origin || count >= minDroppedEvents
		}
		if !isWorthwhile || len(l.queue) > 0 {
			return false
		}
		l.startOrigin(l.progress.queued)
		return true
	})
	if err != nil {
		l.database.monitor.ReportFailure(err)
	} else if isDropped {
		l.stream.Reset()
	}
}
