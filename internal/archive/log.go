package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strconv"
	"time"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/wait"
)

// manifestsPerBatch is how many manifests a node that catches up fetches before it applies them.
const manifestsPerBatch = 32

// All nodes append to one log. After a conflict, each waits for a random time, whose limit doubles between these.
const (
	firstConflictPause = 20 * time.Millisecond
	maxConflictPause   = 2 * time.Second
)

// ErrNoIndex means that this node cannot tell what the archive holds.
var ErrNoIndex = errors.New("the archive has not started, or the node is building its index")

var errManifestRefused = errors.New("the bucket does not accept the newest manifest")

type manifestID struct {
	_          struct{}   `cbor:",toarray"`
	Generation Generation `json:"generation"`
	Number     uint64     `json:"number"`
}

// A manifest is one atomic change of the archive. Its versions differ only in entries that a later tombstone removes,
// so a late or repeated PUT changes no index.
type manifest struct {
	Generation Generation `cbor:"1,keyasint"`
	Number     uint64     `cbor:"2,keyasint"`
	// Objects are added, or replace the entries with their IDs, unless those have a tombstone.
	Objects    []Object   `cbor:"3,keyasint,omitempty"`
	Tombstones []ObjectID `cbor:"4,keyasint,omitempty"`
	// Policy is the key of the generation's policy. Every manifest repeats it, since one may be lost.
	Policy string `cbor:"5,keyasint,omitempty"`
	// Home is that of the cameras of Objects, and of those of Tombstones that have none yet.
	Home control.SubclusterID `cbor:"6,keyasint,omitempty"`
}

// appendManifest commits m, with any change that prepare makes to the head and on the conditions that it returns. It
// calls prepare again after a conflict. When it succeeds, m is in the bucket and in the index.
func (a *Archive) appendManifest(ctx context.Context, m *manifest, prepare func(*head) ([]control.Op, error)) error {
	for maxPause := time.Duration(0); ; maxPause = min(max(2*maxPause, firstConflictPause), maxConflictPause) {
		if err := wait.Sleep(ctx, rand.N(maxPause+1)); err != nil {
			return err
		}
		row, err := a.syncLog(ctx, false)
		if err == nil {
			err = a.checkSoleWriter(ctx, row)
		}
		if errors.Is(err, control.ErrConflict) {
			continue
		} else if err != nil {
			return err
		}
		h := row.Value
		conditions, err := prepare(&h)
		if err != nil {
			return err
		}
		if err := a.markBucket(ctx, h); err != nil {
			return err
		}
		h.Number++
		m.Generation, m.Number, m.Policy = h.Generation, h.Number, h.Policy
		if h.Manifest, err = a.cipher.encodeDocument(m); err != nil {
			return err
		}
		if _, err = a.config.Control.Commit(ctx, append(conditions, headSchema.PutOp("", h).IfRevision(row.Revision))...); err == nil {
			_, err = a.syncLog(ctx, false)
		}
		if !errors.Is(err, control.ErrConflict) {
			return err
		}
	}
}

// markBucket binds a generation to the bucket before its first manifest. Until then, the setting may change.
func (a *Archive) markBucket(ctx context.Context, h head) error {
	if h.Number > 0 {
		return nil
	}
	if err := a.probeBucket(ctx, h); err != nil {
		return err
	}
	return a.putMarker(ctx, h.Generation)
}

// syncLog returns the present head, after making sure that the bucket and the index have all of its manifests. With
// pollsInherited, the index also gets what the clusters of inherited generations have stored since.
func (a *Archive) syncLog(ctx context.Context, pollsInherited bool) (control.Row[head], error) {
	row, err := headSchema.Read(ctx, a.config.Control, "")
	if err != nil {
		return row, err
	} else if row.Value.Generation == 0 {
		return row, ErrNoIndex
	}
	if err := a.storeManifest(ctx, row.Value); err != nil {
		return row, err
	}
	return row, a.updateIndex(ctx, row, pollsInherited)
}

func (a *Archive) storeManifest(ctx context.Context, h head) error {
	if h.Number == 0 {
		return nil
	}
	key := a.formatManifestKey(h.Generation, h.Number)
	_, err := a.config.Bucket.Stat(ctx, key)
	if isAbsent, err := a.classifyLoss(ctx, h, err); !isAbsent {
		return err
	}
	if err := a.putKey(ctx, key, bytes.NewReader(h.Manifest)); err != nil {
		return fmt.Errorf("%w: %w", errManifestRefused, err)
	}
	return nil
}

// updateIndex applies the manifests up to row.
func (a *Archive) updateIndex(ctx context.Context, row control.Row[head], pollsInherited bool) error {
	if err := a.indexWriter.Acquire(ctx, 1); err != nil {
		return err
	}
	defer a.indexWriter.Release(1)
	h := row.Value
	if err := a.prepareIndex(ctx, row); err != nil {
		return err
	}
	for _, log := range h.Inherited {
		if state := a.index.getState(); pollsInherited || state.Revision == 0 || state.Logs[log.Generation].Count < log.MinCount {
			if err := a.readInheritedLog(ctx, h, log); err != nil {
				return err
			}
		}
	}
	if err := a.readLog(ctx, h, h.Generation, h.Number); err != nil || a.index.getState().Revision >= row.Revision {
		return err
	}
	return a.index.update(func(t *transaction) { t.state.Revision = row.Revision })
}

// prepareIndex opens the index and assigns it to the generation of row. An index from before a restore is kept only if
// all of its manifests are inherited and have reached the bucket, so that every node derives the same. It is also rebuilt when
// its subcluster gains or loses a home.
func (a *Archive) prepareIndex(ctx context.Context, row control.Row[head]) error {
	if err := a.index.open(); err != nil {
		return err
	}
	// A manifest that only this node's bucket lacked is not lost, and a comparison with that bucket has recovered nothing.
	if a.disputedObject.Load() != nil && a.hasSkippedManifest.Swap(false) || !a.hasCurrentHomes(a.index.getState()) {
		if err := a.index.clear(); err != nil {
			return err
		}
	}
	h, state := row.Value, a.index.getState()
	if state.Generation == h.Generation {
		return nil
	} else if h.Generation != a.getCachedHead().Value.Generation {
		return ErrNoIndex // row is stale, or has yet to reach the cache.
	}
	isReusable := true
	for g, cursor := range state.Logs {
		_, err := a.config.Bucket.Stat(ctx, a.formatManifestKey(g, cursor.Count))
		isAbsent, err := a.classifyLoss(ctx, h, err)
		if err != nil {
			return err
		}
		isReusable = isReusable && (cursor.Count == 0 || !isAbsent && slices.Contains(h.listGenerations(), g))
	}
	if !isReusable {
		if err := a.index.clear(); err != nil {
			return err
		}
	}
	return a.index.update(func(t *transaction) { t.state.Generation, t.state.Revision = h.Generation, 0 })
}

// readInheritedLog applies a log whose end no head states. A listing shows manifests beyond a lost one, and requests by
// number find those that a stale listing omits.
func (a *Archive) readInheritedLog(ctx context.Context, h head, log inheritedLog) error {
	g := log.Generation
	count := max(log.MinCount, a.index.getState().Logs[g].Count)
	for entry, err := range a.config.Bucket.List(ctx, bucket.Query{Prefix: a.formatPrefix(g, "manifests"), StartAfter: a.formatManifestKey(g, count)}) {
		if err != nil {
			return err
		}
		if number, _ := strconv.ParseUint(path.Base(entry.Key), 10, 64); entry.Key == a.formatManifestKey(g, number) {
			count = max(count, number)
		}
	}
	for ; ; count++ {
		_, err := a.config.Bucket.Stat(ctx, a.formatManifestKey(g, count+1))
		if isEnd, err := a.classifyLoss(ctx, h, err); err != nil {
			return err
		} else if isEnd {
			break
		}
	}
	return a.readLog(ctx, h, g, count)
}

// readLog applies the manifests of g up to number count. It skips a lost one, and records the gap.
func (a *Archive) readLog(ctx context.Context, h head, g Generation, count uint64) error {
	for applied := a.index.getState().Logs[g].Count; applied < count; applied += manifestsPerBatch {
		manifests := make([]*manifest, min(count-applied, manifestsPerBatch))
		err := runConcurrently(ctx, len(manifests), func(ctx context.Context, i int) (err error) {
			manifests[i], err = a.fetchManifest(ctx, h, g, applied+1+uint64(i))
			return err
		})
		if err == nil {
			err = a.index.update(func(t *transaction) {
				for _, m := range manifests {
					t.applyManifest(g, m)
				}
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fetchManifest returns nil for a manifest that is missing or damaged.
func (a *Archive) fetchManifest(ctx context.Context, h head, g Generation, number uint64) (_ *manifest, err error) {
	key, data, m := a.formatManifestKey(g, number), h.Manifest, &manifest{}
	if g != h.Generation || number != h.Number {
		data, err = a.config.Bucket.Get(ctx, key, 0, bucket.ToEnd)
	}
	if err == nil {
		if err = a.cipher.parseDocument(data, m); err == nil && m.Generation == g && m.Number == number {
			return m, nil
		}
	}
	if _, err := a.classifyLoss(ctx, h, err); err != nil {
		return nil, fmt.Errorf("read manifest %q: %w", key, err)
	}
	a.hasSkippedManifest.Store(true)
	a.config.Logger.Error("archive manifest is lost; a comparison will recover its objects", "key", key, "error", err)
	return nil, nil
}
