package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"example.com/fieldcam/internal/media"
)

// keysPerScan bounds the time for which a search holds the database open.
const keysPerScan = 256

// Query selects events. Zero fields match every event.
type Query struct {
	// A zero Period.End means no upper bound.
	Period        media.TimeRange
	Actor, Action string
	Camera        media.CameraID
	// Text matches any part of any text field, in any letter case.
	Text string
	// Before continues a search after the Match with this ID.
	Before []byte
	// CoversGroup, if set, limits the events by Event.Group.
	CoversGroup func(group string) bool
}

// Match is an event and its ID, which is the same on every node.
type Match struct {
	Event
	ID []byte
}

// Search returns the matching events in this node's copy, newest first. An error is the last value.
func (l *Log) Search(ctx context.Context, query Query) iter.Seq2[Match, error] {
	return func(yield func(Match, error) bool) {
		for cursor := newSearchCursor(query); !cursor.isDone(); {
			var matches []Match
			err := ctx.Err()
			if err == nil {
				matches, err = cursor.scanKeys(l.database)
			}
			if err != nil {
				yield(Match{}, err)
				return
			}
			for _, match := range matches {
				if !yield(match, nil) {
					return
				}
			}
		}
	}
}

// searchCursor walks the keys in [lower, upper) of one index backward.
type searchCursor struct {
	Query
	prefix, lower, upper []byte
	// encodedText is Text as it appears inside a JSON string.
	encodedText []byte
}

func newSearchCursor(query Query) *searchCursor {
	query.Text = strings.ToLower(query.Text)
	prefix := append(listIndexPrefixes(query.Camera, query.Actor, query.Action), []byte{keyEvent})[0]
	if query.Period.End == 0 {
		query.Period.End = math.MaxInt64
	}
	end := encodeIntegers(nil, uint64(max(query.Period.End, 0)))
	if len(query.Before) > 0 && bytes.Compare(query.Before, end) < 0 {
		end = query.Before
	}
	quotedText, _ := json.Marshal(query.Text) // A string always encodes.
	return &searchCursor{
		Query:       query,
		prefix:      prefix,
		lower:       encodeIntegers(slices.Clone(prefix), uint64(max(query.Period.Start, 0))),
		upper:       slices.Concat(prefix, end),
		encodedText: quotedText[1 : len(quotedText)-1],
	}
}

func (c *searchCursor) isDone() bool { return bytes.Compare(c.lower, c.upper) >= 0 }

// scanKeys advances the cursor by at most keysPerScan keys.
func (c *searchCursor) scanKeys(database *database) ([]Match, error) {
	var matches []Match
	err := database.scanRange(c.lower, c.upper, func(db *pebble.DB, iterator *pebble.Iterator) error {
		iterator.Last()
		for keyCount := 1; iterator.Valid(); keyCount++ {
			id := iterator.Key()[len(c.prefix):]
			event, isMatch, err := c.testEntry(db, id, iterator.Value())
			if err != nil {
				return err
			}
			if isMatch {
				matches = append(matches, Match{Event: event, ID: slices.Clone(id)})
			}
			if keyCount == keysPerScan {
				c.upper = slices.Clone(iterator.Key())
				return nil
			}
			iterator.Prev()
		}
		c.upper = c.lower
		return nil
	})
	return matches, err
}

// testEntry loads and tests one event. value is empty in a secondary index.
func (c *searchCursor) testEntry(db *pebble.DB, id, value []byte) (event Event, isMatch bool, err error) {
	switch {
	case len(value) == 0:
		event, err = readEvent(db, id)
	case c.Text != "" && !bytes.Contains(bytes.ToLower(value), c.encodedText):
		return Event{}, false, nil // Most of the cost of a scan is the decoding that this avoids.
	default:
		err = json.Unmarshal(value, &event)
	}
	return event, c.matchesEvent(event), err
}

func (q Query) matchesEvent(event Event) bool {
	containsText := func(field string) bool { return strings.Contains(strings.ToLower(field), q.Text) }
	return (q.Actor == "" || q.Actor == event.Actor) &&
		(q.Action == "" || q.Action == event.Action) &&
		(q.CoversGroup == nil || q.CoversGroup(event.Group)) &&
		slices.ContainsFunc([]string{event.Actor, event.Action, event.CameraName, event.Group, event.Detail, event.Source, event.Node}, containsText)
}
