package audit

import (
	"encoding/csv"
	"io"
	"iter"
	"strconv"
	"strings"

	"example.com/fieldcam/internal/media"
)

// maxTextSize bounds each text field of an event in bytes, and so the memory of the queue.
const maxTextSize = 1024

// MaxCamerasPerEvent bounds Event.Cameras to about the size of a text field.
const MaxCamerasPerEvent = 128

// Event says who did what, and when.
type Event struct {
	Time media.Timestamp `json:"time"`
	// Node is the name of the node that served the request.
	Node string `json:"node"`
	// Actor is a user name, or "token:" and the name of an API token. Source is its IP address.
	Actor  string `json:"actor"`
	Source string `json:"source"`
	// Action is a noun and a verb, such as "footage.export".
	Action string `json:"action"`
	// Camera, CameraName and Group are as they were at Time. They are zero if the action has none.
	Camera     media.CameraID `json:"camera,omitempty"`
	CameraName string         `json:"camera_name,omitempty"`
	Group      string         `json:"group,omitempty"`
	Detail     string         `json:"detail,omitempty"`
	// Cameras, in place of Camera, stands for one event per camera of Group. Only a search by camera returns it.
	Cameras []media.CameraID `json:"cameras,omitempty"`

	// Marker is set for ActionAlert, ActionAcknowledge and ActionBookmark.
	Marker MarkerReference `json:"marker,omitzero"`
	// ExternalID is that of Camera at Time. It is set only for ActionAlert and ActionBookmark.
	ExternalID string `json:"external_id,omitempty"`
	// Viewing is set by Log.StartViewing.
	Viewing viewingID `json:"viewing,omitzero"`
	// A search sets Until to the end of a viewing. If IsUnfinished, the viewing is still open or its
	// node failed, and Until is the last time at which it is known to have been open.
	Until        media.Timestamp `json:"-" cbor:"until,omitempty"`
	IsUnfinished bool            `json:"-" cbor:"unfinished,omitempty"`
}

func truncateText(text string) string {
	if len(text) <= maxTextSize {
		return text
	}
	return strings.ToValidUTF8(text[:maxTextSize], "") + "…"
}

// WriteCSV writes events as a spreadsheet, with a byte order mark that identifies it as UTF-8.
func WriteCSV(output io.Writer, events iter.Seq2[Event, error]) error {
	writer := csv.NewWriter(output)
	headings := []string{
		"\ufefftime", "actor", "action", "camera_id", "camera_name", "group", "detail", "source", "node", "until", "unfinished",
	}
	if err := writer.Write(headings); err != nil {
		return err
	}
	for event, err := range events {
		if err != nil {
			return err
		}
		fields := event.formatFields()
		for index, field := range fields {
			fields[index] = escapeFormula(field)
		}
		if err := writer.Write(fields); err != nil {
			return err
		}
	}
	writer.Flush()
	return writer.Error()
}

func (e *Event) formatFields() []string {
	var cameraID, until, unfinished string
	if e.Camera != 0 {
		cameraID = strconv.FormatUint(uint64(e.Camera), 10)
	}
	if e.Until != 0 {
		until, unfinished = e.Until.String(), strconv.FormatBool(e.IsUnfinished)
	}
	return []string{e.Time.String(), e.Actor, e.Action, cameraID, e.CameraName, e.Group, e.Detail, e.Source, e.Node, until, unfinished}
}

// escapeFormula keeps a spreadsheet from evaluating field.
func escapeFormula(field string) string {
	if strings.IndexAny(strings.TrimSpace(field), "=+-@") == 0 {
		return "'" + field
	}
	return field
}

// FormatPeriod returns period as the Detail of an event states it.
func FormatPeriod(period media.TimeRange) string {
	return period.Start.String() + " to " + period.End.String()
}
