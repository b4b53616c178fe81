package archive

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/restore"
)

// HeadKey is the key of the control row that exists once the cluster has an archive. Its revision orders the
// states of the archive.
const HeadKey = "archive/head"

var headSchema = control.Schema[head]{Prefix: HeadKey, Version: 1}

// head is the end of the log. Manifests are ordered by compare-and-swap on it, so no decision depends on a listing
// or on a conditional write of the bucket.
type head struct {
	// Generation is zero between a restore and Start.
	Generation Generation `json:"generation"`
	// Number is that of Manifest, which may not be in the bucket yet. All earlier ones are. The first is 1.
	Number   uint64 `json:"number"`
	Manifest []byte `json:"manifest,omitempty"`
	// Unpurged are the manifests that may still have entries of deleted objects.
	Unpurged []unpurgedManifest `json:"unpurged,omitempty"`
	// Undeleted are the numbers of the manifests with tombstones whose objects may still be in the bucket.
	Undeleted []uint64 `json:"undeleted,omitempty"`
	// PendingTombstones are the objects whose deletion has begun while the bucket refused manifests.
	PendingTombstones []ObjectID `json:"pending_tombstones,omitempty"`
	// WasSuperseded is set, until Start, if another cluster has ended the last generation. Otherwise Start sets MustSupersede, until
	// the inherited generations are marked. Two running clusters therefore do not end each other's generations for ever.
	WasSuperseded bool `json:"was_superseded,omitempty"`
	MustSupersede bool `json:"must_supersede,omitempty"`
	// Inherited are the generations before a restore. Their clusters may still run, until IsTakenOver is set.
	Inherited   []inheritedLog `json:"inherited,omitempty"`
	IsTakenOver bool           `json:"is_taken_over,omitempty"`
	// Policy and PolicyDigest describe the last argument of SavePolicy.
	Policy       string `json:"policy,omitempty"`
	PolicyDigest []byte `json:"policy_digest,omitempty"`
	// ComparedAt is the start of the last complete comparison by any subcluster, and Comparisons has that of each.
	ComparedAt  media.Timestamp                              `json:"compared_at,omitzero"`
	Comparisons map[control.SubclusterID]completedComparison `json:"comparisons,omitempty"`
	// IsComparisonRequested is only read, from a head that has no Comparisons yet.
	IsComparisonRequested bool `json:"is_comparison_requested,omitempty"`
	// ComparisonRequestCount tells a comparison whether another was requested after its start.
	ComparisonRequestCount uint64 `json:"comparison_request_count,omitempty"`
}

type completedComparison struct {
	StartedAt media.Timestamp `json:"started_at,omitzero"`
	// RequestCount is the head's ComparisonRequestCount at the start.
	RequestCount uint64 `json:"request_count,omitempty"`
}

// listComparisons returns Comparisons or, for the head of a release without subclusters, its equivalent.
func (h *head) listComparisons() map[control.SubclusterID]completedComparison {
	if h.Comparisons != nil {
		return h.Comparisons
	}
	last := completedComparison{h.ComparedAt, h.ComparisonRequestCount}
	if h.IsComparisonRequested {
		last.RequestCount--
	}
	return map[control.SubclusterID]completedComparison{0: last}
}

type inheritedLog struct {
	Generation Generation `json:"generation"`
	// MinCount is the number of manifests that are known to have been stored.
	MinCount uint64 `json:"min_count"`
	// MergedPolicy names the last of its policies that the control state includes.
	MergedPolicy string `json:"merged_policy,omitempty"`
}

func (h *head) isEmpty() bool { return h.Number == 0 && len(h.Inherited) == 0 }

func (h *head) awaitsTakeOver() bool { return len(h.Inherited) > 0 && !h.IsTakenOver }

// ownsObject reports whether this cluster alone decides on the deletion of an object.
func (h *head) ownsObject(id ObjectID) bool { return id.Generation == h.Generation || h.IsTakenOver }

// getUncomparedSince returns the start of the last complete comparison or else of the generation, or 0 before Start.
func (h *head) getUncomparedSince() media.Timestamp {
	return cmp.Or(h.ComparedAt, h.Generation.getStartTime())
}

func (g Generation) getStartTime() media.Timestamp {
	return media.Timestamp(0).Add(time.Duration(g>>32) * time.Second)
}

func (h *head) listGenerations() (generations []Generation) {
	for _, log := range h.Inherited {
		generations = append(generations, log.Generation)
	}
	return append(generations, h.Generation)
}

func (a *Archive) getCachedHead() control.Row[head] {
	row, _ := a.heads.Get("")
	return row
}

// endGeneration returns the head that inherits the generation of h, and awaits Start.
func (h *head) endGeneration() head {
	next := head{Inherited: slices.Clone(h.Inherited)}
	if h.Number > 0 {
		next.Inherited = append(next.Inherited, inheritedLog{Generation: h.Generation, MinCount: h.Number - 1, MergedPolicy: h.Policy})
	}
	return next
}

// AdvanceForRestore returns the head of a restored cluster, which inherits the generation that it wrote before.
func AdvanceForRestore(entry control.Entry, _ time.Duration) (control.Entry, error) {
	h, err := control.Codec[head]{Version: headSchema.Version}.Decode(entry.Value)
	entry.Value = headSchema.PutOp("", h.endGeneration()).Value
	return entry, err
}

// MergeHeads inherits all generations of the other history, whose nodes may have evicted footage to them.
var MergeHeads = headSchema.NewMergeFunc(func(m *control.Merge[head]) {
	if m.Other == nil {
		return
	}
	m.Current = cmp.Or(m.Current, &head{})
	for _, log := range m.Other.endGeneration().Inherited {
		if !slices.Contains(m.Current.listGenerations(), log.Generation) {
			m.Current.Inherited, m.Current.IsTakenOver = append(m.Current.Inherited, log), false
		}
	}
})

// Start creates the cluster's generation if it has none.
func (a *Archive) Start(ctx context.Context, now media.Timestamp) error {
	row := a.getCachedHead()
	if row.Value.Generation != 0 {
		return nil
	}
	h := row.Value.endGeneration()
	h.Generation = Generation(now.Time().Unix())<<32 | Generation(rand.Uint32())
	if err := cmp.Or(a.probeBucket(ctx, h), a.inheritGenerations(ctx, &h, math.MaxUint64)); err != nil {
		return err
	}
	for _, log := range h.Inherited {
		h.Generation = max(h.Generation, (log.Generation>>32+1)<<32|h.Generation&math.MaxUint32) // The clock may be behind.
	}
	h.MustSupersede = len(h.Inherited) > 0 && !row.Value.WasSuperseded
	_, err := a.config.Control.Commit(ctx, headSchema.PutOp("", h).IfRevision(row.Revision))
	if errors.Is(err, control.ErrConflict) {
		return nil // Another node has started it.
	}
	return err
}

// inheritGenerations adds to h the generations in the bucket that it lacks, up to last.
func (a *Archive) inheritGenerations(ctx context.Context, h *head, last Generation) error {
	for entry, err := range a.config.Bucket.List(ctx, bucket.Query{Prefix: a.root, IsDelimited: true}) {
		if err != nil {
			return err
		}
		number, err := strconv.ParseUint(path.Base(entry.Key), 16, 64)
		g := Generation(number)
		if err == nil && strings.HasSuffix(entry.Key, "/") && !slices.Contains(h.listGenerations(), g) && g <= last {
			// A generation that has objects and no manifest has no marker yet.
			_, err := a.config.Bucket.Stat(ctx, a.formatMarkerKey(g))
			if errors.Is(err, bucket.ErrNotFound) {
				err = a.putMarker(ctx, g)
			}
			if errors.Is(err, restore.ErrQuarantined) {
				continue
			} else if err != nil {
				return err
			}
			h.Inherited, h.IsTakenOver = append(h.Inherited, inheritedLog{Generation: g}), false
		}
	}
	return nil
}

// modifyHead changes a head that exists, without a manifest.
func (a *Archive) modifyHead(ctx context.Context, modify func(*head) error) error {
	_, err := headSchema.Modify(ctx, a.config.Control, "", func(h *head, _ bool) error {
		if h.Generation == 0 {
			return ErrNoIndex
		}
		return modify(h)
	})
	return err
}
