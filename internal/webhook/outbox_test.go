package webhook

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

const modelStep = 100 * time.Millisecond

var (
	errRefused = errors.New("refused")
	testStart  = clock{time.Unix(1_800_000_000, 0), media.NewTimestamp(time.Unix(1_800_000_000, 0))}
)

func (c clock) add(duration time.Duration) clock {
	return clock{c.local.Add(duration), c.cluster.Add(duration)}
}

func newTestEndpoint() *endpoint {
	return &endpoint{ID: 1, NewWebhook: client.NewWebhook{Events: client.ListWebhookEventTypes(), Groups: []string{"*"}}}
}

func newTestOutbox(self mesh.NodeID) *outbox {
	o := newOutbox(self)
	o.setEndpoints([]*endpoint{newTestEndpoint()}, testStart)
	return o
}

func isAnyRegistered(media.CameraID) bool { return true }

// request is one attempt as the receiver of a model sees it.
type request struct {
	attempt
	node             mesh.NodeID
	startedAt, endAt time.Time
}

// model has the outboxes of three index nodes, in virtual time. An entry reaches the other running nodes in the next step.
type model struct {
	now clock
	// outboxes has no entry for a node that is down.
	outboxes map[mesh.NodeID]*outbox
	// answer returns the outcome of a request, and its duration.
	answer            func(mesh.NodeID, *event) (time.Duration, error)
	table, inTransit  []entry
	inFlight, history []request
}

func newModel() *model {
	m := &model{now: testStart, outboxes: map[mesh.NodeID]*outbox{}, answer: func(mesh.NodeID, *event) (time.Duration, error) { return 0, nil }}
	for node := range mesh.NodeID(3) {
		m.startNode(node + 1)
	}
	return m
}

func (m *model) startNode(node mesh.NodeID) {
	m.outboxes[node] = newTestOutbox(node)
	for _, stored := range m.table {
		m.outboxes[node].applyEntry(stored, m.now)
	}
}

// killNode loses the outcomes of its requests, which the receiver has still seen.
func (m *model) killNode(node mesh.NodeID) {
	delete(m.outboxes, node)
	m.inFlight = slices.DeleteFunc(m.inFlight, func(r request) bool { return r.node == node })
}

func (m *model) addEvent(kind subjectKind, camera media.CameraID) *event {
	eventType := map[subjectKind]client.WebhookEventType{subjectAlert: client.WebhookAlertRaised, subjectCamera: client.WebhookCameraOnline}[kind]
	m.now = m.now.add(time.Microsecond)
	added := &event{ID: newEventID(m.now.cluster), Subject: subject{Kind: kind, Camera: camera}, Type: eventType, Time: m.now.cluster}
	m.inTransit = append(m.inTransit, newEventEntry(added))
	return added
}

func (m *model) runFor(duration time.Duration) {
	for range duration / modelStep {
		m.now = m.now.add(modelStep)
		var running []mesh.NodeID
		for node := range mesh.NodeID(4) {
			if o := m.outboxes[node]; o != nil {
				running = append(running, node)
				for _, stored := range m.inTransit {
					o.applyEntry(stored, m.now)
				}
			}
		}
		m.table, m.inTransit = append(m.table, m.inTransit...), nil
		m.inFlight = slices.DeleteFunc(m.inFlight, func(r request) bool {
			if r.endAt.After(m.now.local) {
				return false
			}
			m.inTransit = append(m.inTransit, m.outboxes[r.node].finishAttempt(r.attempt, m.now)...)
			return true
		})
		for _, node := range running {
			for _, started := range m.outboxes[node].startAttempts(running, m.now) {
				duration, err := m.answer(node, started.event)
				started.err = err
				sent := request{started, node, m.now.local, m.now.local.Add(duration)}
				m.inFlight, m.history = append(m.inFlight, sent), append(m.history, sent)
			}
		}
	}
}

func (m *model) listAccepted(e *event) []request {
	return slices.DeleteFunc(slices.Clone(m.history), func(r request) bool { return r.event != e || r.err != nil })
}

// measureDelay returns the time from e to the start of its only accepted request.
func (m *model) measureDelay(t *testing.T, e *event) time.Duration {
	accepted := m.listAccepted(e)
	require.Len(t, accepted, 1)
	return accepted[0].startedAt.Sub(e.Time.Time())
}

func TestEveryEventIsDeliveredInTheOrderOfItsSubjectThroughRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		random, m := rand.New(rand.NewPCG(seed, 1)), newModel()
		var isCut [4]bool
		var isDown bool
		m.answer = func(node mesh.NodeID, _ *event) (time.Duration, error) {
			if isCut[node] {
				return connectTimeout, errRefused
			} else if isDown || random.IntN(10) == 0 {
				return time.Duration(random.IntN(2)) * requestTimeout, errRefused
			}
			return time.Duration(random.Int64N(int64(time.Second))), nil
		}
		var events []*event
		for range 100 {
			switch node := mesh.NodeID(1 + random.IntN(3)); random.IntN(10) {
			case 0:
				isCut[node] = !isCut[node]
			case 1:
				isDown = !isDown
			case 2:
				if m.outboxes[node] == nil {
					m.startNode(node)
				} else if len(m.outboxes) > 1 {
					m.killNode(node)
				}
			default:
				events = append(events, m.addEvent([]subjectKind{subjectAlert, subjectCamera}[random.IntN(2)], media.CameraID(random.IntN(10))))
			}
			m.runFor(time.Duration(random.Int64N(int64(3 * time.Second))))
		}
		isCut, isDown = [4]bool{}, false
		m.runFor(5 * time.Minute)

		acceptedAt := map[subject]time.Time{}
		for _, e := range events {
			accepted := m.listAccepted(e)
			require.NotEmpty(t, accepted, "seed %d", seed)
			require.False(t, accepted[0].startedAt.Before(acceptedAt[e.Subject]), "seed %d: an event has overtaken an earlier one", seed)
			acceptedAt[e.Subject] = accepted[0].startedAt
		}
		for _, o := range m.outboxes {
			require.Zero(t, o.describeDeliveries(m.now.cluster)[1].PendingCount, "seed %d", seed)
		}
	}
}

func TestSlowReceiverGetsEachEventOnceAndAnAlertBeforeTheBacklogOfCameras(t *testing.T) {
	m := newModel()
	m.answer = func(mesh.NodeID, *event) (time.Duration, error) { return requestTimeout - time.Second, nil }
	for camera := range media.CameraID(200) {
		m.addEvent(subjectCamera, camera)
	}
	m.runFor(time.Minute)
	alert := m.addEvent(subjectAlert, 1)
	m.runFor(5 * time.Minute)
	assert.LessOrEqual(t, m.measureDelay(t, alert), modelStep)
	assert.Len(t, m.history, 201)
}

func TestReceiverThatIsDownGetsFewRequestsAndThenEveryEvent(t *testing.T) {
	m := newModel()
	m.answer = func(mesh.NodeID, *event) (time.Duration, error) { return 0, errRefused }
	for camera := range media.CameraID(1000) {
		m.addEvent(subjectCamera, camera)
		m.addEvent(subjectAlert, camera%20)
	}
	m.runFor(failingAge - time.Second)
	assert.False(t, m.outboxes[2].describeDeliveries(m.now.cluster)[1].Failing)
	m.runFor(time.Minute)
	delivery := m.outboxes[2].describeDeliveries(m.now.cluster)[1]
	assert.Equal(t, []any{true, 2000, "refused"}, []any{delivery.Failing, delivery.PendingCount, delivery.LastError})
	m.history = nil
	m.runFor(10 * time.Minute)
	assert.LessOrEqual(t, len(m.history), 3*int(laneCount)*int(10*time.Minute/(maxBackoff*3/4)+1))

	m.answer = newModel().answer
	alert := m.addEvent(subjectAlert, 99)
	m.runFor(2 * time.Minute)
	assert.LessOrEqual(t, m.measureDelay(t, alert), modelStep)
	delivery = m.outboxes[2].describeDeliveries(m.now.cluster)[1]
	assert.Equal(t, []any{false, 0}, []any{delivery.Failing, delivery.PendingCount})
}

func TestRefusedEventDelaysOnlyItsOwnSubject(t *testing.T) {
	m := newModel()
	refused := m.addEvent(subjectAlert, 1)
	m.answer = func(_ mesh.NodeID, e *event) (time.Duration, error) {
		if e == refused {
			return 0, errRefused
		}
		return 0, nil
	}
	successor := m.addEvent(subjectAlert, 1)
	for camera := range media.CameraID(20) {
		m.runFor(7 * time.Second)
		other := m.addEvent(subjectAlert, camera+2)
		m.runFor(3 * time.Second)
		assert.LessOrEqual(t, m.measureDelay(t, other), modelStep)
	}
	assert.Empty(t, m.listAccepted(successor))
	assert.True(t, m.outboxes[1].describeDeliveries(m.now.cluster)[1].Failing)
}

func TestRefusedEventsDoNotDelayTheRepetitionOfAnother(t *testing.T) {
	for _, test := range []struct {
		name          string
		kind          subjectKind
		status        statusError
		outage, limit time.Duration
	}{
		{"brief outage", subjectAlert, 400, 4 * time.Second, 4 * time.Second},
		{"brief outage after status 500", subjectAlert, 500, 4 * time.Second, 4 * time.Second},
		{"long outage", subjectAlert, 400, 10 * time.Minute, maxBackoff + modelStep},
		{"brief outage of cameras", subjectCamera, 400, 4 * time.Second, 4 * time.Second},
		{"no outage of cameras", subjectCamera, 400, 0, 2 * modelStep},
	} {
		t.Run(test.name, func(t *testing.T) {
			m := newModel()
			var outageEnd time.Time
			m.answer = func(_ mesh.NodeID, e *event) (time.Duration, error) {
				if m.now.local.Before(outageEnd) {
					return 0, statusError(500)
				} else if e.Subject.Camera < 20 {
					return 0, test.status
				}
				return 0, nil
			}
			for camera := range media.CameraID(20) {
				m.addEvent(test.kind, camera)
			}
			m.runFor(35 * time.Second)
			outageEnd = m.now.local.Add(test.outage)
			later := m.addEvent(test.kind, 99)
			m.runFor(test.outage + 5*time.Minute)
			accepted := m.listAccepted(later) // The repetitions of two nodes can coincide.
			require.NotEmpty(t, accepted)
			assert.LessOrEqual(t, accepted[0].startedAt.Sub(outageEnd), test.limit)

			m.answer = newModel().answer
			m.runFor(time.Minute)
			assert.Zero(t, m.outboxes[1].describeDeliveries(m.now.cluster)[1].PendingCount)
		})
	}
}

func TestReceiverThatRefusesEverythingGetsFewRepetitions(t *testing.T) {
	m := newModel()
	m.answer = func(mesh.NodeID, *event) (time.Duration, error) { return 0, statusError(401) }
	for camera := range media.CameraID(1000) {
		m.addEvent(subjectCamera, camera)
		m.addEvent(subjectAlert, camera%20)
	}
	m.runFor(90 * time.Second)
	m.history = nil
	m.runFor(10 * time.Minute)
	assert.LessOrEqual(t, len(m.history), 3*int(laneCount)*int(10*time.Minute/(maxBackoff*3/4)+1))
}

func TestLaneStaysWithANodeThatReachesTheReceiver(t *testing.T) {
	m := newModel()
	m.answer = func(node mesh.NodeID, _ *event) (time.Duration, error) {
		if node == 1 {
			return connectTimeout, errRefused
		}
		return 0, nil
	}
	for _, limit := range []time.Duration{connectTimeout + failingPeerDelay, modelStep} {
		alert := m.addEvent(subjectAlert, 1)
		m.runFor(time.Minute)
		assert.LessOrEqual(t, m.measureDelay(t, alert), limit)
	}
	m.killNode(2)
	m.answer = newModel().answer
	alert := m.addEvent(subjectAlert, 1)
	m.runFor(time.Minute)
	assert.LessOrEqual(t, m.measureDelay(t, alert), modelStep)
}

func TestPruningKeepsPendingEventsAndReportedStates(t *testing.T) {
	o := newTestOutbox(1)
	addEvent := func(kind subjectKind, camera media.CameraID, eventType client.WebhookEventType, isDelivered bool) *event {
		at := testStart.cluster + media.Timestamp(len(o.events))
		added := &event{ID: newEventID(at), Subject: subject{Kind: kind, Camera: camera}, Type: eventType, Time: at}
		if o.applyEntry(newEventEntry(added), testStart); isDelivered {
			o.applyEntry(entry{Key: key{Event: added.ID, Endpoint: 1}, Value: value{Time: at}}, testStart)
		}
		return added
	}
	listKept := func(events ...*event) (isKept []bool) {
		for _, e := range events {
			isKept = append(isKept, o.events[e.ID] != nil)
		}
		return isKept
	}
	alert := addEvent(subjectAlert, 1, client.WebhookAlertRaised, true)
	offline := addEvent(subjectCamera, 1, client.WebhookCameraOffline, true)
	pending, afterPending := addEvent(subjectCamera, 2, client.WebhookCameraOffline, false), addEvent(subjectCamera, 2, client.WebhookCameraOnline, true)
	ended, online := addEvent(subjectCamera, 3, client.WebhookCameraOffline, true), addEvent(subjectCamera, 3, client.WebhookCameraOnline, true)

	assert.Empty(t, o.prune(testStart.add(time.Hour), 100, isAnyRegistered).abandonedCounts)
	assert.Equal(t, []bool{true, true, true, true, false, false}, listKept(alert, offline, pending, afterPending, ended, online))
	assert.Equal(t, map[key]int64{{Endpoint: 1, Lane: laneCameras}: 1}, o.prune(testStart.add(25*time.Hour), 100, isAnyRegistered).abandonedCounts)
	assert.Equal(t, []bool{false, true, false, false}, listKept(alert, offline, pending, afterPending))
	o.prune(testStart.add(25*time.Hour), 100, func(media.CameraID) bool { return false })
	assert.Zero(t, o.countEntries())
}

func TestFullOutboxAbandonsTheOldestEventsOfCamerasAndNoAlert(t *testing.T) {
	m := newModel()
	m.answer = func(mesh.NodeID, *event) (time.Duration, error) { return requestTimeout, errRefused }
	var events []*event
	for camera := range media.CameraID(150) {
		events = append(events, m.addEvent(subjectAlert+subjectKind(min(camera/50, 1))*subjectCamera, camera))
	}
	m.runFor(time.Second)
	o := m.outboxes[1]
	assert.Equal(t, map[key]int64{{Endpoint: 1, Lane: laneCameras}: 60}, o.prune(m.now, 100, isAnyRegistered).abandonedCounts)
	m.runFor(time.Minute) // The requests for abandoned events end.
	for position, e := range events {
		assert.Equal(t, position < 50 || position >= 110, o.isPending(e), position)
	}
}

// BenchmarkStorm is one node's work for the events of cameras that all go offline: to queue, send and record them.
func BenchmarkStorm(b *testing.B) {
	for _, cameraCount := range []int{1000, 50_000} {
		b.Run(fmt.Sprint(cameraCount), func(b *testing.B) {
			for b.Loop() {
				o, running := newTestOutbox(1), []mesh.NodeID{1, 2, 3}
				for camera := range media.CameraID(cameraCount) {
					o.applyEntry(newEventEntry(newSuccessor(subject{Kind: subjectCamera, Camera: camera}, nil, 0, client.WebhookMessage{
						Type: client.WebhookCameraOffline, Timestamp: testStart.cluster, Data: client.WebhookData{Camera: &client.WebhookCamera{ID: camera}},
					})), testStart)
				}
				for attempts := o.startAttempts(running, testStart); len(attempts) > 0; attempts = o.startAttempts(running, testStart) {
					for _, started := range attempts {
						o.finishAttempt(started, testStart)
					}
				}
				require.Len(b, o.receipts, cameraCount)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*cameraCount), "µs/event")
		})
	}
}
