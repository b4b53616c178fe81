package archive

import (
	"cmp"
	"context"
	"errors"
	"maps"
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
	// Installations has the last Config.Installation of each node.
	Installations map[control.NodeID]string `json:"installations,omitempty"`
	// FormerInstallations are the Installations of a restored state, until Start.
	FormerInstallations []string `json:"former_installations,omitempty"`
	// StateSavedAt is a time up to which the control state that began the generation had all changes, or zero.
	StateSavedAt media.Timestamp `json:"state_saved_at,omitzero"`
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
	// MayBeDrill is set for a generation that only the bucket names, unless it is the first.
	MayBeDrill bool `json:"may_be_drill,omitempty"`
}

func (h *head) isEmpty() bool { return h.Number == 0 && len(h.Inherited) == 0 }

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
func (h *head) endGeneration(savedAt media.Timestamp) head {
	next := head{StateSavedAt: savedAt, Inherited: slices.Clone(h.Inherited)}
	if h.Number > 0 {
		next.Inherited = append(next.Inherited, inheritedLog{Generation: h.Generation, MinCount: h.Number - 1, MergedPolicy: h.Policy})
	}
	return next
}

// AdvanceForRestore returns the head of a restored cluster, which inherits the generation that it wrote before.
func AdvanceForRestore(entry control.Entry, elapsed time.Duration) (control.Entry, error) {
	h, err := control.Codec[head]{Version: headSchema.Version}.Decode(entry.Value)
	next := h.endGeneration(media.NewTimestamp(time.Now().Add(-elapsed)))
	next.FormerInstallations = slices.Sorted(maps.Values(h.Installations))
	entry.Value = headSchema.PutOp("", next).Value
	return entry, err
}

// MergeHeads is the control.MergeFunc of the head. A restored cluster never continues an earlier generation, but it
// inherits all those of surviving, whose nodes may have evicted footage to them.
func MergeHeads(current, surviving control.Entry, _ bool) ([]byte, error) {
	currentRow, currentErr := headSchema.DecodeEntry(current)
	survivingRow, err := headSchema.DecodeEntry(surviving)
	if err := cmp.Or(currentErr, err); err != nil {
		return nil, err
	}
	h, inherited := currentRow.Value, survivingRow.Value.endGeneration(0)
	if !current.Exists() {
		return headSchema.PutOp("", inherited).Value, nil
	}
	added := slices.DeleteFunc(inherited.Inherited, func(log inheritedLog) bool { return slices.Contains(h.listGenerations(), log.Generation) })
	if len(added) == 0 {
		return current.Value, nil
	}
	for _, log := range added {
		log.MayBeDrill = log.MayBeDrill || !h.isEmpty()
		h.Inherited, h.IsTakenOver = append(h.Inherited, log), false
	}
	return headSchema.PutOp("", h).Value, nil
}

// Start creates the cluster's generation if it has none.
func (a *Archive) Start(ctx context.Context, now media.Timestamp) error {
	row := a.getCachedHead()
	if row.Value.Generation != 0 {
		return nil
	}
	h := row.Value.endGeneration(row.Value.StateSavedAt)
	h.Generation = Generation(now.Time().Unix())<<32 | Generation(rand.Uint32())
	if err := cmp.Or(a.probeBucket(ctx, h), a.inheritGenerations(ctx, &h, true)); err != nil {
		return err
	}
	for _, log := range h.Inherited {
		h.Generation = max(h.Generation, (log.Generation>>32+1)<<32|h.Generation&math.MaxUint32) // The clock may be behind.
	}
	_, err := a.config.Control.Commit(ctx, headSchema.PutOp("", h).IfRevision(row.Revision))
	if errors.Is(err, control.ErrConflict) {
		return nil // Another node has started it.
	}
	// Without a creation time, a spare container can have the ID of a node.
	if own := a.config.Installation; err == nil && own.CreatedAt != 0 && slices.Contains(row.Value.FormerInstallations, own.ID) {
		return a.recordRestore(ctx, h.Generation)
	}
	return err
}

// inheritGenerations adds to h the generations in the bucket that its backup did not know. Unless isNew, it leaves out
// those that are newer than h, which belong to drills.
func (a *Archive) inheritGenerations(ctx context.Context, h *head, isNew bool) error {
	for entry, err := range a.config.Bucket.List(ctx, bucket.Query{Prefix: a.root, IsDelimited: true}) {
		if err != nil {
			return err
		}
		number, err := strconv.ParseUint(path.Base(entry.Key), 16, 64)
		g := Generation(number)
		if err == nil && strings.HasSuffix(entry.Key, "/") && !slices.Contains(h.listGenerations(), g) && (isNew || g < h.Generation) {
			// A generation that has objects and no manifest has no marker yet.
			if err := a.putMarker(ctx, g); err != nil {
				return err
			}
			h.Inherited, h.IsTakenOver = append(h.Inherited, inheritedLog{Generation: g, MayBeDrill: len(h.Inherited) > 0}), false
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
