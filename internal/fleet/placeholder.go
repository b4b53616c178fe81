package fleet

import (
	"fmt"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
)

// placeholderGroup has no retention period until an administrator sets one.
const placeholderGroup = "recovered"

// NewPlaceholderOp returns the write of a row for a camera that has footage, and whose name and group are lost.
func NewPlaceholderOp(id media.CameraID) control.Op {
	return Camera{ID: id, Name: fmt.Sprintf("recovered camera %d", id), Group: placeholderGroup}.newPutOp()
}
