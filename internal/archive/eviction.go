package archive

import (
	"context"
	"time"

	"example.com/fieldcam/internal/store"
)

// Evict removes archived frames from the local store, as store.Store.Evict selects them. Calls must not overlap.
func (a *Archive) Evict(ctx context.Context, localRetention time.Duration) error {
	if status := a.GetStatus(); !status.KeyInBackup || !status.HasIndex || status.Error != "" {
		return nil
	}
	return a.config.Store.Evict(ctx, localRetention, a.ConfirmArchived)
}

// ConfirmArchived returns the frames of the objects that overlap stored and may replace a local copy now.
func (a *Archive) ConfirmArchived(ctx context.Context, stored store.Inventory) (store.Inventory, error) {
	var objects []Object
	if err := a.index.viewComplete(func(v *view) {
		for camera, spans := range stored {
			objects = append(objects, v.listObjects(camera, spans.ListSequences()...)...)
		}
	}); err != nil || len(objects) == 0 {
		return nil, err
	}
	isValid, err := a.VerifyObjects(ctx, objects)
	if err != nil {
		return nil, err
	}
	// The index may have had a manifest that is not in the bucket, and may have lacked a tombstone.
	row, err := a.syncLog(ctx, false)
	if err != nil {
		return nil, err
	}
	confirmed := store.Inventory{}
	return confirmed, a.index.viewComplete(func(v *view) {
		for i, object := range objects {
			if current, _ := v.getObject(object.ID); !isValid[i] {
				a.suspects.addObject(object.ID, 0)
			} else if row.Value.ownsObject(object.ID) {
				confirmed[object.ID.Camera] = confirmed[object.ID.Camera].Add(current.Spans...)
			}
		}
	})
}
