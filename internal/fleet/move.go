package fleet

import (
	"context"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
)

// MoveCameras moves all of ids to group in one commit, or none. It returns a change for each camera that was in another group.
func (r *Registry) MoveCameras(ctx context.Context, ids []media.CameraID, group string, scope Scope) (changes []Change, err error) {
	if group, err = parseScopedGroup(group, scope); err != nil {
		return nil, err
	}
	err = r.runTransaction(ctx, func(t *transaction) error {
		var ops []control.Op
		changes = nil
		for _, id := range ids {
			camera := r.GetCamera(id)
			if camera == nil || !scope.CoversGroup(camera.Group) {
				return NewNotFoundError(id)
			}
			if change := (Change{Camera: *camera, OldGroup: camera.Group}); camera.Group != group {
				change.moveToGroup(group, r.config.Now())
				changes, ops = append(changes, change), append(ops, change.newPutOp())
			}
		}
		if len(ops) == 0 {
			return nil
		}
		return t.commitOps(ctx, ops...)
	})
	return changes, err
}
