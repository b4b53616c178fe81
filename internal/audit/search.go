package audit

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"time"
	"unicode"

	"github.com/cockroachdb/pebble/v2"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/textmatch"
)

// keysPerScan bounds the time for which a search holds the database open.
const keysPerScan = 256

var errReopened = errors.New("the audit log was reopened after a disk fault during the search")

// Query selects events. Zero fields match every event.
type Query struct {
	// Period selects the events in it and the viewings that overlap it. A zero End means no upper bound.
	Period        media.TimeRange
	Actor, Action string
	// OtherActors are further spellings of Actor. With any, the search does not use the index of actors.
	OtherActors []string
	Cameras     []media.CameraID
	// GetCameraName, if set, names a camera that is found in Event.Cameras.
	GetCameraName func(media.CameraID) string `cbor:"-"`
	// Text matches any part of any text field, or of the action's entry in ActionLabels, as a textmatch.Phrase.
	Text         string
	ActionLabels map[string]string
	// Before is the Page.Next of an earlier search.
	Before []byte
	// CoversGroup, if set, limits the events by Event.Group.
	CoversGroup func(group string) bool `cbor:"-"`
	// Node selects by Event.Node, and IsUnfinished the viewings that have no end.
	Node         string
	IsUnfinished bool
	// SkipsEarlierViewings leaves out the viewings that started before Period, which saves reading the hours before it.
	SkipsEarlierViewings bool
}

// Page is a part of a search result, newest first.
type Page struct {
	Events []Event
	// Next is the Query.Before that continues the search on any node, or nil at its end.
	Next []byte
}

// SearchPage searches this node's copy until it has limit events or timeLimit has passed. Text and
// CoversGroup have no index, so a page may end early and still have a Next.
func (l *Log) SearchPage(ctx context.Context, query Query, limit int, timeLimit time.Duration) (Page, error) {
	cursor, start := newSearchCursor(query), time.Now()
	for !cursor.isDone() {
		if err := cmp.Or(ctx.Err(), cursor.scanKeys(l.database, limit)); err != nil {
			return Page{}, fmt.Errorf("search the audit log: %w", err)
		}
		if !cursor.isDone() && (len(cursor.matches) == limit || time.Since(start) >= timeLimit) {
			return Page{Events: cursor.matches, Next: cursor.upper[len(cursor.prefix):]}, nil
		}
	}
	return Page{Events: cursor.matches}, nil
}

// Search returns all matching events of this node's copy, newest first. An error is the last value.
func (l *Log) Search(ctx context.Context, query Query) iter.Seq2[Event, error] {
	openCount := l.database.openCount.Load()
	return yieldPages(query, func(query Query) (Page, error) {
		page, err := l.SearchPage(ctx, query, keysPerScan, 0)
		if l.database.openCount.Load() != openCount {
			err = errReopened
		}
		return page, err
	})
}

func yieldPages(query Query, readPage func(Query) (Page, error)) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		for remaining := query; ; {
			page, err := readPage(remaining)
			if err != nil {
				yield(Event{}, err)
				return
			}
			for _, event := range page.Events {
				if !yield(event, nil) {
					return
				}
			}
			if remaining.Before = page.Next; page.Next == nil {
				return
			}
		}
	}
}

// FindCameras returns every camera that has had name in an event, including renamed and deleted ones.
func (l *Log) FindCameras(name string) (cameras []media.CameraID, err error) {
	prefix := encodeNamePrefix(name)
	upper := encodeIntegers(slices.Clone(prefix), math.MaxUint64)
	err = l.database.scanRange(prefix, upper, func(_ *pebble.DB, iterator *pebble.Iterator) error {
		for iterator.First(); iterator.Valid(); iterator.Next() {
			cameras = append(cameras, media.CameraID(binary.BigEndian.Uint32(iterator.Key()[len(prefix):])))
		}
		return nil
	})
	return cameras, err
}

// FindActors returns the actors that have an event and for which isMatch is true.
func (l *Log) FindActors(isMatch func(actor string) bool) (actors []string, err error) {
	err = l.database.scanRange([]byte{keyActor}, []byte{keyActor + 1}, func(_ *pebble.DB, iterator *pebble.Iterator) error {
		for iterator.First(); iterator.Valid(); {
			length, lengthSize := binary.Uvarint(iterator.Key()[1:])
			actor := string(iterator.Key()[1+lengthSize:][:length])
			if isMatch(actor) {
				actors = append(actors, actor)
			}
			iterator.SeekGE(encodeIntegers(encodeTextPrefix(keyActor, actor), math.MaxUint64, math.MaxUint64, math.MaxUint64, 0))
		}
		return nil
	})
	return actors, err
}

// searchCursor walks the keys in [lower, upper) of one index backward.
type searchCursor struct {
	Query
	prefix, lower, upper []byte
	phrase               textmatch.Phrase
	// encodedText is a word of Text as it appears inside a JSON string. It is nil if Text also matches a label.
	encodedText []byte
	matches     []Event
	buffer      []byte
}

func newSearchCursor(query Query) *searchCursor {
	phrase := textmatch.NewPhrase(query.Text)
	var indexedCamera media.CameraID
	if len(query.Cameras) == 1 {
		indexedCamera = query.Cameras[0]
	}
	indexedActor := query.Actor
	if len(query.OtherActors) > 0 {
		indexedActor = ""
	}
	prefix := append(listIndexPrefixes(indexedCamera, indexedActor, query.Action), []byte{keyEvent})[0]
	if query.Period.End == 0 {
		query.Period.End = math.MaxInt64
	}
	end := encodeIntegers(nil, uint64(max(query.Period.End, 0)))
	if len(query.Before) > 0 && bytes.Compare(query.Before, end) < 0 {
		end = query.Before
	}
	start := query.Period.Start
	if !query.SkipsEarlierViewings {
		start = start.Add(-maxViewingLength)
	}
	quotedText, _ := json.Marshal(phrase.LongestWord) // A string always encodes.
	encodedText := quotedText[1 : len(quotedText)-1]
	if slices.ContainsFunc(slices.Collect(maps.Values(query.ActionLabels)), phrase.OccursIn) {
		encodedText = nil
	}
	return &searchCursor{
		Query:       query,
		phrase:      phrase,
		prefix:      prefix,
		lower:       encodeIntegers(slices.Clone(prefix), uint64(max(start, 0))),
		upper:       slices.Concat(prefix, end),
		encodedText: encodedText,
	}
}

func (c *searchCursor) isDone() bool { return bytes.Compare(c.lower, c.upper) >= 0 }

// scanKeys advances the cursor by keysPerScan keys, or until it has limit matches.
func (c *searchCursor) scanKeys(database *database, limit int) error {
	return database.scanRange(c.lower, c.upper, func(db *pebble.DB, iterator *pebble.Iterator) error {
		iterator.Last()
		for keyCount := 1; iterator.Valid(); keyCount++ {
			// Most of the cost of a scan is the decoding that this test avoids.
			if value := iterator.Value(); len(value) == 0 || c.encodedText == nil || c.mayContainText(value) {
				event, isMatch, err := c.testEntry(db, iterator.Key()[len(c.prefix):], value)
				if err != nil {
					return err
				}
				if isMatch {
					c.matches = append(c.matches, event)
				}
			}
			if keyCount == keysPerScan || len(c.matches) == limit {
				c.upper = slices.Clone(iterator.Key())
				return nil
			}
			iterator.Prev()
		}
		c.upper = c.lower
		return nil
	})
}

// testEntry loads and tests one event. value is empty in a secondary index.
func (c *searchCursor) testEntry(db *pebble.DB, id, value []byte) (event Event, isMatch bool, err error) {
	if len(value) == 0 {
		event, err = readEvent(db, id)
	} else {
		err = json.Unmarshal(value, &event)
	}
	if err != nil || !c.selectCamera(&event) || !c.matchesEvent(&event, c.phrase) {
		return Event{}, false, err
	}
	if isRepeated, err := isRepeatedMarker(db, &event, id); err != nil || isRepeated {
		return Event{}, false, err
	}
	if isRedundant, err := isRedundantRecovery(db, &event, id); err != nil || isRedundant {
		return Event{}, false, err
	}
	err = readViewingEnd(db, &event)
	return event, event.latestEnd() >= c.Period.Start && (event.IsUnfinished || !c.IsUnfinished), err
}

// foldedBytes maps each ASCII byte to its lower case.
var foldedBytes = func() (table [256]byte) {
	for character := range table {
		table[character] = byte(unicode.ToLower(rune(character & unicode.MaxASCII)))
	}
	return table
}()

// mayContainText is false only if value is ASCII and lacks encodedText, in lower case and without hyphens.
func (c *searchCursor) mayContainText(value []byte) bool {
	c.buffer = slices.Grow(c.buffer[:0], len(value))
	folded, length, usedBits := c.buffer[:len(value)], 0, byte(0)
	for _, character := range value {
		folded[length] = foldedBytes[character]
		if usedBits |= character; character != '-' {
			length++
		}
	}
	return usedBits > unicode.MaxASCII || bytes.Contains(folded[:length], c.encodedText)
}

// selectCamera replaces event.Cameras by the one that q selects. It returns false if q selects none of them.
func (q *Query) selectCamera(event *Event) bool {
	index := slices.IndexFunc(event.Cameras, func(camera media.CameraID) bool { return slices.Contains(q.Cameras, camera) })
	if index >= 0 {
		if event.Camera, event.Cameras = event.Cameras[index], nil; q.GetCameraName != nil {
			event.CameraName = q.GetCameraName(event.Camera)
		}
	}
	return event.Cameras == nil
}

func (q *Query) matchesEvent(event *Event, phrase textmatch.Phrase) bool {
	texts := []string{
		event.Actor, event.Action, q.ActionLabels[event.Action], event.CameraName, event.Group, event.Detail, event.Source, event.Node,
	}
	return !event.isViewingRecord() &&
		(q.Actor == "" || q.Actor == event.Actor || slices.Contains(q.OtherActors, event.Actor)) &&
		(q.Node == "" || q.Node == event.Node) &&
		(q.Action == "" || q.Action == event.Action) &&
		(len(q.Cameras) == 0 || slices.Contains(q.Cameras, event.Camera)) &&
		(q.CoversGroup == nil || q.CoversGroup(event.Group)) &&
		slices.ContainsFunc(texts, phrase.OccursIn)
}
