package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
)

var errUnknownInstallation = fmt.Errorf("%w: the node's host or state directory is new, and no other node has confirmed it yet", ErrNoIndex)

// Installation tells a node from a copy of it, as far as that is possible. It is zero for a node of an earlier release.
type Installation struct {
	ID string
	// CreatedAt is the creation time of the state directory, or zero if its file system records none.
	CreatedAt media.Timestamp
}

// predatesInstallation reports whether an earlier release, which recorded no installations, has left h, and has begun no
// generation or comparison since installation was created. The start time of a generation is rounded down to a second.
func (h *head) predatesInstallation(installation Installation) bool {
	return len(h.Installations) == 0 && h.StateSavedAt == 0 && !h.isEmpty() && installation.CreatedAt > h.getUncomparedSince().Add(time.Second)
}

// checkInstallation fails on a node that may be a copy, which must not write under the prefix of the original.
func (a *Archive) checkInstallation(h head) error {
	own := a.config.Installation
	if len(h.Installations) > 0 && !slices.Contains(slices.Collect(maps.Values(h.Installations)), own.ID) || h.predatesInstallation(own) {
		return errUnknownInstallation
	}
	return nil
}

// checkSoleWriter ends the generation if the bucket has a manifest beyond the head: the nodes were cloned or rolled back.
// It returns control.ErrConflict if row is merely stale.
func (a *Archive) checkSoleWriter(ctx context.Context, row control.Row[head]) error {
	h := row.Value
	key := a.formatManifestKey(h.Generation, h.Number+1)
	data, err := a.config.Bucket.Get(ctx, key, 0, bucket.ToEnd)
	if errors.Is(err, bucket.ErrNotFound) {
		return a.checkInstallation(h)
	} else if err != nil {
		return err
	}
	if err := a.cipher.parseDocument(data, &manifest{}); err != nil {
		return fmt.Errorf("%w: the response for %q, which this cluster has not written, is no manifest; check the endpoint, or delete that object: %s",
			bucket.ErrMisconfigured, key, err.Error())
	}
	return cmp.Or(a.leaveGeneration(ctx, row, "the bucket has the manifest "+key+", which this cluster's state lacks"), ErrNoIndex)
}

// detectRollback does not wait for the next write, before which cameras could get the sequences and IDs of archived footage.
func (a *Archive) detectRollback(ctx context.Context) {
	// The next write or probe reports an error that lasts.
	if row := a.getCachedHead(); row.Value.Generation != 0 && a.checkSoleWriter(ctx, row) == nil {
		_ = a.checkLastRestore(ctx, row)
	}
}

// recordRestore stores g for checkLastRestore, unless the restore is a declared drill.
func (a *Archive) recordRestore(ctx context.Context, g Generation) error {
	if restore, err := control.RestoreSchema.Read(ctx, a.config.Control, ""); err != nil || restore.Value.IsDrill {
		return err
	}
	data, err := a.cipher.encodeDocument(g)
	if err != nil {
		return err
	}
	return a.putKey(ctx, a.formatRestoreKey(), bytes.NewReader(data))
}

// checkLastRestore ends the generation if this node has started a later one that row lacks. A later generation of other
// nodes proves nothing, since it may be a drill.
func (a *Archive) checkLastRestore(ctx context.Context, row control.Row[head]) error {
	var g Generation
	data, err := a.config.Bucket.Get(ctx, a.formatRestoreKey(), 0, bucket.ToEnd)
	if err == nil {
		err = a.cipher.parseDocument(data, &g)
	}
	if err != nil || g < row.Value.Generation || slices.Contains(row.Value.listGenerations(), g) {
		return err
	}
	return a.leaveGeneration(ctx, row, fmt.Sprintf("this node has started the generation %016x, which this cluster's state lacks", g))
}

// leaveGeneration makes a running cluster continue as a restored one, unless row is stale.
func (a *Archive) leaveGeneration(ctx context.Context, row control.Row[head], reason string) error {
	if current, err := headSchema.Read(ctx, a.config.Control, ""); err != nil || current.Revision != row.Revision {
		return cmp.Or(err, control.ErrConflict)
	}
	// The state is not older than its last comparison. The counters pass first, since only this head shows the need.
	savedAt := row.Value.getUncomparedSince()
	if err := a.config.AdvanceCounters(ctx, time.Since(savedAt.Time())); err != nil {
		return fmt.Errorf("advance the epochs and camera IDs: %w", err)
	}
	pause := control.RestoreSchema.PutOp("", control.Restore{RestoredAt: time.Now(), StateSavedAt: savedAt.Time()})
	_, err := a.config.Control.Commit(ctx, headSchema.PutOp("", row.Value.endGeneration(savedAt)).IfRevision(row.Revision), pause)
	if err == nil {
		a.config.Logger.Error("the nodes were cloned or rolled back; starting a new generation of the archive", "reason", reason)
	}
	return err
}

// closeInheritedLogs adds an empty manifest to each of logs. A cluster that is rolled back to one of those generations, or
// still runs, then finds that it is not the sole writer.
func (a *Archive) closeInheritedLogs(ctx context.Context, logs []inheritedLog) {
	for _, log := range logs {
		m := manifest{Generation: log.Generation, Number: log.MinCount + 1}
		key := a.formatManifestKey(m.Generation, m.Number)
		data, err := a.cipher.encodeDocument(m)
		if err == nil {
			if _, err = a.config.Bucket.Stat(ctx, key); errors.Is(err, bucket.ErrNotFound) {
				err = a.putKey(ctx, key, bytes.NewReader(data))
			}
		}
		if err != nil { // A bucket at its quota needs the take-over to free space.
			a.config.Logger.Warn("close an inherited generation of the archive", "key", key, "error", err)
		}
	}
}

// HasInstallations reports whether RegisterInstallations has nothing to do for present.
func (a *Archive) HasInstallations(present map[control.NodeID]Installation) bool {
	registered := a.getCachedHead().Value.Installations
	for node, installation := range present {
		if installation.ID != "" && installation.ID != registered[node] {
			return false
		}
	}
	return true
}

// RegisterInstallations records the Config.Installation of the present nodes. A node that has moved is accepted if one
// that has not is present. If all have moved, they may be a clone that has not written yet, so the generation ends. That
// needs isComplete: most nodes are present, and no other is expected back.
func (a *Archive) RegisterInstallations(ctx context.Context, present map[control.NodeID]Installation, isComplete bool) error {
	row := a.getCachedHead()
	h := row.Value
	h.Installations = maps.Collect(maps.All(h.Installations))
	var hasOriginal, hasCopy bool
	for node, installation := range present {
		known, isNewer := h.Installations[node], row.Value.predatesInstallation(installation)
		if installation.ID == "" || installation.ID == known || len(row.Value.Installations) == 0 && !isNewer {
			hasOriginal = true
		} else {
			hasCopy = hasCopy || known != "" || isNewer
		}
		if installation.ID != "" {
			h.Installations[node] = installation.ID
		}
	}
	switch {
	case h.Generation == 0 || maps.Equal(h.Installations, row.Value.Installations) || !hasOriginal && !isComplete:
		return nil
	case hasCopy && !hasOriginal:
		return a.leaveGeneration(ctx, row, "every running node has another host or a copy of its state directory")
	}
	_, err := a.config.Control.Commit(ctx, headSchema.PutOp("", h).IfRevision(row.Revision))
	return err
}
