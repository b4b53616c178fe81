package audit

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.com/fieldcam/internal/cluster/rpc"
	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/media"
)

const (
	// alertPollPeriod is how long an index node holds a poll for which it has no change.
	alertPollPeriod = 500 * time.Millisecond
	// maxFeedChanges bounds the history of a feed. A subscriber that is further behind gets all open alerts.
	maxFeedChanges = 256
)

var alertPollMethod = rpc.Method[alertPoll, alertChanges]{Path: "/audit/v2/alerts", MaxRequestBytes: maxRequestBytes}

// alertID identifies a marker.
type alertID struct {
	_      struct{} `cbor:",toarray"`
	Camera media.CameraID
	Number uint64
}

func getAlertID(event *Event) alertID {
	return alertID{Camera: event.Camera, Number: event.Marker.Number}
}

func compareAlerts(a, b *Event) int {
	return cmp.Or(cmp.Compare(a.Camera, b.Camera), cmp.Compare(a.Marker.Number, b.Marker.Number))
}

// feedCursor counts the changes of one process's feed.
type feedCursor struct{ Feed, Count uint64 }

// alertPoll asks for the changes that follow Cursor, and for those of Unlisted that are acknowledged.
type alertPoll struct {
	Cursor feedCursor
	// Unlisted has the subscriber's open alerts that the feed has not listed.
	Unlisted []alertID `cbor:",omitempty"`
	// IsImmediate asks for an answer even if nothing has changed.
	IsImmediate bool `cbor:",omitempty"`
}

// alertChanges closes only alerts that are acknowledged, so an index node that lags hides none.
type alertChanges struct {
	Cursor feedCursor
	// IsSnapshot means that Opened has all open alerts of the index node.
	IsSnapshot bool      `cbor:",omitempty"`
	Opened     []*Event  `cbor:",omitempty"`
	Closed     []alertID `cbor:",omitempty"`
}

// alertFeed numbers the changes of the open alerts in this node's copy. Each is computed once for all subscribers.
type alertFeed struct {
	mutex  sync.Mutex
	cursor feedCursor
	open   []*Event
	// history ends with the change that led to cursor. loadedAt is the cache's channel for open.
	history  []alertChanges
	loadedAt <-chan struct{}
}

// serveAlertPoll runs on an index node.
func (l *Log) serveAlertPoll(ctx context.Context, poll alertPoll) (alertChanges, error) {
	for expired := time.After(alertPollPeriod); ; {
		// A copy that is being refilled may have an old alert without its acknowledgement. That can begin while the poll is held.
		if _, err := l.catchUp(ctx, Stored, index.Cursors{}); err != nil {
			return alertChanges{}, err
		}
		if time.Since(l.openedAt) < deliveryMargin && l.config.Index.IsOnlyReachableIndexNode() {
			return alertChanges{}, index.ErrMerging // Its links are still opening.
		}
		changes, changed, err := l.feed.readChanges(l.database, poll.Cursor)
		if err != nil {
			return changes, err
		}
		closed, err := l.database.filterAcknowledged(poll.Unlisted)
		if changes.Closed = append(changes.Closed, closed...); err != nil || poll.IsImmediate || changes.Cursor != poll.Cursor || len(closed) > 0 {
			return changes, err
		}
		select {
		case <-changed:
		case <-expired:
			return changes, nil
		case <-ctx.Done():
			return changes, context.Cause(ctx)
		}
	}
}

// readChanges returns what follows cursor, and a channel that is closed when more may follow.
func (f *alertFeed) readChanges(d *database, cursor feedCursor) (changes alertChanges, changed <-chan struct{}, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.refresh(d); err != nil {
		return changes, nil, err
	}
	changes.Cursor = f.cursor
	missedCount := f.cursor.Count - cursor.Count
	if changes.IsSnapshot = cursor.Feed != f.cursor.Feed || missedCount > uint64(len(f.history)); changes.IsSnapshot {
		changes.Opened = f.open
		return changes, f.loadedAt, nil
	}
	for _, change := range f.history[uint64(len(f.history))-missedCount:] {
		changes.Opened, changes.Closed = append(changes.Opened, change.Opened...), append(changes.Closed, change.Closed...)
	}
	return changes, f.loadedAt, nil
}

func (f *alertFeed) refresh(d *database) error {
	open, changed, err := d.getOpenAlerts()
	if err != nil || changed == f.loadedAt {
		return err
	}
	var change alertChanges
	var missing []alertID
	for _, alert := range open {
		if _, isKnown := slices.BinarySearchFunc(f.open, alert, compareAlerts); !isKnown {
			change.Opened = append(change.Opened, alert)
		}
	}
	for _, alert := range f.open {
		if _, isOpen := slices.BinarySearchFunc(open, alert, compareAlerts); !isOpen {
			missing = append(missing, getAlertID(alert))
		}
	}
	if change.Closed, err = d.filterAcknowledged(missing); err != nil {
		return err
	}
	// If the copy has lost alerts, the feed would never report their acknowledgements.
	if f.cursor.Feed == 0 || len(change.Closed) < len(missing) {
		f.cursor, f.history = feedCursor{Feed: rand.Uint64() | 1}, nil
	} else if len(change.Opened)+len(change.Closed) > 0 {
		f.history = append(f.history[max(0, len(f.history)+1-maxFeedChanges):], change)
		f.cursor.Count++
	}
	f.open, f.loadedAt = open, changed
	return nil
}

// filterAcknowledged returns those of alerts that this node's copy has an acknowledgement of.
func (d *database) filterAcknowledged(alerts []alertID) (acknowledged []alertID, err error) {
	err = d.runOperation(func(db *pebble.DB) error {
		for _, alert := range alerts {
			id, err := readValue(db, encodeCameraKey(keyAcknowledgement, alert.Camera, alert.Number))
			if err != nil {
				return err
			}
			if id != nil {
				acknowledged = append(acknowledged, alert)
			}
		}
		return nil
	})
	return acknowledged, err
}

// isPressAcknowledged reports whether this node's copy has an acknowledgement of any alert of press.
func (d *database) isPressAcknowledged(press media.PressID) (isAcknowledged bool) {
	_ = d.runOperation(func(db *pebble.DB) error { // A failed copy has none.
		id, err := readValue(db, encodePressKey(keyPressAcknowledgement, press))
		isAcknowledged = id != nil
		return err
	})
	return isAcknowledged
}
