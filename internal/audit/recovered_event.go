package audit

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// RecoveredEventNote ends the Detail of an event that was made from a commit, because the log lacked the event of its request.
const RecoveredEventNote = "recorded from the commit; the request may have had no answer"

// IsRecovered reports whether e.Detail ends with RecoveredEventNote.
func (e *Event) IsRecovered() bool { return strings.HasSuffix(e.Detail, RecoveredEventNote) }

// isRedundantRecovery reports whether event is recovered, and db also has its original or an equal event with a lower ID.
// A node that was suspected or stopped delivers the original later.
func isRedundantRecovery(db *pebble.DB, event *Event, id []byte) (_ bool, err error) {
	if !event.IsRecovered() {
		return false, nil
	}
	prefix := append(listIndexPrefixes(event.Camera, event.Actor, event.Action), []byte{keyEvent})[0]
	iterator, err := db.NewIter(&pebble.IterOptions{
		LowerBound: encodeIntegers(slices.Clone(prefix), uint64(event.Time)),
		UpperBound: encodeIntegers(slices.Clone(prefix), uint64(event.Time)+1),
	})
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for iterator.First(); iterator.Valid(); iterator.Next() {
		otherID := iterator.Key()[len(prefix):]
		other, err := readEvent(db, otherID)
		if err != nil {
			return false, err
		}
		isSameChange := other.Node == event.Node && other.Actor == event.Actor && other.Action == event.Action &&
			other.Camera == event.Camera && other.Group == event.Group
		if isSameChange && (!other.IsRecovered() || (other.Detail == event.Detail && bytes.Compare(otherID, id) < 0)) {
			return true, nil
		}
	}
	return false, nil
}
