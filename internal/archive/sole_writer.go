package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/restore"
)

// checkSoleWriter ends the generation if the bucket has a manifest beyond the head, as after a clone or a rollback of the nodes, or
// if another cluster has superseded it. It returns control.ErrConflict if row is merely stale.
func (a *Archive) checkSoleWriter(ctx context.Context, row control.Row[head]) error {
	h := row.Value
	for _, key := range []string{a.formatManifestKey(h.Generation, h.Number+1), a.formatSupersededKey(h.Generation)} {
		data, err := a.config.Bucket.Get(ctx, key, 0, bucket.ToEnd)
		if errors.Is(err, bucket.ErrNotFound) {
			continue
		} else if err != nil {
			return err
		}
		if err := a.cipher.parseDocument(data, &manifest{}); err != nil {
			return fmt.Errorf("%w: the response for %q, which this cluster has not written, is no manifest; check the endpoint, or delete that object: %s",
				bucket.ErrMisconfigured, key, err.Error())
		}
		return cmp.Or(a.leaveGeneration(ctx, row, key), ErrNoIndex)
	}
	return nil
}

// detectOtherWriter does not wait for the next write, before which cameras could get the sequences and IDs of archived footage.
func (a *Archive) detectOtherWriter(ctx context.Context) {
	// The next write or probe reports an error that lasts.
	if row := a.getCachedHead(); row.Value.Generation != 0 && a.checkSoleWriter(ctx, row) == nil && row.Value.MustSupersede {
		_ = a.supersedeInherited(ctx)
	}
}

// leaveGeneration makes a running cluster continue in a new generation, with deletion paused, unless row is stale.
func (a *Archive) leaveGeneration(ctx context.Context, row control.Row[head], foreignKey string) error {
	if current, err := headSchema.Read(ctx, a.config.Control, ""); err != nil || current.Revision != row.Revision {
		return cmp.Or(err, control.ErrConflict)
	}
	// The state is not older than its last comparison. The counters pass first, since only this head shows the need.
	savedAt, next := row.Value.getUncomparedSince().Time(), row.Value.endGeneration()
	if err := a.config.AdvanceCounters(ctx, time.Since(savedAt)); err != nil {
		return fmt.Errorf("advance the epochs and camera IDs: %w", err)
	}
	_, markErr := a.config.Bucket.Stat(ctx, a.formatSupersededKey(row.Value.Generation))
	next.WasSuperseded = markErr == nil
	pause := control.RestoreSchema.PutOp("", control.Restore{RestoredAt: time.Now(), StateSavedAt: savedAt})
	_, err := a.config.Control.Commit(ctx, headSchema.PutOp("", next).IfRevision(row.Revision), pause)
	if err == nil {
		a.config.Logger.Error("another cluster has written to this one's archive; pausing deletion and starting a new generation", "key", foreignKey)
	}
	return err
}

// supersedeInherited marks every other generation in the bucket. A cluster that still writes one, or is rolled back to it, then
// pauses its deletion too.
func (a *Archive) supersedeInherited(ctx context.Context) error {
	if a.config.IsQuarantined() {
		return restore.ErrQuarantined
	}
	mark, err := a.cipher.encodeDocument(manifest{})
	return cmp.Or(err, a.modifyHead(ctx, func(h *head) error {
		if !h.MustSupersede {
			return control.ErrConflict // Another node has done it.
		}
		err := a.inheritGenerations(ctx, h, math.MaxUint64) // Another restore may have begun one during the quarantine.
		for i := 0; i < len(h.Inherited) && err == nil; i++ {
			err = a.putKey(ctx, a.formatSupersededKey(h.Inherited[i].Generation), bytes.NewReader(mark))
		}
		h.MustSupersede = false
		return err
	}))
}
