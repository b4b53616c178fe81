// Package incident turns events of the audit log into what users see of them: alerts and bookmarks, the changes of the open alerts,
// and the former names of cameras.
//
// It imports audit, media and the types of package client. It starts no goroutine.
package incident

import (
	"strconv"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/media"
)

// DescribeMarker returns an alert or a bookmark as the API shows it.
func DescribeMarker(marker audit.Marker) client.Event {
	added := marker.Added
	event := client.Event{
		ID:               strconv.FormatUint(added.Marker.Number, 16),
		Camera:           added.Camera,
		CameraName:       added.CameraName,
		CameraExternalID: added.ExternalID,
		Kind:             media.MarkerBookmark,
		Text:             added.Detail,
		Time:             added.Marker.Time,
		CreatedAt:        added.Time,
		CreatedBy:        added.Actor,
	}
	if added.Action == audit.ActionAlert {
		event.Kind = media.MarkerAlert
	}
	if added.Marker.Press != 0 {
		event.PressID = added.Marker.Press.String()
	}
	if marker.Acknowledged != nil {
		event.AcknowledgedBy, event.AcknowledgedAt = marker.Acknowledged.Actor, marker.Acknowledged.Time
	}
	return event
}
