package repair

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/peercall"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store"
)

// heldPartMargin covers the error of a sequence that is prorated from a time. The next pass corrects any that remains.
const heldPartMargin = 2 * time.Second

// urgency orders repair tasks. A higher one runs first.
type urgency uint8

const (
	urgencySpread urgency = iota
	urgencySpreadHeld
	urgencyCopy
	urgencyCopyHeld
)

type repairTask struct {
	store.Span
	camera  media.CameraID
	target  control.NodeInfo
	expiry  store.Expiry
	urgency urgency
	// canWait limits the task to the target's spare space.
	canWait bool
}

// repairPlan is the work of one pass.
type repairPlan struct {
	// tasks are sorted by compareByUrgency.
	tasks []repairTask
	// spareBytes is this node's share of each target's spare space.
	spareBytes map[mesh.NodeID]int64
}

// splitNewest returns the newest chunkBytes of t, and leaves the rest in t. Sizes and times are prorated.
func (t *repairTask) splitNewest(chunkBytes int64) repairTask {
	share := min(float64(chunkBytes)/float64(max(t.Bytes, 1)), 1)
	chunk := *t
	chunk.Sequences.Start = t.Sequences.End - max(media.Sequence(share*float64(t.Sequences.Len())), 1)
	chunk.Bytes = min(t.Bytes, chunkBytes)
	t.Sequences.End, t.Bytes = chunk.Sequences.Start, t.Bytes-chunk.Bytes
	t.Time.End -= media.Timestamp(share * float64(t.Time.End-t.Time.Start))
	return chunk
}

// compareByUrgency puts the newest footage of the highest urgency last.
func compareByUrgency(a, b repairTask) int {
	return cmp.Or(cmp.Compare(a.urgency, b.urgency), cmp.Compare(a.Time.End, b.Time.End))
}

// selectHeld returns the parts of spans that the holds of expiry cover.
func selectHeld(spans store.SpanSet, expiry store.Expiry) (held store.SpanSet) {
	for _, span := range spans {
		for _, hold := range expiry.Holds {
			isHeldEstimate := func(estimate store.Estimate) bool {
				return estimate.Bounds.Overlaps(hold) && len(store.SpanSet{span}.Overlapping(estimate.Sequences)) > 0
			}
			// Events and estimated frames are not ordered by the times that a hold covers.
			if slices.ContainsFunc(expiry.Estimates, isHeldEstimate) || span.Sequences.Start.Series() == media.SeriesEvent && span.Time.Overlaps(hold) {
				held = held.Add(span)
			} else if span.Time.Overlaps(hold) {
				held = held.Add(prorateSpan(span, footage.WidenRanges([]media.TimeRange{footage.IntersectTimes(span.Time, hold)}, heldPartMargin)[0]))
			}
		}
	}
	return held
}

// prorateSpan returns the part of span within times, which overlap it, assuming a steady frame rate.
func prorateSpan(span store.Span, times media.TimeRange) store.Span {
	part := store.Span{Time: footage.IntersectTimes(span.Time, times), Bytes: footage.EstimateBytes(span, times)}
	findOffset := func(time media.Timestamp) float64 {
		return float64(time-span.Time.Start) / float64(span.Time.End-span.Time.Start) * float64(span.Sequences.Len())
	}
	part.Sequences.Start = span.Sequences.Start + media.Sequence(findOffset(part.Time.Start))
	part.Sequences.End = min(span.Sequences.Start+media.Sequence(findOffset(part.Time.End))+1, span.Sequences.End)
	return part
}

// planPass returns a task for each unexpired span of toCopy and toSpread that has a target. Footage that is not held can wait if it
// needs a copy because a domain is lost, or only in order to be spread.
func (r *repairer) planPass(ctx context.Context, toCopy, toSpread store.Inventory, nodes []*nodeState) repairPlan {
	s, plan := r.service, repairPlan{spareBytes: map[mesh.NodeID]int64{}}
	avoided, successors := maps.Clone(r.failedTargets), s.listSuccessors()
	clear(r.failedTargets)
	for _, node := range nodes {
		plan.spareBytes[node.id()] = (node.spareBytes + int64(len(nodes)) - 1) / int64(len(nodes))
	}
	source := nodes[slices.IndexFunc(nodes, func(node *nodeState) bool { return node.id() == s.self })]
	canCopiesWait := source.info.IsServing() && len(successors) == 0 && hasLostDomain(nodes)
	filterNodes := func(needsSpace, needsOtherDomain bool) []*nodeState {
		return slices.DeleteFunc(slices.Clone(nodes), func(node *nodeState) bool {
			return needsSpace && node.spareBytes == 0 || needsOtherDomain && node.info.GetDomain() == source.info.GetDomain()
		})
	}
	candidates := [...][]*nodeState{
		urgencySpread: filterNodes(true, true), urgencySpreadHeld: filterNodes(false, true), urgencyCopy: filterNodes(canCopiesWait, false), urgencyCopyHeld: nodes,
	}
	addTasks := func(camera media.CameraID, spans store.SpanSet, expiry store.Expiry, level urgency) {
		for _, span := range spans {
			task := repairTask{span, camera, control.NodeInfo{}, expiry, level, level == urgencySpread || level == urgencyCopy && canCopiesWait}
			if len(successors) > 0 {
				task.target = s.selectOutsideTarget(successors, avoided, camera)
			} else {
				task.target = selectTarget(candidates[level], source, avoided, camera, span.Sequences)
			}
			if task.target.ID != 0 {
				plan.tasks = append(plan.tasks, task)
			}
		}
	}
	policy, holds := s.retention.BuildPolicy(), s.retention.GetHeldTimes()
	addCameras := func(inventory store.Inventory, level, heldLevel urgency) {
		for camera, spans := range inventory {
			expiry := policy(camera)
			expiry.Estimates = slices.Concat(s.config.Store.SummarizeCamera(camera).Estimates, listEstimates(nodes, camera))
			if spans = retention.RemoveExpired(spans, s.retention.ExtendHolds(ctx, camera, expiry, false)); len(spans) == 0 {
				continue
			}
			// With a stale bound, this node would keep sending frames that the other node keeps deleting.
			expiry = s.retention.ExtendHolds(ctx, camera, expiry, true)
			spans, expiry = retention.RemoveExpired(spans, expiry), retention.AddDeletionMargin(expiry)
			// A policy that deletes nothing has no holds.
			held := selectHeld(spans, store.Expiry{Holds: slices.Concat(holds[camera], expiry.Holds), Estimates: expiry.Estimates})
			addTasks(camera, held, expiry, heldLevel)
			addTasks(camera, spans.Remove(held...), expiry, level)
		}
	}
	addCameras(toCopy, urgencyCopy, urgencyCopyHeld)
	addCameras(toSpread, urgencySpread, urgencySpreadHeld)
	slices.SortFunc(plan.tasks, compareByUrgency)
	return plan
}

// selectTarget returns the node for the next copy of sequences, or the zero value. In order of importance it prefers
// a node that is not avoided, one without an unreadable copy, which only a whole extent can replace, one in another
// failure domain, and one that has the adjacent frames, which keeps spans few.
// Hashing by free space decides among the rest, so all nodes share a repair.
func selectTarget(
	nodes []*nodeState, source *nodeState, avoided map[mesh.NodeID]bool, camera media.CameraID, sequences media.SequenceRange,
) (target control.NodeInfo) {
	bestRank, bestScore := 0, 0.0
	for _, node := range nodes {
		freeBytes := node.sumFreeBytes()
		if node == source || !node.isPermanent() || freeBytes == 0 {
			continue
		}
		rank := peercall.ComputeRank(
			!avoided[node.id()],
			len(node.unreadable[camera].Overlapping(sequences)) == 0,
			!source.info.IsServing() || node.info.FailureDomain != source.info.FailureDomain,
			len(node.current[camera].Overlapping(media.SequenceRange{Start: max(sequences.Start, 1) - 1, End: sequences.End + 1})) > 0,
		)
		if score := store.ScorePlacement(camera, uint64(node.id())<<16, float64(freeBytes)); rank > bestRank || rank == bestRank &&
			score > bestScore {
			target, bestRank, bestScore = node.info, rank, score
		}
	}
	return target
}
