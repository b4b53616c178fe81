package webhook

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

const (
	// tickInterval is the precision of the delays of a lane.
	tickInterval      = 200 * time.Millisecond
	detectionInterval = time.Second
	pruneInterval     = time.Minute

	resultDelivered = "delivered"
	resultFailed    = "failed"
)

var errEndpointChanged = errors.New("the webhook was deleted or given another target")

// dispatcher connects the outbox with the table, the detectors and the network. One goroutine uses it.
type dispatcher struct {
	service  *Service
	outbox   *outbox
	senders  map[endpointID]*sender
	requests sync.WaitGroup
	finished chan attempt
	alarms   alarmDetector
	// cameras.candidates is nil while this node is not active.
	cameras              cameraDetector
	detectedAt, prunedAt time.Time
}

func newDispatcher(s *Service) *dispatcher {
	return &dispatcher{
		service: s, outbox: newOutbox(s.config.Index.Self()), senders: map[endpointID]*sender{}, finished: make(chan attempt, maxInFlight),
		alarms: alarmDetector{nodeName: s.config.NodeName}, prunedAt: time.Now(),
	}
}

func (d *dispatcher) readClock() clock { return clock{time.Now(), d.service.config.Now()} }

func (d *dispatcher) run(ctx context.Context) {
	defer d.setSenders(nil)
	defer d.requests.Wait()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case finished := <-d.finished:
			d.finishAttempt(ctx, finished)
		case <-d.service.wake:
		case <-timer.C:
		}
		timer.Reset(d.runStep(ctx))
	}
}

// runStep returns the time until the next step is due.
func (d *dispatcher) runStep(ctx context.Context) time.Duration {
	s, now := d.service, d.readClock()
	d.applyChanges(now)
	isActive := s.isActive()
	if !isActive {
		d.alarms.changedAt, d.cameras.candidates = nil, nil
	}
	if now.local.Sub(d.prunedAt) >= pruneInterval || d.outbox.countEntries() > s.config.MaxEntries {
		d.prunedAt = now.local
		d.pruneEntries(now)
	}
	if now.local.Sub(d.detectedAt) >= detectionInterval {
		if d.detectedAt = now.local; isActive {
			d.detectEvents(now)
		}
		s.deliveries.Store(new(d.outbox.describeDeliveries(now.cluster)))
	}
	if len(d.outbox.receivers) == 0 {
		return pruneInterval
	} else if !s.config.Index.IsIndexNode() {
		return detectionInterval
	}
	if isActive {
		for _, started := range d.outbox.startAttempts(d.listRunningIndexNodes(), now) {
			d.sendEvent(ctx, started, now)
		}
	}
	return tickInterval
}

// applyChanges makes the outbox follow the registry and the table.
func (d *dispatcher) applyChanges(now clock) {
	s := d.service
	entries, hasDropped := s.takeInbox()
	if hasDropped {
		d.outbox, entries = newOutbox(d.outbox.self), s.listEntries()
	}
	if s.hasEndpointsChanged.Swap(false) || hasDropped {
		var endpoints []*endpoint
		for _, row := range s.endpoints.Rows() {
			endpoints = append(endpoints, &row.Value)
		}
		d.outbox.setEndpoints(endpoints, now)
		d.setSenders(endpoints)
	}
	for _, stored := range entries {
		d.outbox.applyEntry(stored, now)
		// Another node's event may differ from what this one sees.
		if added := stored.Value.Event; added != nil && added.Subject.Kind == subjectCamera && d.cameras.candidates != nil {
			d.cameras.addCandidates(added.Subject.Camera)
		}
	}
}

func (d *dispatcher) setSenders(endpoints []*endpoint) {
	for _, previous := range d.senders {
		previous.transport.CloseIdleConnections()
	}
	clear(d.senders)
	for _, e := range endpoints {
		d.senders[e.ID] = newSender(e.NewWebhook)
	}
}

// listRunningIndexNodes includes a node behind a cut link, whose changes other nodes relay.
func (d *dispatcher) listRunningIndexNodes() []mesh.NodeID {
	service := d.service.config.Index
	return slices.DeleteFunc(slices.Clone(service.ListIndexNodes()), func(node mesh.NodeID) bool {
		return !service.GetMesh().IsReachable(node) && !mesh.IsReachedByPeer(service.GetMesh().Links(), node)
	})
}

// detectEvents runs on every index node, so that the delays have passed when another takes over. Only one publishes.
func (d *dispatcher) detectEvents(now clock) {
	config := &d.service.config
	events := d.alarms.listEvents(d.outbox, config.AlarmKinds, config.ListAlarms(), now)
	if d.cameras.candidates == nil {
		d.cameras.candidates = map[media.CameraID]time.Time{}
		for _, camera := range config.Fleet.ListCameras() {
			d.cameras.addCandidates(camera.ID)
		}
	}
	if d.cameras.addCandidates(config.Cameras.TakeConnectionChanges()...); config.Cameras.IsComplete() {
		events = append(events, d.cameras.listEvents(d.outbox, func(id media.CameraID) connection {
			state, lastContact := config.Cameras.GetConnection(id)
			return connection{config.Fleet.GetCamera(id), state, lastContact}
		}, d.service.findStart(now.cluster), now)...)
	} else {
		d.cameras.restartTimers()
	}
	if d.isReporter() {
		d.service.publishEvents(events)
	}
}

// isReporter reports whether this node is the first running index node, among those with a quorum if there is any.
func (d *dispatcher) isReporter() bool {
	config, running := &d.service.config, d.listRunningIndexNodes()
	hasQuorum := func(node mesh.NodeID) bool {
		if node == d.outbox.self {
			return config.HasQuorum()
		}
		return !config.Index.GetMesh().GetNodeState(node).Health.LacksQuorum
	}
	return len(running) > 0 && running[max(slices.IndexFunc(running, hasQuorum), 0)] == d.outbox.self
}

func (s *Service) publishEvents(events []*event) {
	entries := make([]entry, len(events))
	for position, e := range events {
		entries[position] = newEventEntry(e)
	}
	s.table.PutEntries(entries...)
}

// sendEvent does not let a new event wait for the control state. An older one may be pending on a node that was paused while its
// webhook was deleted or given another URL.
func (d *dispatcher) sendEvent(ctx context.Context, started attempt, now clock) {
	s, target := d.service, d.senders[started.endpoint.ID]
	d.requests.Go(func() {
		if now.cluster.Sub(started.event.Time) >= maxRegistryAge {
			s.refreshRegistry(ctx)
		}
		started.err = errEndpointChanged
		if row, exists := s.endpoints.Get(started.endpoint.Name); exists && row.Value.hasTargetOf(started.endpoint) {
			started.err = target.sendMessage(ctx, s.listSigningKeys(&row.Value), started.event.ID, started.event.Body, s.config.Now().Time())
		}
		select {
		case d.finished <- started:
		case <-ctx.Done():
		}
	})
}

func (d *dispatcher) finishAttempt(ctx context.Context, finished attempt) {
	s, result := d.service, resultDelivered
	if errors.Is(finished.err, errEndpointChanged) {
		finished.lane.finishAttempt(finished, time.Now()) // The outbox keeps this lane only if the change was undone at once.
		return
	} else if finished.err != nil {
		if ctx.Err() != nil {
			return // The receiver is not at fault.
		}
		result, finished.err = resultFailed, fmt.Errorf("from %s: %w", s.config.NodeName, finished.err)
		if finished.group.failureCount == 0 {
			s.config.Logger.Warn("a webhook's message failed and will be repeated", "webhook", finished.endpoint.Name, "error", finished.err)
		}
	}
	s.attemptCounts.WithLabelValues(result).Inc()
	s.table.PutEntries(d.outbox.finishAttempt(finished, d.readClock())...)
}

func (d *dispatcher) pruneEntries(now clock) {
	s := d.service
	result := d.outbox.prune(now, s.config.MaxEntries, func(id media.CameraID) bool { return s.config.Fleet.GetCamera(id) != nil })
	if s.table.DeleteKeys(result.deleted...); len(result.deleted) > 0 {
		s.isUnsaved.Store(true)
	}
	if !s.isActive() {
		return // Its receipts may be outdated.
	}
	for abandoned, count := range result.abandonedCounts {
		s.abandonedCount.Add(float64(count))
		s.config.Logger.Error("gave up events of a webhook", "webhook", d.outbox.receivers[abandoned.Endpoint].endpoint.Name, "count", count)
		s.table.PutEntries(d.outbox.editReport(abandoned.Endpoint, abandoned.Lane, now, func(r *report) { r.AbandonedCount += count }))
	}
}

// followAlerts publishes the events of the alerts in this node's audit log. Reading it may wait for a disk, which must not delay
// the events that other nodes have published.
func (s *Service) followAlerts(ctx context.Context) {
	follower := s.config.Audit.NewAlertFollower()
	for ctx.Err() == nil {
		var changed <-chan struct{}
		if s.isActive() {
			start := s.findStart(s.config.Now())
			markers, next, err := follower.ReadChanges(ctx, start)
			if changed = next; err != nil {
				s.config.Logger.Debug("cannot read the alerts for webhooks", "error", err)
			}
			for _, marker := range markers {
				events := listAlertEvents(marker, s.config.Fleet.GetCamera(marker.Added.Camera))
				s.publishEvents(slices.DeleteFunc(events, func(e *event) bool { return e.Time < start }))
			}
		}
		select {
		case <-changed:
		case <-s.wakeFollower:
		case <-time.After(detectionInterval):
		case <-ctx.Done():
		}
	}
}
