package api

import (
	"context"
	"fmt"
	"slices"

	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/media"
)

const oldCameraFormat = "was %q in group %q"

// renaming is the end of a camera's name.
type renaming struct {
	time    media.Timestamp
	oldName string
}

// renamingsByCamera has each camera's renamings, newest first.
type renamingsByCamera map[media.CameraID][]renaming

// readRenamings reads the renamings from start on out of the audit log.
func (s *Server) readRenamings(ctx context.Context, start media.Timestamp) (renamingsByCamera, error) {
	renamings, search := renamingsByCamera{}, s.Audit.FetchEvents
	if !s.Index.ReachesIndexNode() {
		search = s.Audit.Search
	}
	for event, err := range search(ctx, audit.Query{Action: "camera.update", Period: media.TimeRange{Start: start}, SkipsEarlierViewings: true}) {
		if err != nil {
			return renamings, err
		}
		var name, group string
		if _, err := fmt.Sscanf(event.Detail, oldCameraFormat, &name, &group); err == nil && name != event.CameraName {
			renamings[event.Camera] = append(renamings[event.Camera], renaming{event.Time, name})
		}
	}
	return renamings, nil
}

// listFormerNames returns the names other than currentName that camera has had since start, oldest first.
func (r renamingsByCamera) listFormerNames(camera media.CameraID, currentName string, start media.Timestamp) (names []string) {
	for _, change := range slices.Backward(r[camera]) {
		if change.time >= start && change.oldName != currentName && !slices.Contains(names, change.oldName) {
			names = append(names, change.oldName)
		}
	}
	return names
}
