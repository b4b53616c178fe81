package archive

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wait"
)

const (
	maxIndexWait      = 500 * time.Millisecond
	indexPollInterval = 2 * time.Millisecond
)

// WaitForIndex returns nil once the index includes the head with the given revision. A query that
// follows then has every frame that a node had evicted when it knew no newer head.
func (a *Archive) WaitForIndex(ctx context.Context, revision control.Revision) error {
	for start := time.Now(); ; {
		if a.index.getState().Revision >= revision {
			return nil
		}
		mayCatchUp := a.getCachedHead().Value.Generation != 0 && a.probeErr.load() == nil
		if !mayCatchUp || time.Since(start) > maxIndexWait || wait.Sleep(ctx, indexPollInterval) != nil {
			return ErrNoIndex
		}
	}
}

// Summary describes what the archive holds of one camera around a time range.
type Summary struct {
	// Camera has the frames as UnreadableSpans if this node does not reach the bucket, or cannot tell which have expired.
	Camera store.CameraSummary
	Lost   store.SpanSet
}

// SummarizeCamera returns at least the spans within times and their neighbors, without the frames that expiry covers.
func (a *Archive) SummarizeCamera(ctx context.Context, camera media.CameraID, times media.TimeRange, expiry store.Expiry) (summary Summary, err error) {
	times.Start = min(times.Start, times.Start.Add(-store.MaxGOPDuration)) // the sum overflows for an open start
	var expired store.SpanSet
	var partlyExpired []*Object
	err = a.index.viewComplete(func(v *view) {
		summary.Camera = store.CameraSummary{Spans: v.listSpansNear(camera, times), ExpiredBefore: v.getCamera(camera).ExpiredBefore}
		described := times
		for _, span := range summary.Camera.Spans {
			described = media.TimeRange{Start: min(described.Start, span.Time.End-1), End: max(described.End, span.Time.Start+1)}
		}
		for object := range v.scanByTime(prefixException, camera, described) {
			summary.Camera.Estimates = append(summary.Camera.Estimates, object.Estimates...)
			summary.Lost = summary.Lost.Add(slices.DeleteFunc(object.Lost, object.addEstimates(expiry).Covers)...)
		}
		for _, id := range a.getCachedHead().Value.PendingTombstones {
			if id.Camera == camera {
				object, _ := v.getObject(id)
				expired = expired.Add(object.Spans...)
			}
		}
		if expiry.Before <= max(times.Start, 0) {
			return
		}
		for object := range v.scanByTime(prefixObject, camera, media.TimeRange{Start: times.Start, End: min(times.End, expiry.Before)}) {
			if object.isExpired(expiry) {
				expired = expired.Add(object.Spans...)
			} else if slices.ContainsFunc(object.Spans, object.addEstimates(expiry).MayCoverPart) {
				partlyExpired = append(partlyExpired, object)
			}
		}
	})
	extents, unreadable := a.listExpiredExtents(ctx, partlyExpired, expiry)
	for _, span := range expired.Add(extents...) {
		summary.Camera.Spans, summary.Camera.ExpiredBefore = summary.Camera.Spans.Remove(span), max(summary.Camera.ExpiredBefore, span.Time.End)
	}
	if a.probeErr.load() != nil {
		summary.Camera.Spans, summary.Camera.UnreadableSpans = nil, summary.Camera.Spans
	} else {
		summary.Camera.Spans, summary.Camera.UnreadableSpans = summary.Camera.Spans.Remove(unreadable...), unreadable
	}
	return summary, err
}

// listExpiredExtents also returns the spans of the objects whose tables it cannot read. A timeout before any table has
// been read cancels the remaining reads, so that a hanging store costs one tableTimeout.
func (a *Archive) listExpiredExtents(ctx context.Context, objects []*Object, expiry store.Expiry) (expired []store.Span, unreadable store.SpanSet) {
	extents, isRead := make([][]store.Span, len(objects)), make([]bool, len(objects))
	var hasReadTable atomic.Bool
	_ = runConcurrently(ctx, len(objects), func(ctx context.Context, i int) error { // isRead shows a timeout.
		ctx, cancel := context.WithTimeout(ctx, tableTimeout)
		defer cancel()
		expiry := objects[i].addEstimates(expiry)
		isRead[i] = a.readObject(ctx, objects[i], func(pack *store.Pack) error {
			extents[i] = slices.DeleteFunc(pack.ListExtents(), func(span store.Span) bool { return !expiry.Covers(span) })
			return nil
		}) == nil
		if isRead[i] {
			hasReadTable.Store(true)
		}
		if hasReadTable.Load() {
			return nil
		}
		return ctx.Err()
	})
	for i, object := range objects {
		if !isRead[i] {
			unreadable = unreadable.Add(object.Spans...)
		}
	}
	return slices.Concat(extents...), unreadable
}

// Inventory lists archived frames. Its spans are merged across short pauses, so their times are only estimates.
type Inventory struct {
	Spans store.Inventory
	// Inherited is the part of Spans that only objects awaiting a take-over hold. They replace no copy, since another cluster may delete them.
	Inherited store.Inventory
	// ExpiredBefore has the cameras of which objects were deleted.
	ExpiredBefore map[media.CameraID]media.Timestamp
}

// ListInventory describes the cameras of selection, with the archived spans that overlap it. It sends no request.
func (a *Archive) ListInventory(selection map[media.CameraID]media.SequenceSet) (Inventory, error) {
	inventory, h := Inventory{store.Inventory{}, store.Inventory{}, map[media.CameraID]media.Timestamp{}}, a.getCachedHead().Value
	return inventory, a.index.viewComplete(func(v *view) {
		for camera, sequences := range selection {
			if end := v.getCamera(camera).ExpiredBefore; end != 0 {
				inventory.ExpiredBefore[camera] = end
			}
			if len(sequences) == 0 {
				continue
			}
			if spans := v.listUnion(camera, sequences...); len(spans) > 0 {
				inventory.Spans[camera] = spans
				if h.awaitsTakeOver() {
					inventory.Inherited[camera] = slices.Clone(spans).Remove(v.listRunsOf(h.Generation, camera, sequences)...)
				}
			}
		}
	})
}

// ListCameras returns the cameras that have an object in the index. It sends no request.
func (a *Archive) ListCameras() (cameras []media.CameraID, err error) {
	err = a.index.viewComplete(func(v *view) {
		for camera := range v.listCameras() {
			for range v.scanRemaining(camera, allTimes) {
				cameras = append(cameras, camera)
				break
			}
		}
	})
	return cameras, err
}

// ListAll returns all spans of camera, merged as in an Inventory, and all its estimates. It sends no request.
func (a *Archive) ListAll(camera media.CameraID) (summary store.CameraSummary, err error) {
	err = a.index.viewComplete(func(v *view) {
		summary.Spans = v.listUnion(camera, media.SequenceRange{End: math.MaxUint64})
		for object := range v.scanByEnd(prefixException, camera, allTimes) {
			summary.Estimates = append(summary.Estimates, object.Estimates...)
		}
	})
	return summary, err
}

// FindSeekPoint is store.Store.FindSeekPoint for the archive.
func (a *Archive) FindSeekPoint(
	ctx context.Context, camera media.CameraID, sequences media.SequenceRange, target media.Timestamp,
) (point store.SeekPoint, err error) {
	type candidate struct {
		*Object
		sequences media.SequenceRange
	}
	var candidates []candidate
	err = a.index.viewComplete(func(v *view) {
		for object := range v.scanByTime(prefixObject, camera, media.TimeRange{Start: target.Add(-store.MaxGOPDuration), End: target + 1}) {
			for _, span := range object.Spans.Overlapping(sequences) {
				if span.Time.Start <= target {
					candidates = append(candidates, candidate{object, span.Sequences})
				}
			}
		}
	})
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.sequences.End, a.sequences.End) })
	hasEnded := false
	for _, c := range candidates {
		remaining := media.SequenceRange{Start: max(c.sequences.Start, sequences.Start), End: min(c.sequences.End, sequences.End)}
		if err == nil && !hasEnded && remaining.Len() > 0 {
			err = a.readObject(ctx, c.Object, func(pack *store.Pack) error {
				hasEnded, sequences.End = pack.MoveSeekPoint(&point, remaining, target), remaining.Start
				return nil
			})
		}
	}
	if point.IsKeyframe {
		return point, nil // An unreadable earlier object does not keep the video from playing.
	}
	return point, err
}

// ReadFrames is store.Store.ReadFrames for the archive.
func (a *Archive) ReadFrames(ctx context.Context, camera media.CameraID, sequences media.SequenceRange, visit func(media.Frame) error) error {
	var visitErr error
	deliver := func(frame media.Frame) error {
		if frame.Sequence == sequences.Start && sequences.Len() > 0 && visitErr == nil {
			sequences.Start++
			visitErr = visit(frame)
		}
		return visitErr
	}
	for sequences.Len() > 0 && visitErr == nil {
		next := sequences.Start
		var objects []Object
		err := a.index.viewComplete(func(v *view) { objects = v.listObjects(camera, next.ToRange()) })
		for i := 0; i < len(objects) && sequences.Start == next; i++ {
			for event, rest, err := media.ParseFrame(objects[i].Events); err == nil && deliver(event) == nil; {
				event, rest, err = media.ParseFrame(rest)
			}
			if span, _ := objects[i].Spans.Find(next); sequences.Start == next {
				err = a.readObject(ctx, &objects[i], func(pack *store.Pack) error {
					return pack.ReadFrames(media.SequenceRange{Start: next, End: min(sequences.End, span.Sequences.End)}, deliver)
				})
			}
		}
		if sequences.Start == next {
			return fmt.Errorf("read sequence %d of camera %d from the archive: %w", next, camera, cmp.Or(err, store.ErrNotStored))
		}
	}
	return visitErr
}
