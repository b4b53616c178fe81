package fleet

import (
	"fmt"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
)

const placeholderGroupLayout = "recovered-20060102-150405"

func formatPlaceholderName(id media.CameraID) string { return fmt.Sprintf("recovered camera %d", id) }

// NewPlaceholderOp returns the write of a row for a camera that has footage, and whose name and group are lost. The name
// of its group includes now, so that no existing retention rule or user's group applies to it.
func NewPlaceholderOp(id media.CameraID, now media.Timestamp) control.Op {
	return Camera{ID: id, Name: formatPlaceholderName(id), Group: now.Time().UTC().Format(placeholderGroupLayout)}.newPutOp()
}

// parseRecoveryEnd returns the end of the second in which a take-over created group, or zero if group is not a placeholder's.
// All recovered footage is older, so a merge never dates the departure from group earlier.
func parseRecoveryEnd(group string) media.Timestamp {
	recoveredAt, err := time.Parse(placeholderGroupLayout, group)
	if err != nil {
		return 0
	}
	return media.NewTimestamp(recoveredAt.Add(time.Second))
}

// IsInRecoveryGroup reports whether c is from NewPlaceholderOp and was never moved. It must not record, for parseRecoveryEnd.
func (c Camera) IsInRecoveryGroup() bool {
	return c.CreatedAt == 0 && len(c.FormerGroups) == 0 && parseRecoveryEnd(c.Group) != 0
}

// isPlaceholder reports whether c is from NewPlaceholderOp, and was neither renamed nor moved.
func (c Camera) isPlaceholder() bool {
	return c.CreatedAt == 0 && c.Name == formatPlaceholderName(c.ID) && len(c.FormerGroups) == 0
}
