package webhook

import (
	"cmp"
	"strings"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/incident"
	"example.com/fieldcam/internal/media"
)

const (
	// alarmDelay is how long an alarm must be present, or absent, before that is reported.
	alarmDelay = 5 * time.Second
	// minAlarmUpdateInterval limits the events of an alarm whose message has a figure that keeps changing.
	minAlarmUpdateInterval = 30 * time.Second
	// offlineDelay is how long a camera must be offline before that is reported. It exceeds a takeover, and a short tunnel.
	offlineDelay = 20 * time.Second
)

func describeCamera(camera *fleet.Camera) *client.WebhookCamera {
	return &client.WebhookCamera{ID: camera.ID, Name: camera.Name, Group: camera.Group, ExternalID: camera.ExternalID}
}

// listAlertEvents returns the events of an alert. camera is nil if this node's registry lacks it.
func listAlertEvents(marker audit.Marker, camera *fleet.Camera) []*event {
	added := marker.Added
	camera = cmp.Or(camera, &fleet.Camera{ID: added.Camera, Name: added.CameraName, Group: added.Group, ExternalID: added.ExternalID})
	build := func(eventType client.WebhookEventType, at media.Timestamp, state audit.Marker) *event {
		alert := incident.DescribeMarker(state)
		created := newEvent(newEventID(eventType, added.Camera, alert.ID), subject{Kind: subjectAlert, Camera: added.Camera, Name: alert.ID},
			client.WebhookMessage{Type: eventType, Timestamp: at, Data: client.WebhookData{Camera: describeCamera(camera), Alert: &alert}})
		created.Group = cmp.Or(added.Group, created.Group)
		return created
	}
	events := []*event{build(client.WebhookAlertRaised, added.Time, audit.Marker{Added: added})}
	if marker.Acknowledged != nil {
		// A press can be acknowledged before another camera of the vehicle has uploaded it.
		events = append(events, build(client.WebhookAlertAcknowledged, max(marker.Acknowledged.Time, added.Time+1), marker))
	}
	return events
}

// newSuccessor returns the event that follows latest, which may be nil. cause identifies it, together with latest.
func newSuccessor(about subject, latest *event, cause any, message client.WebhookMessage) *event {
	var previousID eventID
	if latest != nil {
		previousID, message.Timestamp = latest.ID, max(message.Timestamp, latest.Time+1)
	}
	created := newEvent(newEventID(message.Type, about.Camera, about.Name, previousID, cause), about, message)
	if latest.isActive() {
		created.Group = latest.Group
	}
	return created
}

// alarmDetector compares the alarms with their reported states. It does no I/O.
type alarmDetector struct {
	nodeName string
	// changedAt has, for each kind that differs from its reported state, the time since which it has.
	changedAt map[client.AlarmKind]time.Time
}

// listEvents returns the events that make the reported state that of alarms, as far as a difference has lasted. kinds has every kind.
func (d *alarmDetector) listEvents(o *outbox, kinds []client.AlarmKind, alarms []client.Alarm, now clock) (events []*event) {
	messages, previous := map[client.AlarmKind]string{}, d.changedAt
	for _, alarm := range alarms {
		messages[alarm.Kind] = strings.TrimSpace(messages[alarm.Kind] + " " + alarm.Message)
	}
	d.changedAt = map[client.AlarmKind]time.Time{}
	for _, kind := range kinds {
		about := subject{Kind: subjectAlarm, Name: string(kind)}
		latest, alarm := o.getLatest(about), client.Alarm{Kind: kind, Message: messages[kind]}
		var eventType client.WebhookEventType
		var cause media.Timestamp
		switch isPresent := alarm.Message != ""; {
		case isPresent && !latest.isActive():
			eventType, cause = client.WebhookAlarmRaised, now.cluster
		case !isPresent && latest.isActive():
			eventType, alarm.Message = client.WebhookAlarmCleared, latest.Text
		case isPresent && alarm.Message != latest.Text && now.cluster.Sub(latest.Time).Abs() >= minAlarmUpdateInterval-alarmDelay:
			eventType, cause = client.WebhookAlarmUpdated, now.cluster
		default:
			continue
		}
		if d.changedAt[kind] = cmp.Or(previous[kind], now.local); now.local.Sub(d.changedAt[kind]) >= alarmDelay {
			events = append(events, newSuccessor(about, latest, cause,
				client.WebhookMessage{Type: eventType, Timestamp: now.cluster, Data: client.WebhookData{Alarm: &alarm, Node: d.nodeName}}))
		}
	}
	return events
}

// connection is what an index node knows of one camera. Camera is nil if it is not registered.
type connection struct {
	Camera      *fleet.Camera
	State       client.CameraState
	LastContact media.Timestamp
}

// cameraDetector compares the cameras that have changed with their reported states. It does no I/O.
type cameraDetector struct {
	// candidates has the cameras that may differ from their reported states, with the time since which each has been offline.
	candidates map[media.CameraID]time.Time
}

// addCandidates restarts the timers of cameras.
func (d *cameraDetector) addCandidates(cameras ...media.CameraID) {
	for _, camera := range cameras {
		d.candidates[camera] = time.Time{}
	}
}

// restartTimers applies while this node cannot tell a camera that is offline from one that it does not see.
func (d *cameraDetector) restartTimers() {
	for camera := range d.candidates {
		d.candidates[camera] = time.Time{}
	}
}

// listEvents returns the events that make the reported states those of getConnection. It ignores a camera that has been offline
// since before start. A candidate stays until its event is in o, so a node that discards the result is ready to take over.
func (d *cameraDetector) listEvents(o *outbox, getConnection func(media.CameraID) connection, start media.Timestamp, now clock) (events []*event) {
	for id, offlineAt := range d.candidates {
		about, current := subject{Kind: subjectCamera, Camera: id}, getConnection(id)
		latest, message := o.getLatest(about), client.WebhookMessage{Type: client.WebhookCameraOnline, Timestamp: now.cluster}
		switch {
		case current.Camera != nil && current.State.IsConnected() && latest.isActive():
		case current.Camera != nil && current.State == client.CameraOffline && !latest.isActive() && current.LastContact >= start:
			if d.candidates[id] = cmp.Or(offlineAt, now.local); now.local.Sub(d.candidates[id]) < offlineDelay {
				continue
			}
			message.Type, message.Data.LastContact = client.WebhookCameraOffline, current.LastContact
		default:
			delete(d.candidates, id)
			continue
		}
		message.Data.Camera = describeCamera(current.Camera)
		events = append(events, newSuccessor(about, latest, message.Data.LastContact, message))
	}
	return events
}
