package webhook

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

const (
	// A node leaves an event to each node before it for workingPeerDelay, in which a request of that node ends, or for
	// failingPeerDelay if that node's latest attempt has failed.
	workingPeerDelay = requestTimeout + 2*time.Second
	failingPeerDelay = time.Second
	// A webhook is failing when an event has waited failingAge and an attempt has failed since, or has waited lateAge.
	failingAge = 30 * time.Second
	lateAge    = 10 * time.Minute
)

// receiver is one webhook in an outbox.
type receiver struct {
	endpoint *endpoint
	lanes    [laneCount]*lane
}

// outbox is one node's reading of the replicated table: the events, and what each webhook still lacks of them. It does no I/O.
type outbox struct {
	self   mesh.NodeID
	events map[eventID]*event
	// subjects has the events of each subject, oldest first.
	subjects map[subject][]*event
	// receipts has the time of each receipt's event.
	receipts  map[key]media.Timestamp
	reports   map[key]value
	receivers map[endpointID]*receiver
}

func newOutbox(self mesh.NodeID) *outbox {
	return &outbox{
		self: self, events: map[eventID]*event{}, subjects: map[subject][]*event{}, receipts: map[key]media.Timestamp{},
		reports: map[key]value{}, receivers: map[endpointID]*receiver{},
	}
}

// clock is one reading of the monotonic clock, which schedules attempts, and of cluster time, which dates events.
type clock struct {
	local   time.Time
	cluster media.Timestamp
}

// setEndpoints follows the registry. A changed URL or certificate ends the backoff.
func (o *outbox) setEndpoints(endpoints []*endpoint, now clock) {
	previous := o.receivers
	o.receivers = make(map[endpointID]*receiver, len(endpoints))
	for _, e := range endpoints {
		if known := previous[e.ID]; known != nil && known.endpoint.hasTargetOf(e) {
			known.endpoint, o.receivers[e.ID] = e, known
			continue
		}
		added := &receiver{e, [laneCount]*lane{newLane(laneUrgent), newLane(laneCameras)}}
		o.receivers[e.ID] = added
		for _, stored := range o.events {
			o.addIfPending(added, stored, now)
		}
	}
}

func (o *outbox) addIfPending(r *receiver, e *event, now clock) {
	if _, isDelivered := o.receipts[key{Event: e.ID, Endpoint: r.endpoint.ID}]; !isDelivered &&
		r.endpoint.isReceiverOf(e, now.cluster) && !hasExpired(e.Time, now.cluster) {
		r.lanes[e.Subject.getLane()].addEvent(e, now.local)
	}
}

// applyEntry takes an entry that the table has stored. Entries may come in any order, and more than once.
func (o *outbox) applyEntry(stored entry, now clock) {
	r := o.receivers[stored.Key.Endpoint]
	switch added := stored.Value.Event; {
	case stored.Value.Report != nil:
		previous := cmp.Or(o.reports[stored.Key].Report, &report{})
		if o.reports[stored.Key] = stored.Value; r != nil && stored.Key.Node != o.self && stored.Value.Report.DeliveredAt > previous.DeliveredAt {
			r.lanes[stored.Key.Lane].peerDeliveredAt = now.local
		}
	case added == nil:
		o.receipts[stored.Key] = stored.Value.Time
		if delivered := o.events[stored.Key.Event]; delivered != nil && r != nil {
			r.lanes[delivered.Subject.getLane()].removeEvent(delivered, now.local)
		}
	case o.events[added.ID] == nil:
		o.events[added.ID], o.subjects[added.Subject] = added, insertByTime(o.subjects[added.Subject], added)
		for _, r := range o.receivers {
			o.addIfPending(r, added, now)
		}
	}
}

// getLatest returns the event that has the reported state of about, or nil.
func (o *outbox) getLatest(about subject) *event {
	if events := o.subjects[about]; len(events) > 0 {
		return events[len(events)-1]
	}
	return nil
}

func (o *outbox) getReport(id endpointID, kind laneKind, node mesh.NodeID) report {
	return *cmp.Or(o.reports[key{Endpoint: id, Lane: kind, Node: node}].Report, &report{})
}

// editReport returns the next version of this node's report, which it has applied.
func (o *outbox) editReport(id endpointID, kind laneKind, now clock, edit func(*report)) entry {
	own, next := key{Endpoint: id, Lane: kind, Node: o.self}, o.getReport(id, kind, o.self)
	edit(&next)
	o.reports[own] = value{Time: max(now.cluster, o.reports[own].Time+1), Report: &next}
	return entry{Key: own, Value: o.reports[own]}
}

// computeDelay returns how long this node leaves the events of a lane to the other running index nodes. The node that has delivered
// last comes first, so a lane stays with a node that reaches the receiver.
func (o *outbox) computeDelay(id endpointID, kind laneKind, running []mesh.NodeID) (delay time.Duration) {
	own := o.getReport(id, kind, o.self)
	for _, node := range running {
		switch other := o.getReport(id, kind, node); {
		case cmp.Or(cmp.Compare(other.DeliveredAt, own.DeliveredAt), cmp.Compare(o.self, node)) <= 0:
		case other.IsFailing:
			delay += failingPeerDelay
		default:
			delay += workingPeerDelay
		}
	}
	return delay
}

// attempt is one request.
type attempt struct {
	endpoint *endpoint
	lane     *lane
	group    *retryGroup
	event    *event
	err      error
}

// startAttempts returns the requests that this node should start now. running has the index nodes that may be sending.
func (o *outbox) startAttempts(running []mesh.NodeID, now clock) (attempts []attempt) {
	for id, r := range o.receivers {
		for kind, l := range r.lanes {
			if l.pendingCount == 0 {
				continue
			}
			delay := o.computeDelay(id, laneKind(kind), running)
			for next := l.startAttempt(now.local, delay); next.event != nil; next = l.startAttempt(now.local, delay) {
				next.endpoint = r.endpoint
				attempts = append(attempts, next)
			}
		}
	}
	return attempts
}

// finishAttempt returns the entries that tell the other nodes of the outcome, which it has applied.
func (o *outbox) finishAttempt(finished attempt, now clock) (entries []entry) {
	id := finished.endpoint.ID
	if finished.err == nil {
		entries = append(entries, entry{Key: key{Event: finished.event.ID, Endpoint: id}, Value: value{Time: finished.event.Time}})
		o.applyEntry(entries[0], now)
	}
	finished.lane.finishAttempt(finished, now.local)
	return append(entries, o.editReport(id, finished.lane.kind, now, func(r *report) {
		if r.IsFailing = finished.err != nil; r.IsFailing {
			r.FailedAt, r.Error = now.cluster, finished.err.Error()
		} else {
			r.DeliveredAt, r.DeliveredCount = now.cluster, r.DeliveredCount+1
		}
	}))
}

// describeDeliveries sums the lanes of each webhook, and the reports of all nodes.
func (o *outbox) describeDeliveries(now media.Timestamp) map[endpointID]client.WebhookDelivery {
	deliveries, keys := make(map[endpointID]client.WebhookDelivery, len(o.receivers)), slices.Collect(maps.Keys(o.reports))
	for id, r := range o.receivers {
		var d client.WebhookDelivery
		for kind, l := range r.lanes {
			var failedAt media.Timestamp
			var abandonedCount int64 // Every index node abandons the same events.
			for _, reportKey := range keys {
				if reportKey.Endpoint != id || reportKey.Lane != laneKind(kind) {
					continue
				}
				other := o.reports[reportKey].Report
				d.DeliveredCount, d.LastDeliveredAt = d.DeliveredCount+other.DeliveredCount, max(d.LastDeliveredAt, other.DeliveredAt)
				if failedAt, abandonedCount = max(failedAt, other.FailedAt), max(abandonedCount, other.AbandonedCount); other.FailedAt > d.LastErrorAt {
					d.LastErrorAt, d.LastError = other.FailedAt, other.Error
				}
			}
			d.PendingCount, d.AbandonedCount = d.PendingCount+l.pendingCount, d.AbandonedCount+abandonedCount
			if oldest := l.findOldest(); oldest != 0 {
				d.OldestPendingAt = min(cmp.Or(d.OldestPendingAt, oldest), oldest)
				d.Failing = d.Failing || now.Sub(oldest) >= lateAge || now.Sub(oldest) >= failingAge && failedAt >= oldest
			}
		}
		deliveries[id] = d
	}
	return deliveries
}
