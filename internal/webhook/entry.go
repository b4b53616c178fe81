package webhook

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/media"
)

// eventID is the same on every node that sees the same event, so a receiver can tell a repeated message.
type eventID [16]byte

func newEventID(parts ...any) eventID {
	digest := sha256.Sum256(fmt.Appendln(nil, parts...))
	return eventID(digest[:])
}

// String returns the value of the header webhook-id.
func (id eventID) String() string { return "msg_" + hex.EncodeToString(id[:]) }

// subjectKind is the part of an event's type before the dot.
type subjectKind uint8

const (
	subjectAlert subjectKind = iota
	subjectAlarm
	subjectCamera
)

// subject is what a series of events is about. Its events are delivered in order, and the latest is its reported state.
type subject struct {
	_      struct{} `cbor:",toarray"`
	Kind   subjectKind
	Camera media.CameraID
	// Name is the ID of an alert or the kind of an alarm.
	Name string
}

// event is immutable.
type event struct {
	_       struct{} `cbor:",toarray"`
	ID      eventID
	Subject subject
	Type    client.WebhookEventType
	Time    media.Timestamp
	// Group is that which the camera had when the alert was raised or it went offline, so a webhook that gets an opening event also gets
	// the closing one. Text is the message of an alarm.
	Group, Text string
	// Body is the encoded client.WebhookMessage.
	Body []byte
}

func newEvent(id eventID, about subject, message client.WebhookMessage) *event {
	created := &event{ID: id, Subject: about, Type: message.Type, Time: message.Timestamp}
	if message.Data.Camera != nil {
		created.Group = message.Data.Camera.Group
	}
	if message.Data.Alarm != nil {
		created.Text = message.Data.Alarm.Message
	}
	created.Body, _ = json.Marshal(message) // It holds only strings, integers and times.
	return created
}

// isActive reports whether e says that its camera is offline or its alarm is raised. e may be nil.
func (e *event) isActive() bool {
	return e != nil && (e.Type == client.WebhookCameraOffline || e.Type == client.WebhookAlarmRaised || e.Type == client.WebhookAlarmUpdated)
}

// report describes the attempts of one node on one lane of one webhook.
type report struct {
	DeliveredCount int64           `cbor:"1,keyasint,omitempty"`
	AbandonedCount int64           `cbor:"2,keyasint,omitempty"`
	DeliveredAt    media.Timestamp `cbor:"3,keyasint,omitempty"`
	FailedAt       media.Timestamp `cbor:"4,keyasint,omitempty"`
	Error          string          `cbor:"5,keyasint,omitempty"`
	// IsFailing is set if the latest attempt has failed.
	IsFailing bool `cbor:"6,keyasint,omitempty"`
}

// key names one of three things in the replicated table:
//
//	an event    Event
//	a receipt   Event and Endpoint: that webhook has accepted that event
//	a report    Endpoint, Lane and Node
//
// Events and receipts never change, so any two copies of the table merge as a union. Only its node writes a report.
type key struct {
	_        struct{} `cbor:",toarray"`
	Event    eventID
	Endpoint endpointID
	Lane     laneKind
	Node     mesh.NodeID
}

// value has the fields that its key calls for.
type value struct {
	_ struct{} `cbor:",toarray"`
	// Time is that of the event for a receipt, and orders the versions of a report.
	Time   media.Timestamp
	Event  *event
	Report *report
}

func (v value) supersedes(stored value) bool { return v.Report != nil && v.Time > stored.Time }

type entry = index.Entry[key, value]

func newEventEntry(e *event) entry { return entry{Key: key{Event: e.ID}, Value: value{Event: e}} }
