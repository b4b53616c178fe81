package audit

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/pebblemonitor"
	"example.com/fieldcam/internal/wait"
)

const (
	// heartbeatInterval is the time between two records that a process with open viewings is running.
	heartbeatInterval = 30 * time.Second
	// heartbeatValidity is how long after its last record a process may have gone on sending video.
	heartbeatValidity = 2 * heartbeatInterval
	// viewingRenewalAge is the age at which an open viewing is ended and recorded again, which bounds
	// how far before its period a search must read.
	viewingRenewalAge = 6 * time.Hour
	maxViewingLength  = viewingRenewalAge + heartbeatValidity
)

// These records replicate as events do. A search merges them into the event that started the viewing.
// A heartbeat with a Detail replaces that of its viewing.
const (
	actionViewingEnd = "viewing.end"
	actionHeartbeat  = "viewing.heartbeat"
)

// viewingID names one viewing by the random ID of the serving process and a counter.
type viewingID struct {
	Process uint64 `json:"process"`
	Number  uint64 `json:"number,omitempty"`
}

// viewingSet holds the open viewings of this process. Its mutex is taken before the Log's.
type viewingSet struct {
	mutex   sync.Mutex
	lastID  viewingID
	open    map[*Event]struct{}
	replays map[replayViewKey]*replayView
}

// StartViewing is Record for an action that lasts until end is called. A search lists the event for
// every period that overlaps the viewing, even if this process never records its end.
func (l *Log) StartViewing(event Event) (end func()) {
	end, _ = l.RequireViewings([]Event{event})
	return end
}

// RequireViewings is StartViewing for an action that must not start if the queue cannot take its events. It modifies
// events, and end must be called even after an error.
func (l *Log) RequireViewings(events []Event) (end func(), err error) {
	l.viewings.mutex.Lock()
	defer l.viewings.mutex.Unlock()
	for index := range events {
		if !l.recordViewingStart(&events[index]) {
			err = errQueueFull
		}
	}
	return sync.OnceFunc(func() {
		l.viewings.mutex.Lock()
		defer l.viewings.mutex.Unlock()
		for index := range events {
			l.recordViewingEnd(&events[index], l.config.Now())
		}
	}), err
}

// EndAbandonedViewings ends each viewing with action that an earlier process of node left open, after passing it to onAbandoned.
func (l *Log) EndAbandonedViewings(ctx context.Context, node, action string, onAbandoned func(Event)) error {
	if _, err := l.CollectEvents(ctx, Recorded); err != nil {
		return err
	}
	for event, err := range l.FetchEvents(ctx, Query{Action: action, Node: node, IsUnfinished: true}) {
		if err != nil {
			return err
		}
		if event.Viewing.Process != l.viewings.lastID.Process {
			onAbandoned(event)
			l.Record(Event{Time: event.Until, Action: actionViewingEnd, Viewing: event.Viewing})
		}
	}
	return nil
}

// RenewMovedViewings records each open viewing again whose camera is now in another group, because a search selects by
// Event.Group. describeCamera returns an empty group for an unknown camera.
func (l *Log) RenewMovedViewings(describeCamera func(media.CameraID) (name, group string)) {
	l.viewings.mutex.Lock()
	defer l.viewings.mutex.Unlock()
	for key, view := range l.viewings.replays {
		if _, group := describeCamera(key.camera); group != "" && group != view.event.Group {
			l.endReplay(key) // Its player may have gone. Otherwise the next request starts a new viewing.
		}
	}
	for event := range l.viewings.open {
		if name, group := describeCamera(event.Camera); group != "" && group != event.Group {
			event.CameraName, event.Group = name, group
			l.renewViewing(event, l.config.Now())
		}
	}
}

func (l *Log) renewViewing(event *Event, now media.Timestamp) {
	l.Record(Event{Time: now, Action: actionViewingEnd, Viewing: event.Viewing})
	event.Time = now
	l.recordViewingStart(event)
}

func (l *Log) recordViewingEnd(event *Event, end media.Timestamp) {
	delete(l.viewings.open, event)
	l.Record(Event{Time: end, Action: actionViewingEnd, Viewing: event.Viewing})
}

func (l *Log) recordViewingStart(event *Event) (isQueued bool) {
	l.viewings.open[event] = struct{}{}
	l.viewings.lastID.Number++
	event.Viewing = l.viewings.lastID
	return l.queueEvent(*event)
}

func (l *Log) sendHeartbeats(ctx context.Context) {
	for wait.Sleep(ctx, heartbeatInterval) == nil {
		l.confirmViewings()
	}
}

// confirmViewings records one heartbeat for all open viewings, and renews the old ones.
func (l *Log) confirmViewings() {
	l.viewings.mutex.Lock()
	defer l.viewings.mutex.Unlock()
	now := l.config.Now()
	if l.endIdleReplays(now); len(l.viewings.open) == 0 {
		return
	}
	l.Record(Event{Time: now, Action: actionHeartbeat, Viewing: viewingID{Process: l.viewings.lastID.Process}})
	for event := range l.viewings.open {
		if now.Sub(event.Time) >= viewingRenewalAge {
			l.renewViewing(event, now)
		}
	}
}

func (e *Event) isViewingRecord() bool {
	return e.Action == actionViewingEnd || e.Action == actionHeartbeat
}

func (id viewingID) endKey() []byte {
	return encodeIntegers([]byte{keyViewingEnd}, id.Process, id.Number)
}

func (id viewingID) detailKey() []byte {
	return encodeIntegers([]byte{keyViewingDetail}, id.Process, id.Number)
}

func (id viewingID) heartbeatKey() []byte { return encodeIntegers([]byte{keyHeartbeat}, id.Process) }

// indexViewing takes a process's records in any order, because a disk fault divides them among origins.
func indexViewing(writes *pebble.Batch, event *Event) error {
	if event.Viewing == (viewingID{}) {
		return nil
	}
	// The end of an idle replay is dated before the process's latest record.
	latest, err := pebblemonitor.ReadInteger(writes, event.Viewing.heartbeatKey())
	_ = writes.Set(event.Viewing.heartbeatKey(), encodeIntegers(nil, max(latest, uint64(event.Time))), nil)
	if event.Action == actionViewingEnd {
		end, endErr := pebblemonitor.ReadInteger(writes, event.Viewing.endKey()) // A Series ends at each of its steps.
		_ = writes.Set(event.Viewing.endKey(), encodeIntegers(nil, max(end, uint64(event.Time))), nil)
		return errors.Join(err, endErr)
	} else if event.Action == actionHeartbeat && event.Detail != "" {
		return errors.Join(err, indexViewingDetail(writes, event))
	}
	return err
}

func indexViewingDetail(writes *pebble.Batch, event *Event) error {
	timeKey := encodeIntegers([]byte{keyDetailTime}, event.Viewing.Process, event.Viewing.Number)
	latest, err := pebblemonitor.ReadInteger(writes, timeKey)
	if uint64(event.Time) >= latest {
		_ = writes.Set(timeKey, encodeIntegers(nil, uint64(event.Time)), nil)
		_ = writes.Set(event.Viewing.detailKey(), []byte(event.Detail), nil)
	}
	return err
}

// readViewingEnd sets Until, IsUnfinished and the latest Detail of an event that started a viewing.
func readViewingEnd(db *pebble.DB, event *Event) error {
	if event.Viewing == (viewingID{}) {
		return nil
	}
	if detail, err := readValue(db, event.Viewing.detailKey()); err != nil {
		return err
	} else if detail != nil {
		event.Detail = string(detail)
	}
	end, err := pebblemonitor.ReadInteger(db, event.Viewing.endKey())
	if event.IsUnfinished = end == 0; event.IsUnfinished && err == nil {
		end, err = pebblemonitor.ReadInteger(db, event.Viewing.heartbeatKey())
	}
	if event.IsUnfinished || media.Timestamp(end) > event.Time {
		event.Until = max(event.Time, media.Timestamp(end))
	}
	return err
}

// latestEnd returns the last time at which the action of a search result may have been going on.
func (e *Event) latestEnd() media.Timestamp {
	if e.IsUnfinished {
		return e.Until.Add(heartbeatValidity)
	}
	return max(e.Time, e.Until)
}
