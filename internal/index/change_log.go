package index

import (
	"cmp"
	"slices"
	"time"
)

// emptyOriginLifetime is how long a ChangeLog keeps the cursor of an origin whose changes are all superseded.
const emptyOriginLifetime = 10 * time.Minute

// ChangeLog is the bookkeeping of a compacted Store: for each key, which change of which origin last set its value. Its
// memory follows the number of keys, and reading a batch costs time in proportion to the batch. The zero value is
// empty. It is not safe for concurrent use.
type ChangeLog[Key comparable] struct {
	latest  map[Key]changeID
	origins map[Origin]*originLog[Key]
}

type changeID struct {
	origin Origin
	number uint64
}

// Change says that change Number of an origin set Key.
type Change[Key comparable] struct {
	Key    Key
	Number uint64
}

type originLog[Key comparable] struct {
	cursor     uint64
	advancedAt time.Time
	// changes is sorted by number. Of its entries, currentCount are the latest of their keys.
	changes      []Change[Key]
	currentCount int
}

// GetCursor returns the number of changes of origin.
func (l *ChangeLog[Key]) GetCursor(origin Origin) uint64 {
	if log := l.origins[origin]; log != nil {
		return log.cursor
	}
	return 0
}

// GetCursors is Store.ReadCursors.
func (l *ChangeLog[Key]) GetCursors(origins []Origin) Cursors {
	cursors := Cursors{}
	for _, origin := range origins {
		if cursor := l.GetCursor(origin); cursor > 0 {
			cursors[origin] = cursor
		}
	}
	if origins == nil {
		for origin, log := range l.origins {
			cursors[origin] = log.cursor
		}
	}
	return cursors
}

// GetLatest returns the change that last set key.
func (l *ChangeLog[Key]) GetLatest(key Key) (origin Origin, number uint64, exists bool) {
	id, exists := l.latest[key]
	return id.origin, id.number, exists
}

// AdvanceCursor raises the cursor of origin to at least cursor.
func (l *ChangeLog[Key]) AdvanceCursor(origin Origin, cursor uint64) {
	log := l.ensureOrigin(origin)
	log.cursor, log.advancedAt = max(log.cursor, cursor), time.Now()
}

func (l *ChangeLog[Key]) ensureOrigin(origin Origin) *originLog[Key] {
	if l.origins == nil {
		l.origins, l.latest = map[Origin]*originLog[Key]{}, map[Key]changeID{}
	}
	if l.origins[origin] == nil {
		l.origins[origin] = &originLog[Key]{}
	}
	return l.origins[origin]
}

// AddChange makes change the latest of its key, and moves the cursor past it. Its number must not be below the cursor.
func (l *ChangeLog[Key]) AddChange(origin Origin, change Change[Key]) {
	log := l.ensureOrigin(origin)
	previous, existed := l.latest[change.Key]
	l.latest[change.Key] = changeID{origin, change.Number}
	log.changes, log.currentCount, log.cursor = append(log.changes, change), log.currentCount+1, change.Number+1
	if existed {
		l.releaseChange(previous.origin)
	}
}

// RemoveKey forgets key.
func (l *ChangeLog[Key]) RemoveKey(key Key) {
	if previous, existed := l.latest[key]; existed {
		delete(l.latest, key)
		l.releaseChange(previous.origin)
	}
}

// releaseChange notes that one change of origin is superseded, and compacts the origin once half of them are.
func (l *ChangeLog[Key]) releaseChange(origin Origin) {
	log := l.origins[origin]
	if log.currentCount--; len(log.changes) <= 2*log.currentCount {
		return
	}
	log.changes = slices.DeleteFunc(log.changes, func(change Change[Key]) bool { return l.latest[change.Key] != changeID{origin, change.Number} })
	if cap(log.changes) > 4*len(log.changes) {
		log.changes = append([]Change[Key](nil), log.changes...)
	}
}

// ListChanges returns the first limit changes of origin from number start on that are the latest of their keys, and the
// End of the Batch that holds them.
func (l *ChangeLog[Key]) ListChanges(origin Origin, start uint64, limit int) (changes []Change[Key], end uint64) {
	log := l.origins[origin]
	if log == nil {
		return nil, 0
	}
	first, _ := slices.BinarySearchFunc(log.changes, start, func(change Change[Key], number uint64) int { return cmp.Compare(change.Number, number) })
	changes = make([]Change[Key], 0, min(limit, len(log.changes)-first))
	for _, change := range log.changes[first:] {
		if l.latest[change.Key] != (changeID{origin, change.Number}) {
			continue
		}
		if len(changes) == limit {
			return changes, change.Number
		}
		changes = append(changes, change)
	}
	return changes, log.cursor
}

// RemoveOrigin forgets origin, and returns the keys that it set last.
func (l *ChangeLog[Key]) RemoveOrigin(origin Origin) (keys []Key) {
	changes, _ := l.ListChanges(origin, 0, len(l.latest))
	for _, change := range changes {
		delete(l.latest, change.Key)
		keys = append(keys, change.Key)
	}
	delete(l.origins, origin)
	return keys
}

// RemoveEmptyOrigins forgets the origins, except kept, that have long had no key, as those of ended processes.
func (l *ChangeLog[Key]) RemoveEmptyOrigins(kept Origin) {
	for origin, log := range l.origins {
		if origin != kept && log.currentCount == 0 && time.Since(log.advancedAt) > emptyOriginLifetime {
			delete(l.origins, origin)
		}
	}
}
