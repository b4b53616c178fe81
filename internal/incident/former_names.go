package incident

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

// Renamings has each camera's renamings, newest first.
type Renamings map[media.CameraID][]renaming

// ReadRenamings reads the renamings from start on out of the audit log.
func ReadRenamings(ctx context.Context, log *audit.Log, start media.Timestamp) (Renamings, error) {
	renamings, search := Renamings{}, log.FetchEvents
	if !log.ReachesIndexNode() {
		search = log.Search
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

// ListFormerNames returns the names other than currentName that camera has had since start, oldest first.
func (r Renamings) ListFormerNames(camera media.CameraID, currentName string, start media.Timestamp) (names []string) {
	for _, change := range slices.Backward(r[camera]) {
		if change.time >= start && change.oldName != currentName && !slices.Contains(names, change.oldName) {
			names = append(names, change.oldName)
		}
	}
	return names
}

// FormatOldCamera returns the detail of a camera.update event, from which ReadRenamings takes the former name.
func FormatOldCamera(name, group string) string {
	return fmt.Sprintf(oldCameraFormat, name, group)
}
