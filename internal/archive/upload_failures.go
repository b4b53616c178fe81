package archive

import (
	"maps"
	"slices"

	"example.com/fieldcam/internal/media"
)

// uploadFailure describes the failed uploads of one camera.
type uploadFailure struct {
	sequences media.SequenceSet
	err       error
}

// GetFailure returns the error of an earlier upload whose frames are still not archived, or nil.
func (u *Uploader) GetFailure() error {
	if len(u.failures) == 0 {
		return nil
	}
	return u.failures[slices.Min(slices.Collect(maps.Keys(u.failures)))].err
}

// addFailure reports whether any of failed has failed before.
func (u *Uploader) addFailure(camera media.CameraID, failed media.SequenceSet, err error) (isRepeated bool) {
	if u.failures == nil {
		u.failures = map[media.CameraID]uploadFailure{}
	}
	failure := uploadFailure{u.failures[camera].sequences, err}
	for _, sequences := range failed {
		isRepeated = isRepeated || len(failure.sequences.Intersect(sequences)) > 0
		failure.sequences.Add(sequences)
	}
	u.failures[camera] = failure
	return isRepeated
}

func (u *Uploader) removeFailure(camera media.CameraID, removed media.SequenceSet) {
	failure := u.failures[camera]
	for _, sequences := range removed {
		failure.sequences.Remove(sequences)
	}
	if len(failure.sequences) == 0 {
		delete(u.failures, camera)
	} else {
		u.failures[camera] = failure
	}
}

// pruneFailures forgets the frames that another node has archived, or that have left the store.
func (u *Uploader) pruneFailures() error {
	if len(u.failures) == 0 {
		return nil
	}
	failed := map[media.CameraID]media.SequenceSet{}
	for camera, failure := range u.failures {
		failed[camera] = slices.Clone(failure.sequences)
	}
	archived, err := u.Archive.ListInventory(failed)
	for camera, absent := range failed {
		for _, stored := range u.Archive.config.Store.Sequences(camera) {
			absent.Remove(stored)
		}
		u.removeFailure(camera, slices.Concat(absent, archived.Spans[camera].ListSequences()))
	}
	return err
}
