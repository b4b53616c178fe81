package audit

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

const (
	// alertPollTimeout bounds how long an index node that sends heartbeats, but does not answer, delays an alert.
	alertPollTimeout      = alertPollPeriod + time.Second
	minAlertRetryInterval = 50 * time.Millisecond
	maxAlertRetryInterval = time.Second
	// deliveryMargin exceeds the time in which an alert that is not cut off reaches the subscribers.
	deliveryMargin = 10 * time.Second
	// closedAlertLifetime is how long a node ignores an index node that has yet to receive an acknowledgement.
	closedAlertLifetime = time.Minute
)

// AlertView is the state of the open alerts at one node.
type AlertView struct {
	// Alerts has the events that raised the unacknowledged alerts, ordered by camera. It must not be modified.
	Alerts []*Event
	// IsLocal means that no index node answers, so that the view misses what happens at other nodes.
	IsLocal bool
	// Changed is closed when there is a later view.
	Changed <-chan struct{}
}

// alertSubscription is a node's one subscription to the open alerts of the fleet, for all of its consoles and cameras.
type alertSubscription struct {
	log  *Log
	poll index.Call[alertPoll, alertChanges]

	// Only run uses these. unlisted has the open alerts that the feed of cursor has not listed.
	cursor   feedCursor
	open     map[alertID]*Event
	unlisted map[alertID]struct{}
	closedAt map[alertID]time.Time
	// answeredAt is the cluster time of the last answer of an index node, or 0.
	answeredAt media.Timestamp

	mutex   sync.Mutex // A leaf lock.
	view    AlertView
	changed chan struct{}
	// refreshed, if not nil, is closed once the view includes a poll that starts later. interrupt ends a poll that is being held.
	refreshed chan struct{}
	interrupt context.CancelFunc
}

func newAlertSubscription(l *Log) *alertSubscription {
	s := &alertSubscription{
		log: l, poll: index.NewCall(l.config.Index, alertPollMethod, alertPollTimeout, l.serveAlertPoll),
		open: map[alertID]*Event{}, unlisted: map[alertID]struct{}{}, closedAt: map[alertID]time.Time{}, changed: make(chan struct{}),
	}
	s.view = AlertView{IsLocal: true, Changed: s.changed}
	return s
}

// GetOpenAlerts returns the latest view of the whole fleet's alerts. It does not block.
func (l *Log) GetOpenAlerts() AlertView {
	l.alerts.mutex.Lock()
	defer l.alerts.mutex.Unlock()
	return l.alerts.view
}

// FindOpenAlert returns the event that raised an alert of GetOpenAlerts, or nil.
func (l *Log) FindOpenAlert(camera media.CameraID, number uint64) *Event {
	alerts := l.GetOpenAlerts().Alerts
	if position, exists := slices.BinarySearchFunc(alerts, &Event{Camera: camera, Marker: MarkerReference{Number: number}}, compareAlerts); exists {
		return alerts[position]
	}
	return nil
}

// RefreshOpenAlerts waits until GetOpenAlerts has every alert and acknowledgement that was confirmed before the call,
// or is local. It fails if the reachable index nodes are being refilled.
func (l *Log) RefreshOpenAlerts(ctx context.Context) error {
	if _, err := l.CollectEvents(ctx, Confirmed); err != nil {
		return err
	}
	s := l.alerts
	s.mutex.Lock()
	if s.refreshed == nil {
		s.refreshed = make(chan struct{})
	}
	refreshed := s.refreshed
	if s.interrupt != nil {
		s.interrupt()
	}
	s.mutex.Unlock()
	select {
	case <-refreshed:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// FollowAlertedCameras calls receive with the cameras that have an unacknowledged alert, at each change until ctx ends.
func (l *Log) FollowAlertedCameras(ctx context.Context, receive func([]media.CameraID)) error {
	for {
		view := l.GetOpenAlerts()
		var cameras []media.CameraID
		for _, alert := range view.Alerts {
			cameras = append(cameras, alert.Camera)
		}
		receive(slices.Compact(cameras))
		select {
		case <-view.Changed:
		case <-ctx.Done():
			return nil
		}
	}
}

func (s *alertSubscription) run(ctx context.Context) {
	for retryInterval := minAlertRetryInterval; ctx.Err() == nil; {
		polling, interrupt := context.WithCancel(ctx)
		s.mutex.Lock()
		refreshed, isImmediate := s.refreshed, s.refreshed != nil || s.view.IsLocal
		if s.refreshed, s.interrupt = nil, interrupt; refreshed != nil {
			s.interrupt = nil
		}
		s.mutex.Unlock()
		err := s.followFeed(polling, isImmediate)
		var localChange <-chan struct{}
		if err != nil && polling.Err() == nil {
			s.log.config.Logger.Debug("cannot follow the open alerts", "error", err)
			localChange = s.followLocalCopy()
		}
		if refreshed != nil {
			close(refreshed)
			s.mutex.Lock()
			if s.interrupt = interrupt; s.refreshed != nil {
				interrupt()
			}
			s.mutex.Unlock()
		}
		if localChange == nil {
			retryInterval = minAlertRetryInterval
		} else {
			select {
			case <-localChange:
				_ = wait.Sleep(polling, coalescingInterval)
			case <-time.After(retryInterval):
				retryInterval = min(2*retryInterval, maxAlertRetryInterval)
			case <-polling.Done():
			}
		}
		interrupt()
	}
}

// followFeed applies one answer of an index node. After a snapshot it also asks about the alerts that this lacks.
func (s *alertSubscription) followFeed(ctx context.Context, isImmediate bool) error {
	changes, err := s.poll(ctx, alertPoll{Cursor: s.cursor, Unlisted: slices.Collect(maps.Keys(s.unlisted)), IsImmediate: isImmediate})
	if err != nil {
		return err
	}
	s.cursor, s.answeredAt = changes.Cursor, s.log.config.Now()
	maps.DeleteFunc(s.closedAt, func(_ alertID, closedAt time.Time) bool { return time.Since(closedAt) > closedAlertLifetime })
	if changes.IsSnapshot {
		for id := range s.open {
			s.unlisted[id] = struct{}{}
		}
	}
	for _, alert := range changes.Opened {
		delete(s.unlisted, getAlertID(alert))
	}
	needsCheck := changes.IsSnapshot && len(s.unlisted) > 0
	if s.publishChanges(changes, needsCheck && s.view.IsLocal); needsCheck {
		return s.followFeed(ctx, true)
	}
	return nil
}

// followLocalCopy applies what this node holds, and returns a channel that is closed when that changes. It skips
// the alerts from before the last answer of an index node, whose acknowledgements this node may never have held. A process that
// has had no answer takes them all, but only once its links have had deliveryMargin to open.
func (s *alertSubscription) followLocalCopy() <-chan struct{} {
	var changes alertChanges
	alerts, changed, _ := s.log.database.getOpenAlerts() // A failed copy adds nothing.
	earliest := s.answeredAt.Add(-deliveryMargin)
	if age := time.Since(s.log.openedAt); s.answeredAt == 0 && age < deliveryMargin {
		earliest = s.log.config.Now().Add(-age)
	}
	for _, alert := range alerts {
		if alert.Time >= earliest {
			changes.Opened = append(changes.Opened, alert)
		}
	}
	changes.Closed, _ = s.log.database.filterAcknowledged(slices.Collect(maps.Keys(s.open)))
	for id, alert := range s.open {
		if alert.Marker.Press != 0 && s.log.database.isPressAcknowledged(alert.Marker.Press) {
			changes.Closed = append(changes.Closed, id)
		}
	}
	s.cursor = feedCursor{} // The next answer is a snapshot, which finds the alerts that were added here.
	s.publishChanges(changes, true)
	return changed
}

func (s *alertSubscription) publishChanges(changes alertChanges, isLocal bool) {
	hasChanged := false
	for _, alert := range changes.Opened {
		if id := getAlertID(alert); s.open[id] == nil && s.closedAt[id].IsZero() {
			s.open[id], hasChanged = alert, true
		}
	}
	for _, id := range changes.Closed {
		s.closedAt[id], hasChanged = time.Now(), hasChanged || s.open[id] != nil
		delete(s.open, id)
		delete(s.unlisted, id)
	}
	alerts := s.view.Alerts
	if hasChanged {
		alerts = slices.SortedFunc(maps.Values(s.open), compareAlerts)
	} else if isLocal == s.view.IsLocal {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.changed)
	s.changed = make(chan struct{})
	s.view = AlertView{Alerts: alerts, IsLocal: isLocal, Changed: s.changed}
}
