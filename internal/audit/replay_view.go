package audit

import (
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// replayRequestInterval is the longest time between two requests of a player that is on screen.
	replayRequestInterval = 10 * time.Second
	// replayIdleTimeout exceeds one minute, the interval to which browsers slow the timers of a hidden page.
	replayIdleTimeout = 90 * time.Second
)

// replayViewKey identifies one camera in one player of an account.
type replayViewKey struct {
	actor, playerID string
	camera          media.CameraID
}

// replayView is a viewing that consists of many requests.
type replayView struct {
	event *Event
	// period is the union of the requested footage, which is contiguous.
	period        media.TimeRange
	lastRequestAt media.Timestamp
	isPermitted   func() bool
}

// ContinueReplay records a player's request for the footage in period. A request that overlaps or adjoins the player's
// earlier ones extends their viewing; any other starts a new one. formatDetail gives the Event.Detail for a viewing's footage.
// isPermitted reports, without blocking, whether the account may still see it.
func (l *Log) ContinueReplay(event Event, playerID string, period media.TimeRange, formatDetail func(media.TimeRange) string, isPermitted func() bool) {
	l.viewings.mutex.Lock()
	defer l.viewings.mutex.Unlock()
	key := replayViewKey{event.Actor, playerID, event.Camera}
	view := l.viewings.replays[key]
	if view == nil || period.End < view.period.Start || period.Start > view.period.End {
		l.endReplay(key)
		event.Detail = formatDetail(period)
		l.viewings.replays[key] = &replayView{event: &event, period: period, lastRequestAt: event.Time, isPermitted: isPermitted}
		l.recordViewingStart(&event)
		return
	}
	view.lastRequestAt, view.isPermitted = event.Time, isPermitted
	if union := (media.TimeRange{Start: min(period.Start, view.period.Start), End: max(period.End, view.period.End)}); union != view.period {
		view.period, view.event.Detail = union, formatDetail(union)
		l.Record(Event{Time: l.config.Now(), Action: actionHeartbeat, Viewing: view.event.Viewing, Detail: view.event.Detail})
	}
}

// EndReplay ends the viewing that ContinueReplay started, if this process has one.
func (l *Log) EndReplay(actor, playerID string, camera media.CameraID) {
	l.viewings.mutex.Lock()
	defer l.viewings.mutex.Unlock()
	l.endReplay(replayViewKey{actor, playerID, camera})
}

// EndForbiddenReplays ends the viewings whose accounts have lost access, and so cannot report the end.
func (l *Log) EndForbiddenReplays() {
	l.viewings.mutex.Lock()
	defer l.viewings.mutex.Unlock()
	for key, view := range l.viewings.replays {
		if !view.isPermitted() {
			l.endReplay(key)
		}
	}
}

func (l *Log) endReplay(key replayViewKey) {
	if view := l.viewings.replays[key]; view != nil {
		delete(l.viewings.replays, key)
		l.recordViewingEnd(view.event, min(l.config.Now(), view.lastRequestAt.Add(replayRequestInterval)))
	}
}

func (l *Log) endIdleReplays(now media.Timestamp) {
	for key, view := range l.viewings.replays {
		if now.Sub(view.lastRequestAt) >= replayIdleTimeout {
			l.endReplay(key)
		}
	}
}
