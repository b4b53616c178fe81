package archive

import (
	"context"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// Evict removes archived frames from the local store, as store.Store.Evict selects them. confirm calls ConfirmArchived
// in the subcluster that indexes each camera. Calls must not overlap.
func (a *Archive) Evict(ctx context.Context, localRetention time.Duration, confirm func(context.Context, store.Inventory) (store.Inventory, error)) error {
	if status := a.GetStatus(); !status.KeyInBackup || !status.HasIndex || status.Error != "" {
		return nil
	}
	return a.config.Store.Evict(ctx, localRetention, confirm)
}

// ConfirmArchived returns the frames of stored whose local copy an object may replace now. It reads each of them back.
func (a *Archive) ConfirmArchived(ctx context.Context, stored store.Inventory) (store.Inventory, error) {
	if err := a.checkErr.load(); err != nil {
		return nil, err
	}
	var objects []Object
	if err := a.index.viewComplete(func(v *view) {
		for camera, spans := range stored {
			objects = append(objects, v.listObjects(camera, spans.ListSequences()...)...)
		}
	}); err != nil || len(objects) == 0 {
		return nil, err
	}
	shared := map[ObjectID]store.SpanSet{}
	for _, object := range objects {
		shared[object.ID] = listSharedFrames(object.Spans, stored[object.ID.Camera])
	}
	isValid, err := a.checkObjects(ctx, objects, func(ctx context.Context, object *Object) error {
		return a.verifyFrames(ctx, object, shared[object.ID].ListSequences())
	})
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
			} else if row.Value.ownsObject(object.ID) && !slices.Contains(row.Value.PendingTombstones, object.ID) {
				confirmed[object.ID.Camera] = confirmed[object.ID.Camera].Add(listSharedFrames(current.Spans, shared[object.ID])...)
			}
		}
	})
}

// listSharedFrames returns the parts of stored that are also in archived.
func listSharedFrames(archived, stored store.SpanSet) (shared store.SpanSet) {
	for _, span := range stored {
		same := slices.DeleteFunc(slices.Clone(archived.Overlapping(span.Sequences)), func(other store.Span) bool { return ReusesSequences(span, other) })
		shared = shared.Add(store.SpanSet{span}.Remove(store.SpanSet{span}.Remove(same...)...)...)
	}
	return shared
}

// ReusesSequences reports whether two spans have different frames with one sequence. A cluster that was rolled back
// issues such sequences until it has noticed.
func ReusesSequences(a, b store.Span) bool {
	isShared := max(a.Sequences.Start, b.Sequences.Start) < min(a.Sequences.End, b.Sequences.End)
	return isShared && max(a.Time.Start, b.Time.Start).Sub(min(a.Time.End, b.Time.End)) > media.MaxFrameInterval
}
