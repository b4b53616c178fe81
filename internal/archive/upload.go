package archive

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"filippo.io/age"
	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// See journal/archive.md.
const (
	// maxPartBytes bounds the unsent parts of all uploads. Up to maxConcurrentDisks share it.
	maxPartBytes       = 70 << 20
	maxConcurrentDisks = 7
	// packBufferBytes is what store.WritePacks maps for each upload, beside its part.
	packBufferBytes    = 1 << 20
	objectsPerManifest = 64
)

var errEmptyObject = errors.New("the frames of the object are no longer stored")

// Uploader archives frames of the local store. One goroutine uses it.
type Uploader struct {
	Archive  *Archive
	ReadBack ReadBackFunc
	// ObjectDuration is the usual length of an object.
	ObjectDuration time.Duration
	// MemoryBytes, unless zero, limits the buffers of the uploads.
	MemoryBytes int64
	// IsPreempted, unless nil, makes UploadNewest start no further object while it returns true. Calls may be concurrent.
	IsPreempted func() bool

	// publishMutex is held by the one goroutine of UploadNewest that publishes.
	publishMutex sync.Mutex

	mutex   sync.Mutex
	pending map[media.CameraID]media.SequenceSet
	// written are the objects that await their manifest.
	written []Object
	// failures has the frames whose upload has failed, until they are archived or no longer stored.
	failures map[media.CameraID]uploadFailure
}

// SetPending replaces the frames that are to be uploaded with those of frames that are not archived.
func (u *Uploader) SetPending(frames store.Inventory) error {
	pending := map[media.CameraID]media.SequenceSet{}
	for camera, spans := range frames {
		if len(spans) > 0 {
			pending[camera] = spans.ListSequences()
		}
	}
	archived, err := u.Archive.ListInventory(pending)
	if err != nil {
		return err
	}
	u.pending = pending
	for camera, spans := range archived.Spans {
		u.removePending(camera, spans.ListSequences())
	}
	for _, object := range u.written {
		u.removePending(object.ID.Camera, object.Spans.ListSequences())
	}
	if len(u.pending) > 0 {
		u.Archive.config.Store.CloseSegments()
	}
	return u.pruneFailures()
}

func (u *Uploader) removePending(camera media.CameraID, removed media.SequenceSet) {
	remaining := u.pending[camera]
	for _, sequences := range removed {
		remaining.Remove(sequences)
	}
	if u.pending[camera] = remaining; len(remaining) == 0 {
		delete(u.pending, camera)
	}
}

// UploadNewest archives the newest pending frames of every camera, one object for each, and reports whether there
// were any. What fails stays pending for one more attempt, and then awaits SetPending.
func (u *Uploader) UploadNewest(ctx context.Context) (hasUploaded bool, err error) {
	if err := cmp.Or(u.Archive.probeErr.load(), u.Archive.writes.putErr.load()); err != nil {
		return false, err
	}
	// Nothing more is written while manifests fail, since the objects would stay unknown.
	if err := u.publishWritten(ctx, 1); err != nil {
		return false, err
	}
	plansByDisk, planErr := u.Archive.config.Store.PlanPacks(u.pending, u.ObjectDuration+u.ObjectDuration/5)
	// newPartBudget admits up to two uploads for each part.
	partBytes := min(max(cmp.Or(u.MemoryBytes*bucket.PartSize/(bucket.PartSize+2*packBufferBytes), maxPartBytes), bucket.PartSize), maxPartBytes)
	diskCount := min(max(len(plansByDisk), 1), maxConcurrentDisks, int(partBytes/bucket.PartSize))
	budget, groupSize := newPartBudget(partBytes, diskCount)
	queue := planQueue{idleDisks: slices.Clone(plansByDisk)}
	var publishErr atomic.Pointer[error]
	var group errgroup.Group
	for groupIndex := range diskCount {
		group.Go(func() (uploadErr error) {
			for plans := range queue.takeGroups(groupSize) {
				if err := u.prepareGroup(ctx); err != nil {
					publishErr.Store(&err)
				}
				if publishErr.Load() != nil || u.IsPreempted != nil && u.IsPreempted() {
					break
				}
				uploadErr = cmp.Or(uploadErr, u.uploadGroup(ctx, plans, groupBudget{budget, groupIndex}))
			}
			return uploadErr
		})
	}
	uploadErr := group.Wait()
	if publishErr.Load() == nil {
		publishErr.Store(new(u.publishWritten(ctx, 1)))
	}
	return len(plansByDisk) > 0, cmp.Or(*publishErr.Load(), uploadErr, planErr)
}

// prepareGroup publishes a full manifest unless another goroutine is doing so, and fails if the bucket is unusable.
func (u *Uploader) prepareGroup(ctx context.Context) error {
	if err := cmp.Or(u.Archive.probeErr.load(), ctx.Err()); err != nil || !u.publishMutex.TryLock() {
		return err
	}
	defer u.publishMutex.Unlock()
	return u.publishWritten(ctx, objectsPerManifest)
}

// publishWritten publishes the written objects if there are at least minCount.
func (u *Uploader) publishWritten(ctx context.Context, minCount int) error {
	u.mutex.Lock()
	objects := slices.Clone(u.written)
	u.mutex.Unlock()
	if len(objects) < minCount {
		return nil
	}
	doneCount, rejected, err := u.Archive.publishObjects(ctx, objects, u.ReadBack)
	if objects = objects[:doneCount]; doneCount > 0 {
		u.Archive.suspectReplacedLosses(objects)
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.written = u.written[len(objects):]
		for _, object := range objects {
			u.removeFailure(object.ID.Camera, object.Spans.ListSequences())
		}
		for _, object := range rejected {
			u.addFailure(object.ID.Camera, object.Spans.ListSequences(), err)
		}
	}
	return err
}

func (u *Uploader) uploadGroup(ctx context.Context, plans []store.PackPlan, budget groupBudget) error {
	objects, putErrs, err := u.Archive.writeObjects(ctx, plans, budget)
	if err != nil {
		return err
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for i, plan := range plans {
		if putErrs[i] == nil && len(objects[i].Spans) > 0 {
			u.written = append(u.written, objects[i])
		}
		if putErrs[i] == nil || u.addFailure(plan.Camera, plan.Sequences, putErrs[i]) {
			u.removePending(plan.Camera, plan.Sequences)
		}
	}
	return cmp.Or(putErrs...)
}

// writeObjects streams one object for each of plans, which are of one disk, under new names. One that the bucket
// refuses has its error in putErrs, and does not affect the others.
func (a *Archive) writeObjects(ctx context.Context, plans []store.PackPlan, budget groupBudget) (_ []Object, putErrs []error, _ error) {
	generation := a.index.getState().Generation
	if generation == 0 {
		return nil, nil, ErrNoIndex
	}
	objects, writers, pipes := make([]Object, len(plans)), make([]*store.PackWriter, len(plans)), make([]*io.PipeWriter, len(plans))
	putErrs = make([]error, len(plans))
	var uploads sync.WaitGroup
	for i, plan := range plans {
		object := &objects[i]
		object.ID = ObjectID{Generation: generation, Camera: plan.Camera, End: plan.End, Random: rand.Uint64()}
		plaintext, pipe := io.Pipe()
		writers[i], pipes[i] = &store.PackWriter{PackPlan: plan, ID: object.ID.Random, Output: pipe}, pipe
		uploads.Go(func() {
			encrypted, err := age.EncryptReader(plaintext, a.cipher.recipient)
			if err == nil {
				content := &budgetedReader{content: encrypted, budget: budget}
				err = a.putKey(ctx, a.formatObjectKey(object.ID), content)
				content.releasePart()
				object.Size = content.size
			}
			if _, readErr := io.Copy(io.Discard, plaintext); !errors.Is(readErr, errEmptyObject) {
				putErrs[i] = err
			}
		})
	}
	err := store.WritePacks(ctx, writers)
	for i, pipe := range pipes {
		if objects[i].PackSummary = writers[i].Summary; len(objects[i].Spans) == 0 {
			pipe.CloseWithError(errEmptyObject)
		}
		pipe.CloseWithError(err)
	}
	uploads.Wait()
	return objects, putErrs, err
}
