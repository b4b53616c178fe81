package webhook

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
)

// runDetector calls listEvents each second, stores the result, and returns "SECOND TYPE TEXT" for each event.
func runDetector(o *outbox, secondCount int, listEvents func(second int, now clock) []*event) (reported []string) {
	for second := range secondCount {
		now := testStart.add(time.Duration(second) * time.Second)
		for _, e := range listEvents(second, now) {
			o.applyEntry(newEventEntry(e), now)
			reported = append(reported, fmt.Sprint(second, " ", e.Type, " ", e.Text))
		}
	}
	return reported
}

func TestAlarmIsReportedOnceItHasLasted(t *testing.T) {
	o, detector, kinds := newTestOutbox(1), alarmDetector{}, []client.AlarmKind{client.AlarmNodeDown}
	reported := runDetector(o, 200, func(second int, now clock) []*event {
		var alarms []client.Alarm
		// It is present for 3 s, and later absent for 3 s.
		if second < 3 || second >= 10 && second < 100 && (second < 60 || second >= 63) {
			alarms = append(alarms, client.Alarm{Kind: client.AlarmNodeDown, Message: "a."})
		}
		if second >= 20 && len(alarms) > 0 {
			alarms = append(alarms, client.Alarm{Kind: client.AlarmNodeDown, Message: "b."})
		}
		return detector.listEvents(o, kinds, alarms, now)
	})
	assert.Equal(t, []string{"15 alarm.raised a.", "45 alarm.updated a. b.", "105 alarm.cleared a. b."}, reported)
}

func TestCameraIsReportedOfflineAfterADelayAndOnlineAtOnce(t *testing.T) {
	camera := &fleet.Camera{ID: 1}
	for name, test := range map[string]struct {
		statesBySecond map[int]client.CameraState
		expected       []string
	}{
		"outage":         {map[int]client.CameraState{5: client.CameraOffline, 40: client.CameraNoVideo}, []string{"25 camera.offline ", "40 camera.online "}},
		"two tunnels":    {map[int]client.CameraState{5: client.CameraOffline, 20: client.CameraLive, 21: client.CameraOffline, 36: client.CameraLive}, nil},
		"unknown":        {map[int]client.CameraState{5: client.CameraUnknown}, nil},
		"revoked":        {map[int]client.CameraState{5: client.CameraOffline, 30: client.CameraRevoked}, []string{"25 camera.offline "}},
		"before webhook": {map[int]client.CameraState{0: client.CameraOffline, 40: client.CameraLive}, nil},
	} {
		o, detector, current := newTestOutbox(1), cameraDetector{map[media.CameraID]time.Time{}}, connection{Camera: camera, State: client.CameraLive}
		assert.Equal(t, test.expected, runDetector(o, 100, func(second int, now clock) []*event {
			if state, hasChanged := test.statesBySecond[second]; hasChanged {
				current.State, current.LastContact = state, now.cluster
				detector.addCandidates(camera.ID)
			}
			return detector.listEvents(o, func(media.CameraID) connection { return current }, testStart.cluster+1, now)
		}), name)
		assert.Empty(t, detector.candidates, name)
	}
}

func TestAlertHasTheSameIDsOnEveryNodeAndPrecedesItsAcknowledgement(t *testing.T) {
	added := audit.Event{Action: audit.ActionAlert, Time: 20, Camera: 4, CameraName: "Unit 214", Group: "patrol", Marker: audit.MarkerReference{Number: 7}}
	events := listAlertEvents(audit.Marker{Added: added, Acknowledged: &audit.Event{Time: 10, Actor: "dana"}}, nil)
	require.Len(t, events, 2)
	assert.Less(t, events[0].Time, events[1].Time)
	assert.Equal(t, "patrol", events[0].Group)
	var raised client.WebhookMessage
	require.NoError(t, json.Unmarshal(events[0].Body, &raised))
	assert.Empty(t, raised.Data.Alert.AcknowledgedBy)
	added.Time, added.Node = 30, "another"
	assert.Equal(t, events[0].ID, listAlertEvents(audit.Marker{Added: added}, &fleet.Camera{ID: 4, Name: "Renamed"})[0].ID)
	assert.NotEqual(t, events[0].ID, events[1].ID)
}

func TestWebhookGetsNoEarlierEventUnlessClusterTimeHasSteppedBack(t *testing.T) {
	e, now := newTestEndpoint(), testStart.cluster
	alert := &event{Type: client.WebhookAlertRaised, Time: now.Add(-time.Second)}
	for createdAgo, isReceiver := range map[time.Duration]bool{time.Second: true, 0: false, -time.Millisecond: false, -time.Hour: true} {
		e.CreatedAt = now.Add(-createdAgo)
		assert.Equal(t, isReceiver, e.isReceiverOf(alert, now), createdAgo)
	}
}

func TestClosingEventGoesToTheGroupThatGotTheOpeningOne(t *testing.T) {
	moved := &fleet.Camera{ID: 4, Group: "patrol"}
	added := audit.Event{Action: audit.ActionAlert, Time: 20, Camera: 4, Group: "fire"}
	assert.Equal(t, "fire", listAlertEvents(audit.Marker{Added: added, Acknowledged: &audit.Event{Time: 30}}, moved)[1].Group)

	o, detector := newTestOutbox(1), cameraDetector{map[media.CameraID]time.Time{}}
	var current connection
	var groups []string
	changes := map[int]connection{
		0:  {Camera: &fleet.Camera{ID: 4, Group: "fire"}, State: client.CameraOffline},
		30: {Camera: moved, State: client.CameraLive},
		40: {Camera: moved, State: client.CameraOffline},
	}
	runDetector(o, 100, func(second int, now clock) []*event {
		if next, hasChanged := changes[second]; hasChanged {
			current, current.LastContact = next, now.cluster
			detector.addCandidates(4)
		}
		events := detector.listEvents(o, func(media.CameraID) connection { return current }, 0, now)
		for _, e := range events {
			groups = append(groups, fmt.Sprint(e.Type, " ", e.Group))
		}
		return events
	})
	assert.Equal(t, []string{"camera.offline fire", "camera.online fire", "camera.offline patrol"}, groups)
}
