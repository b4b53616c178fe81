package webhook

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// retryPeriod is how long after its time an event is still sent.
	retryPeriod = 24 * time.Hour
	// deliveredLifetime is how long a delivered event and its receipts are kept, so that an index node that restarts does not send
	// it again. An alert is kept until it has expired, because the audit log would yield it again.
	deliveredLifetime = 10 * time.Minute
)

func hasExpired(eventTime, now media.Timestamp) bool { return now.Sub(eventTime) > retryPeriod }

func (o *outbox) countEntries() int { return len(o.events) + len(o.receipts) }

func (o *outbox) isPending(e *event) bool {
	for _, r := range o.receivers {
		if queue := r.lanes[e.Subject.getLane()].queues[e.Subject]; queue != nil && slices.Contains(queue.events, e) {
			return true
		}
	}
	return false
}

// pruning is the result of one call of outbox.prune.
type pruning struct {
	deleted []key
	// abandonedCounts has a key with only Endpoint and Lane.
	abandonedCounts map[key]int64
}

// abandonEvent ends the attempts for e.
func (o *outbox) abandonEvent(e *event, now clock, result *pruning) {
	for id, r := range o.receivers {
		if kind := e.Subject.getLane(); r.lanes[kind].removeEvent(e, now.local) {
			result.abandonedCounts[key{Endpoint: id, Lane: kind}]++
		}
	}
}

// deleteOldest deletes the oldest event of about, and its receipts. Deleting in that order never makes an earlier state the latest.
func (o *outbox) deleteOldest(about subject, now clock, result *pruning) {
	oldest := o.subjects[about][0]
	o.abandonEvent(oldest, now, result)
	if o.subjects[about] = slices.Delete(o.subjects[about], 0, 1); len(o.subjects[about]) == 0 {
		delete(o.subjects, about)
	}
	delete(o.events, oldest.ID)
	result.deleted = append(result.deleted, key{Event: oldest.ID})
	for id := range o.receivers {
		receipt := key{Event: oldest.ID, Endpoint: id}
		if _, exists := o.receipts[receipt]; exists {
			delete(o.receipts, receipt)
			result.deleted = append(result.deleted, receipt)
		}
	}
}

// isObsolete reports whether the oldest of a subject's events can go. The latest stays while it is the state that a later event must end.
func (o *outbox) isObsolete(events []*event, now media.Timestamp, isRegistered func(media.CameraID) bool) bool {
	oldest, lifetime := events[0], deliveredLifetime
	if oldest.Subject.Kind == subjectAlert {
		lifetime += retryPeriod
	}
	isState := len(events) == 1 && oldest.isActive() && len(o.receivers) > 0 && (oldest.Subject.Kind == subjectAlarm || isRegistered(oldest.Subject.Camera))
	return now.Sub(oldest.Time) > lifetime && !isState && !o.isPending(oldest)
}

// prune deletes what is obsolete, and then as much as leaves at most maxEntries. Every node does the same to its own copy.
func (o *outbox) prune(now clock, maxEntries int, isRegistered func(media.CameraID) bool) pruning {
	result := pruning{abandonedCounts: map[key]int64{}}
	for about, events := range o.subjects {
		for _, e := range events {
			if hasExpired(e.Time, now.cluster) {
				o.abandonEvent(e, now, &result)
			}
		}
		for o.subjects[about] != nil && o.isObsolete(o.subjects[about], now.cluster, isRegistered) {
			o.deleteOldest(about, now, &result)
		}
	}
	// This finds the receipts of an event that is kept as a state, and those whose event or webhook this node lacks.
	for receipt, eventTime := range o.receipts {
		if now.cluster.Sub(eventTime) > deliveredLifetime+retryPeriod {
			delete(o.receipts, receipt)
			result.deleted = append(result.deleted, receipt)
		}
	}
	for reportKey, stored := range o.reports {
		if o.receivers[reportKey.Endpoint] == nil && now.cluster.Sub(stored.Time) > deliveredLifetime {
			delete(o.reports, reportKey)
			result.deleted = append(result.deleted, reportKey)
		}
	}
	if o.countEntries() > maxEntries {
		o.makeRoom(now, maxEntries-maxEntries/10, &result)
	}
	return result
}

// makeRoom first deletes the delivered events of cameras, then their pending ones, and last those of alarms and alerts, each oldest first.
func (o *outbox) makeRoom(now clock, entryCount int, result *pruning) {
	for receipt := range o.receipts {
		if o.events[receipt.Event] == nil || o.receivers[receipt.Endpoint] == nil {
			delete(o.receipts, receipt)
			result.deleted = append(result.deleted, receipt)
		}
	}
	events := slices.SortedFunc(maps.Values(o.events), func(a, b *event) int { return cmp.Or(cmp.Compare(a.Time, b.Time), slices.Compare(a.ID[:], b.ID[:])) })
	for _, mayDelete := range []func(*event) bool{
		func(e *event) bool {
			return e.Subject.Kind == subjectCamera && !o.isPending(e) && (!e.isActive() || o.getLatest(e.Subject) != e)
		},
		func(e *event) bool { return e.Subject.Kind == subjectCamera },
		func(e *event) bool { return !o.isPending(e) },
		func(*event) bool { return true },
	} {
		for _, e := range events {
			if stored := o.subjects[e.Subject]; o.countEntries() > entryCount && stored != nil && stored[0] == e && mayDelete(e) {
				o.deleteOldest(e.Subject, now, result)
			}
		}
	}
}
