package archive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// maxManifestBytes is the size above which objects are divided among manifests.
const maxManifestBytes = 256 << 10

var errReadBackFailed = errors.New("the other nodes do not find them as this node does")

// ReadBackFunc calls VerifyObjects on another node.
type ReadBackFunc func(context.Context, []Object) (isValid []bool, err error)

// VerifyObjects checks the size, the table and a random frame of each object, and that its lost frames cannot be read.
func (a *Archive) VerifyObjects(ctx context.Context, objects []Object) (isValid []bool, err error) {
	return a.checkObjects(ctx, objects, a.verifyEntry)
}

// checkObjects reports for which of objects check succeeds. It fails if an error proves nothing about its object.
func (a *Archive) checkObjects(ctx context.Context, objects []Object, check func(context.Context, *Object) error) (isValid []bool, err error) {
	h := a.getCachedHead().Value
	isValid = make([]bool, len(objects))
	return isValid, runConcurrently(ctx, len(objects), func(ctx context.Context, i int) error {
		err := check(ctx, &objects[i])
		isValid[i] = err == nil
		_, err = a.classifyLoss(ctx, h, err)
		return a.reportFailure(ctx, objects[i].ID, err)
	})
}

func (a *Archive) verifyEntry(ctx context.Context, object *Object) error {
	if len(object.Lost) > 0 {
		size, err := a.config.Bucket.Stat(ctx, a.formatObjectKey(object.ID))
		if err == nil {
			err = a.verifyFrames(ctx, &Object{ID: object.ID, Size: size, PackSummary: store.PackSummary{Spans: object.Lost}}, object.Lost.ListSequences())
		}
		if err == nil {
			return fmt.Errorf("the entry lists readable frames as lost: %w", store.ErrCorrupt)
		} else if isLost, err := a.classifyLoss(ctx, a.getCachedHead().Value, err); !isLost {
			return err
		}
	}
	if len(object.Spans) == 0 {
		return nil
	}
	sequences := object.Spans[rand.N(len(object.Spans))].Sequences
	sampled := sequences.Start + media.Sequence(rand.N(sequences.Len()))
	return a.verifyFrames(ctx, object, media.SequenceSet{sampled.ToRange()})
}

// verifyFrames checks the size and the table of object, and reads the frames in selected.
func (a *Archive) verifyFrames(ctx context.Context, object *Object, selected media.SequenceSet) error {
	if err := a.checkSize(ctx, object); err != nil {
		return err
	}
	return a.usePack(ctx, object.ID, object.Size, func(pack *store.Pack) error {
		if absent := slices.Clone(object.Spans).Remove(pack.ListExtents()...); len(absent) > 0 {
			return fmt.Errorf("its table lacks the sequences %v: %w", absent[0].Sequences, store.ErrCorrupt)
		}
		return pack.CheckFrames(selected)
	})
}

// publishObjects adds to the log those of objects that another node can read. If that is not all, it returns the others
// with errReadBackFailed. doneCount is the number of leading objects that are listed or rejected, also after an error.
func (a *Archive) publishObjects(ctx context.Context, objects []Object, readBack ReadBackFunc) (doneCount int, rejected []Object, _ error) {
	var valid []Object
	var readBackErr error
	// A failed call discards only the downloads of its own batch.
	for batch := range slices.Chunk(objects, maxConcurrentRequests) {
		isValid, err := readBack(ctx, batch)
		if err != nil {
			readBackErr = fmt.Errorf("read objects back on another node: %w", err)
			break
		}
		for i, object := range batch {
			if i < len(isValid) && isValid[i] {
				valid = append(valid, object)
			} else {
				rejected = append(rejected, object)
			}
		}
	}
	if err := a.appendObjects(ctx, valid); err != nil {
		return 0, nil, err
	}
	if len(rejected) > 0 && readBackErr == nil {
		readBackErr = fmt.Errorf("%d objects are not archived: %w", len(rejected), errReadBackFailed)
	}
	return len(valid) + len(rejected), rejected, readBackErr
}

func (a *Archive) appendObjects(ctx context.Context, objects []Object) error {
	encoded, err := cbor.Marshal(objects)
	switch half := len(objects) / 2; {
	case err != nil || len(objects) == 0:
		return err
	case half > 0 && len(encoded) > maxManifestBytes:
		if err := a.appendObjects(ctx, objects[:half]); err != nil {
			return err
		}
		return a.appendObjects(ctx, objects[half:])
	}
	var m manifest
	var rest []Object
	// The index has all earlier manifests, and the commit fails if another has followed, so no camera gets two homes.
	if err := a.appendManifest(ctx, &m, func(*head) (_ []control.Op, err error) {
		m.Home, m.Objects, rest, err = a.selectFirstHome(objects)
		return nil, err
	}); err != nil {
		return err
	}
	return a.appendObjects(ctx, rest)
}
