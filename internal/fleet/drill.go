package fleet

import (
	"errors"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
)

// MergeDrillCamera returns the value of a camera's row after the merge of drill, which a drill may have written. The
// name and the group stay, and the footage so far also gets the retention of the drill's groups. The result is nil for
// a camera that was created before knownBefore and is absent, since it was deleted.
func MergeDrillCamera(current, drill control.Entry, knownBefore, now media.Timestamp) ([]byte, error) {
	if !current.Exists() {
		row, err := cameraSchema.DecodeEntry(drill)
		if err != nil || row.Value.CreatedAt < knownBefore {
			return nil, err
		}
		return drill.Value, nil
	}
	present, presentErr := cameraSchema.DecodeEntry(current)
	value, mergeErr := MergeCameras(current, drill, true)
	merged, err := control.Codec[Camera]{Version: cameraSchema.Version}.Decode(value)
	merged.moveToGroup(present.Value.Group, now)
	return merged.newPutOp().Value, errors.Join(presentErr, mergeErr, err)
}
