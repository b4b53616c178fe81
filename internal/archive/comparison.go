package archive

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strconv"
	"time"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// maxUploadAge is the age at which the parts of an unfinished upload are discarded.
const maxUploadAge = 24 * time.Hour

// RequestComparison sets Status.ComparedAt to zero on every node.
func (a *Archive) RequestComparison(ctx context.Context) error {
	return a.modifyHead(ctx, func(h *head) error {
		h.Comparisons, h.IsComparisonRequested = h.listComparisons(), false
		h.ComparisonRequestCount++
		return nil
	})
}

type comparison struct {
	startedAt media.Timestamp
	// gapCount is that of the index at the start, and requestCount that of the head.
	gapCount, requestCount uint64
	remainingCameras       []media.CameraID
}

// Compare inspects every object of this subcluster's cameras on which the index and a listing of the bucket disagree, or that has lost frames. A
// listing only selects objects, so a stale one costs requests and decides nothing. It can take hours, so a call after
// an error continues with the same camera. Calls must not overlap.
func (a *Archive) Compare(ctx context.Context, now media.Timestamp, readBack ReadBackFunc) error {
	if err := a.modifyHead(ctx, func(h *head) error { return a.inheritGenerations(ctx, h, h.Generation) }); err != nil {
		return err
	}
	row, err := a.syncLog(ctx, true)
	if err != nil {
		return err
	}
	generations := row.Value.listGenerations()
	if a.comparison == nil {
		if a.comparison, err = a.planComparison(ctx, row.Value, now); err != nil {
			return err
		}
	}
	c := a.comparison
	for ; len(c.remainingCameras) > 0; c.remainingCameras = c.remainingCameras[1:] {
		if err := a.compareCamera(ctx, generations, c.remainingCameras[0], readBack); err != nil {
			return err
		}
	}
	a.comparison = nil
	for _, g := range generations {
		if row.Value.ownsObject(ObjectID{Generation: g}) {
			if err := a.config.Bucket.AbortUploads(ctx, a.formatPrefix(g, "objects"), now.Time().Add(-maxUploadAge)); err != nil {
				a.config.Logger.Warn("discard unfinished uploads to the archive", "error", err)
			}
		}
	}
	if err := a.closeGaps(ctx, c.gapCount); err != nil {
		return err
	}
	return a.modifyHead(ctx, func(h *head) error {
		h.Comparisons, h.IsComparisonRequested = h.listComparisons(), false
		h.Comparisons[a.getSubcluster()] = completedComparison{c.startedAt, c.requestCount}
		if h.ComparedAt = c.startedAt; h.Policy == "" {
			return nil
		}
		for _, key := range listPolicyCopies(h.Policy) {
			if _, err := a.fetchPolicy(ctx, key); err != nil {
				h.PolicyDigest = nil // SavePolicy writes it again.
			}
		}
		return nil
	})
}

func (a *Archive) closeGaps(ctx context.Context, count uint64) error {
	if err := a.indexWriter.Acquire(ctx, 1); err != nil {
		return err
	}
	defer a.indexWriter.Release(1)
	return a.index.update(func(t *transaction) { t.state.GapCount -= min(count, t.state.GapCount) })
}

// planComparison selects the cameras of the index and of the bucket.
func (a *Archive) planComparison(ctx context.Context, h head, now media.Timestamp) (*comparison, error) {
	gapCount := a.index.getState().GapCount
	var cameras map[media.CameraID]cameraRecord
	if err := a.index.view(func(v *view) { cameras = v.listCameras() }); err != nil {
		return nil, err
	}
	for _, g := range h.listGenerations() {
		for entry, err := range a.config.Bucket.List(ctx, bucket.Query{Prefix: a.formatPrefix(g, "objects"), IsDelimited: true}) {
			if err != nil {
				return nil, err
			} else if camera, err := strconv.ParseUint(path.Base(entry.Key), 10, 32); err == nil {
				cameras[media.CameraID(camera)] = cameraRecord{}
			}
		}
	}
	return &comparison{now, gapCount, h.ComparisonRequestCount, slices.Sorted(maps.Keys(cameras))}, nil
}

func (a *Archive) compareCamera(ctx context.Context, generations []Generation, camera media.CameraID, readBack ReadBackFunc) error {
	var isForeign bool
	if err := a.index.view(func(v *view) { isForeign = v.isForeign(a.index.getState(), camera) }); err != nil || isForeign {
		a.orphans.replaceObjects(camera, nil)
		return err
	}
	entries := map[ObjectID]bucket.Entry{}
	for _, g := range generations {
		for entry, err := range a.config.Bucket.List(ctx, bucket.Query{Prefix: a.formatCameraPrefix(g, camera)}) {
			if err != nil {
				return err
			} else if id, isValid := a.parseObjectKey(entry.Key); isValid {
				entries[id] = entry
			}
		}
	}
	var ids []ObjectID
	if err := a.index.view(func(v *view) {
		for object := range v.scanByEnd(prefixObject, camera, allTimes) {
			if entries[object.ID].Size != object.Size || len(object.Lost) > 0 {
				ids = append(ids, object.ID)
			}
			delete(entries, object.ID)
		}
	}); err != nil {
		return err
	}
	if err := a.inspectObjects(ctx, slices.AppendSeq(ids, maps.Keys(entries)), false, readBack); err != nil {
		return err
	}
	return a.recordOrphans(camera, entries)
}

// SampleObject has one random object inspected by the next call of InspectSuspects.
func (a *Archive) SampleObject(now media.Timestamp) error {
	return a.index.viewComplete(func(v *view) {
		cameras := slices.Collect(maps.Keys(v.listCameras()))
		if len(cameras) == 0 {
			return
		}
		camera := cameras[rand.N(len(cameras))]
		for sampled := range v.scanByEnd(prefixObject, camera, allTimes) {
			start := sampled.ID.End + rand.N(max(now-sampled.ID.End, 1))
			for sampled = range v.scanByEnd(prefixObject, camera, media.TimeRange{Start: start, End: allTimes.End}) {
				break
			}
			// Two holders that upload the same frames write objects with one end.
			twins := slices.Collect(v.scanByEnd(prefixObject, camera, media.TimeRange{Start: sampled.ID.End, End: sampled.ID.End + 1}))
			if len(twins) > 0 {
				a.suspects.addObject(twins[rand.N(len(twins))].ID, 0)
			}
			return
		}
	})
}

// suspectReplacedLosses has the objects inspected whose lost frames are in uploaded, which ends those losses.
func (a *Archive) suspectReplacedLosses(uploaded []Object) {
	_ = a.index.view(func(v *view) { // After an error, the next comparison inspects them.
		for _, object := range uploaded {
			isReplaced := func(lost store.Span) bool { return len(object.Spans.Overlapping(lost.Sequences)) > 0 }
			for other := range v.scanByTime(prefixException, object.ID.Camera, object.computeTimes()) {
				if slices.ContainsFunc(other.Lost, isReplaced) {
					a.suspects.addObject(other.ID, 0)
				}
			}
		}
	})
}

// InspectSuspects reads in full the objects that were sampled or have failed a read, and records what they have lost.
func (a *Archive) InspectSuspects(ctx context.Context, readBack ReadBackFunc) error {
	return a.inspectObjects(ctx, a.suspects.listObjects(), true, readBack)
}

// inspectObjects makes the log agree with what the bucket has of ids. It adopts an unknown object, and deletes one again
// that has a tombstone: an earlier DELETE may still arrive, so that object must never replace a local copy.
func (a *Archive) inspectObjects(ctx context.Context, ids []ObjectID, readsAll bool, readBack ReadBackFunc) error {
	for batch := range slices.Chunk(ids, objectsPerManifest) {
		row, err := a.syncLog(ctx, false)
		var changed []Object
		for i := 0; i < len(batch) && err == nil; i++ {
			var object *Object
			if object, err = a.inspectObject(ctx, row.Value, batch[i], readsAll); object != nil {
				changed = append(changed, *object)
			}
		}
		if err != nil {
			return err
		}
		var deleted []ObjectID
		if err := a.index.view(func(v *view) {
			period := a.index.getState().getTombstonePeriod()
			deleted = slices.DeleteFunc(slices.Clone(batch), func(id ObjectID) bool { return !v.hasTombstone(id, period) })
		}); err != nil {
			return err
		}
		// This stores the tombstones of deleted, and fetches those of inherited objects that seem to be missing.
		if row, err = a.syncLog(ctx, true); err != nil {
			return err
		}
		for _, id := range deleted {
			if row.Value.ownsObject(id) && err == nil {
				err = a.deleteKey(ctx, a.formatObjectKey(id))
			}
		}
		if len(changed) > 0 {
			err = cmp.Or(a.publishInspected(ctx, changed, readBack), err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// publishInspected is publishObjects for the results of inspectObject. If another node reads an object of which this
// one has found nothing, they have different buckets.
func (a *Archive) publishInspected(ctx context.Context, objects []Object, readBack ReadBackFunc) error {
	_, rejected, err := a.publishObjects(ctx, objects, readBack)
	for _, object := range rejected {
		if len(object.Spans) == 0 {
			a.disputedObject.Store(&object.ID)
		}
	}
	return err
}

// inspectObject returns the entry that describes an object, or nil if the index needs no change. Unless readsAll, the
// expected size suffices for an object that has lost nothing.
func (a *Archive) inspectObject(ctx context.Context, h head, id ObjectID, readsAll bool) (*Object, error) {
	var known Object
	var isSkipped bool
	var replaced store.SpanSet
	if err := a.index.view(func(v *view) {
		known, _ = v.getObject(id)
		state := a.index.getState()
		isSkipped = v.hasTombstone(id, state.getTombstonePeriod()) || v.isForeign(state, id.Camera)
		for _, span := range known.Lost {
			replaced = replaced.Add(v.listUnion(id.Camera, span.Sequences)...)
		}
	}); err != nil || isSkipped || slices.Contains(h.PendingTombstones, id) {
		a.suspects.removeObject(id)
		return nil, err
	}
	key := a.formatObjectKey(id)
	size, readErr := a.config.Bucket.Stat(ctx, key)
	actual := Object{ID: id, Size: size, PackSummary: store.PackSummary{Estimates: known.Estimates}}
	if readErr == nil && size == known.Size && len(known.Lost) == 0 && !readsAll {
		return nil, nil
	} else if readErr == nil {
		readErr = a.usePack(ctx, id, size, func(pack *store.Pack) (err error) {
			actual.PackSummary, err = pack.Verify()
			return err
		})
	}
	if readErr != nil {
		if err := a.probeBucket(ctx, h); err != nil {
			return nil, err
		} else if !isLoss(readErr) {
			if a.suspects.addObject(id, 1) == minUnreadableFailures {
				a.config.Logger.Error("the server cannot read an archived object", "key", key, "error", readErr)
			}
			return nil, nil
		}
		actual.Lost = store.SpanSet{}.Add(known.listAllSpans()...)
	}
	a.suspects.removeObject(id)
	// A loss counts until an inspection finds that other objects have its frames.
	actual.Lost = actual.Lost.Remove(replaced...)
	if slices.Equal(actual.Spans.ListSequences(), known.Spans.ListSequences()) && slices.Equal(actual.Lost.ListSequences(), known.Lost.ListSequences()) {
		return nil, nil
	}
	if len(actual.Lost) > 0 {
		a.config.Logger.Error("archived object is missing or damaged", "key", key, "lost_bytes", actual.Lost.Bytes(), "error", readErr)
	}
	return &actual, nil
}
