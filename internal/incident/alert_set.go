package incident

import (
	"cmp"
	"slices"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/media"
)

// alertKey identifies an alert by its press or, if it has none, by its camera and number.
type alertKey struct {
	press  media.PressID
	camera media.CameraID
	number uint64
}

func newAlertKey(event *audit.Event) alertKey {
	if event.Marker.Press != 0 {
		return alertKey{press: event.Marker.Press}
	}
	return alertKey{camera: event.Camera, number: event.Marker.Number}
}

// AlertSet holds the open alerts that one stream has sent. The zero value is empty.
type AlertSet struct {
	events []*audit.Event
	// eventsByAlert has one event for each camera of an alert. The first is the one under which the alert was sent.
	eventsByAlert map[alertKey][]*audit.Event
}

// ReplaceAlerts makes the set hold the alerts of events, which are ordered by camera, and returns the difference.
func (s *AlertSet) ReplaceAlerts(events []*audit.Event) (update client.AlertUpdate) {
	if slices.Equal(events, s.events) {
		return update
	}
	previous := s.eventsByAlert
	s.events, s.eventsByAlert = events, make(map[alertKey][]*audit.Event, len(events))
	for _, event := range events {
		key := newAlertKey(event)
		if group := s.eventsByAlert[key]; len(group) == 0 || !hasSameCamera(group[len(group)-1], event) {
			s.eventsByAlert[key] = append(group, event)
		}
	}
	for key, sent := range previous {
		group := s.eventsByAlert[key]
		index := slices.IndexFunc(group, func(event *audit.Event) bool { return hasSameCamera(event, sent[0]) })
		if index < 0 {
			update.Closed = append(update.Closed, describeAlert(sent))
			delete(previous, key)
			continue
		}
		copy(group[1:], group[:index])
		group[0] = sent[0]
		if !slices.EqualFunc(group, sent, hasSameCamera) {
			update.Updated = append(update.Updated, describeAlert(group))
		}
	}
	for key, group := range s.eventsByAlert {
		if previous[key] == nil {
			update.Opened = append(update.Opened, describeAlert(group))
		}
	}
	for _, alerts := range [][]client.Event{update.Opened, update.Updated, update.Closed} {
		slices.SortFunc(alerts, func(a, b client.Event) int { return cmp.Compare(a.Time, b.Time) })
	}
	return update
}

func hasSameCamera(a, b *audit.Event) bool { return a.Camera == b.Camera }

func describeAlert(events []*audit.Event) client.Event {
	alert := DescribeMarker(audit.Marker{Added: *events[0]})
	for _, event := range events[1:] {
		alert.OtherCameras = append(alert.OtherCameras, event.Camera)
	}
	return alert
}
