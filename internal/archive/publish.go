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

var errReadBackFailed = errors.New("another node finds them missing or damaged")

// ReadBackFunc calls VerifyObjects on another node.
type ReadBackFunc func(context.Context, []Object) (isValid []bool, err error)

// VerifyObjects checks the size, the table and a random frame of each object.
func (a *Archive) VerifyObjects(ctx context.Context, objects []Object) (isValid []bool, err error) {
	h := a.getCachedHead().Value
	isValid = make([]bool, len(objects))
	return isValid, runConcurrently(ctx, len(objects), func(ctx context.Context, i int) error {
		err := a.verifyObject(ctx, &objects[i])
		isValid[i] = err == nil
		_, err = a.classifyLoss(ctx, h, err)
		return a.reportFailure(ctx, objects[i].ID, err)
	})
}

func (a *Archive) verifyObject(ctx context.Context, object *Object) error {
	if len(object.Spans) == 0 {
		return nil
	}
	if err := a.checkSize(ctx, object); err != nil {
		return err
	}
	return a.usePack(ctx, object.ID, object.Size, func(pack *store.Pack) error {
		if absent := slices.Clone(object.Spans).Remove(pack.ListExtents()...); len(absent) > 0 {
			return fmt.Errorf("its table lacks the sequences %v: %w", absent[0].Sequences, store.ErrCorrupt)
		}
		sequences := object.Spans[rand.N(len(object.Spans))].Sequences
		sampled := sequences.Start + media.Sequence(rand.N(sequences.Len()))
		return pack.ReadFrames(sampled.ToRange(), func(media.Frame) error { return nil })
	})
}

// publishObjects adds to the log those of objects that another node can read. It returns errReadBackFailed if that is not all.
func (a *Archive) publishObjects(ctx context.Context, objects []Object, readBack ReadBackFunc) error {
	isValid, err := readBack(ctx, objects)
	if err != nil {
		return fmt.Errorf("read objects back on another node: %w", err)
	}
	var valid []Object
	for i, object := range objects {
		if i < len(isValid) && isValid[i] {
			valid = append(valid, object)
		}
	}
	if err := a.appendObjects(ctx, valid); err != nil || len(valid) == len(objects) {
		return err
	}
	return fmt.Errorf("%d objects are not archived: %w", len(objects)-len(valid), errReadBackFailed)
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
	return a.appendManifest(ctx, &manifest{Objects: objects}, func(*head) ([]control.Op, error) { return nil, nil })
}
