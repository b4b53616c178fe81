package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/restore"
	"example.com/fieldcam/internal/store"
)

// MaxRequestLatency is the time without an answer to a probe after which archived footage is unavailable. A read sends
// three requests in sequence before its first frame, so its caller must wait more than three times as long.
const MaxRequestLatency = 3 * time.Second

// latestError is the result of the last run of a periodic step. The zero value is nil.
type latestError struct {
	pointer atomic.Pointer[error]
	// isMisconfigured is set if a run since the last successful one has returned bucket.ErrMisconfigured.
	isMisconfigured atomic.Bool
}

func (e *latestError) store(err error) {
	if err == nil || errors.Is(err, bucket.ErrMisconfigured) {
		e.isMisconfigured.Store(err != nil)
	}
	e.pointer.Store(&err)
}

func (e *latestError) load() error {
	if err := e.pointer.Load(); err != nil {
		return *err
	}
	return nil
}

// getMarkedGeneration returns a generation whose marker is in the bucket, unless h is empty.
func (h *head) getMarkedGeneration() Generation {
	if h.Number == 0 && len(h.Inherited) > 0 {
		return h.Inherited[0].Generation
	}
	return h.Generation
}

func (a *Archive) probeKey(ctx context.Context, key string) (size int64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, MaxRequestLatency)
	defer cancel()
	return a.config.Bucket.Stat(ctx, key)
}

// probeBucket fails unless the bucket answers and is the one that holds the archive of h.
func (a *Archive) probeBucket(ctx context.Context, h head) error {
	key := a.formatMarkerKey(h.getMarkedGeneration())
	switch size, err := a.probeKey(ctx, key); {
	case err == nil && size > 1: // A marker that an administrator has created may have a newline.
		return fmt.Errorf("%w: check the endpoint, whose response for the empty object %q has %d bytes", bucket.ErrMisconfigured, key, size)
	case err == nil:
		return a.probeDisputedObject(ctx)
	case !errors.Is(err, bucket.ErrNotFound):
		return err
	case h.isEmpty():
		return nil
	}
	return fmt.Errorf("%w: the bucket lacks the empty object %q, so it is not the one that holds this cluster's archive", bucket.ErrMisconfigured, key)
}

// probeDisputedObject fails while the bucket lacks an object that another node has read. A copy of the bucket has the
// marker, but not the later objects.
func (a *Archive) probeDisputedObject(ctx context.Context) error {
	id := a.disputedObject.Load()
	if id == nil {
		return nil
	}
	key := a.formatObjectKey(*id)
	if _, err := a.probeKey(ctx, key); err != nil && a.mayHaveFrames(*id) {
		return fmt.Errorf("%w: another node reads %q, so check that all nodes have the same endpoint and bucket: %s", bucket.ErrMisconfigured, key, err.Error())
	}
	a.disputedObject.CompareAndSwap(id, nil)
	return nil
}

// mayHaveFrames is false if the index knows that an object is deleted or lost.
func (a *Archive) mayHaveFrames(id ObjectID) bool {
	var object Object
	return a.index.viewComplete(func(v *view) { object, _ = v.getObject(id) }) != nil || len(object.Spans) > 0
}

// probeNewestObject has the newest object inspected if the bucket lacks it, and fails for the wrong endpoints
// that the empty marker does not show.
func (a *Archive) probeNewestObject(ctx context.Context) error {
	id := a.index.getState().NewestObject
	if id.Generation == 0 {
		return nil
	}
	switch size, err := a.probeKey(ctx, a.formatObjectKey(id)); {
	case errors.Is(err, bucket.ErrRangeIgnored):
		return err
	case err == nil && size <= 1:
		// Either the object is truncated, or the endpoint gives the marker's response for every key.
		if _, err := a.probeKey(ctx, a.formatAbsentKey(id.Generation)); err == nil {
			return fmt.Errorf("%w: check the endpoint, which also answers for keys that do not exist", bucket.ErrMisconfigured)
		}
	case errors.Is(err, bucket.ErrNotFound) && a.mayHaveFrames(id):
		a.suspects.addObject(id, 0)
	}
	return nil
}

// probeReads updates probeErr.
func (a *Archive) probeReads(ctx context.Context) {
	err := a.probeBucket(ctx, a.getCachedHead().Value)
	if err == nil {
		err = a.probeNewestObject(ctx)
	}
	a.probeErr.store(err)
}

// classifyLoss reports whether err proves that a key is missing or damaged, and otherwise returns it. A key is not
// missing because a wrong bucket lacks it.
func (a *Archive) classifyLoss(ctx context.Context, h head, err error) (isLost bool, _ error) {
	if !isLoss(err) {
		return false, err
	}
	err = a.probeBucket(ctx, h)
	return err == nil, err
}

func isLoss(err error) bool {
	return errors.Is(err, bucket.ErrNotFound) || errors.Is(err, store.ErrCorrupt)
}

// writeHealth outlasts the task whose write has failed, which passes to another node and would then leave no alarm.
type writeHealth struct {
	hasFailedPut atomic.Bool
	// undeletedKey is that of the last DELETE that failed.
	undeletedKey      atomic.Pointer[string]
	putErr, deleteErr latestError
}

func (a *Archive) putKey(ctx context.Context, key string, content io.Reader) error {
	if a.config.IsQuarantined() {
		return restore.ErrQuarantined
	}
	err := a.config.Bucket.Put(ctx, key, content)
	if errors.Is(err, bucket.ErrUnavailable) || errors.Is(err, bucket.ErrMisconfigured) {
		a.writes.hasFailedPut.Store(true)
	}
	return err
}

func (a *Archive) putMarker(ctx context.Context, g Generation) error {
	return a.putKey(ctx, a.formatMarkerKey(g), bytes.NewReader(nil))
}

func (a *Archive) deleteKey(ctx context.Context, key string) error {
	if a.config.IsQuarantined() {
		return restore.ErrQuarantined
	}
	err := a.config.Bucket.Delete(ctx, key)
	if err != nil {
		a.writes.undeletedKey.Store(&key)
	}
	return err
}

// probeWrites repeats a harmless write of each kind that has failed, and updates a.writes.
func (a *Archive) probeWrites(ctx context.Context) {
	var putErr, deleteErr error
	if h := a.getCachedHead().Value; !h.isEmpty() && a.writes.hasFailedPut.Swap(false) {
		if putErr = a.probeBucket(ctx, h); putErr == nil {
			putErr = a.putMarker(ctx, h.getMarkedGeneration())
		} else {
			a.writes.hasFailedPut.Store(true)
		}
	}
	a.writes.putErr.store(putErr)
	if key := a.writes.undeletedKey.Swap(nil); key != nil {
		deleteErr = a.deleteKey(ctx, *key)
	}
	a.writes.deleteErr.store(deleteErr)
}
