package ingest

import (
	"context"
	"time"

	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
)

const eventCommitTimeout = 2 * time.Second

// EventRecorder writes the alerts and bookmarks that cameras send to the audit log.
type EventRecorder struct {
	Log      *audit.Log
	Fleet    *fleet.Registry
	NodeName string
	// Now reads cluster time.
	Now func() media.Timestamp
}

// RecordFrame records the marker in a frame of media.TrackEvent that this node has accepted as the camera's owner
// or replica. It does not block.
func (r *EventRecorder) RecordFrame(frame *media.Frame) {
	marker, err := media.ParseMarker(frame.Payload)
	if err != nil {
		return // The track also carries other records.
	}
	event := audit.Event{
		Time: r.Now(), Node: r.NodeName, Action: audit.ActionByMarkerKind[marker.Kind], Detail: marker.Text, Camera: frame.Camera,
		Marker: audit.MarkerReference{Number: uint64(frame.Sequence), Time: frame.CaptureTime, Press: marker.PressID},
	}
	if camera := r.Fleet.GetCamera(frame.Camera); camera != nil {
		event.CameraName, event.Group, event.ExternalID = camera.Name, camera.Group, camera.ExternalID
	}
	r.Log.Record(event)
}

// CommitFrames returns nil once the events of all earlier calls of RecordFrame are on a disk.
func (r *EventRecorder) CommitFrames() error {
	ctx, cancel := context.WithTimeout(context.Background(), eventCommitTimeout)
	defer cancel()
	return r.Log.CommitEvents(ctx)
}
