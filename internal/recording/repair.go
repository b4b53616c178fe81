package recording

import (
	"bufio"
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

const (
	// repairPassDuration is how long copies are started before the inventories are compared again, which
	// updates the status and drops the work that a returned node makes unnecessary.
	repairPassDuration    = 5 * time.Second
	repairTransferTimeout = time.Minute
	maxRepairChunkBytes   = 8 << 20
	// inventoryIntervalFactor keeps the comparison of inventories under 2% of one core, as long as that
	// leaves a round every maxInventoryInterval.
	inventoryIntervalFactor = 50
	maxInventoryInterval    = 10 * time.Second
	// maxRoundsPerPass is how many times Config.InventoryInterval a comparison waits for a pass.
	maxRoundsPerPass = maxInventoryInterval / DefaultInventoryInterval
	// The first rounds are more frequent, since gaps have no definite state until a node has caught up.
	startupRoundCount  = 20
	startupSpeedFactor = 4
)

// runRepair alternates between comparing inventories and copying what this node is responsible for. The
// comparisons continue while a slow disk or target prolongs a pass.
func (s *Service) runRepair(ctx context.Context) {
	m := newMonitor(s)
	r := repairer{
		service: s, failedTargets: map[mesh.NodeID]bool{},
		limiter: rate.NewLimiter(rate.Limit(s.config.RepairBytesPerSecond), maxRepairChunkBytes),
	}
	var passes sync.WaitGroup
	defer passes.Wait()
	var passDone chan struct{} // nil while no pass runs
	for round := 0; ; round++ {
		toCopy, _ := m.runRound(ctx)
		interval := s.config.InventoryInterval
		if round < startupRoundCount && !s.latest.Load().isCaughtUp {
			interval /= startupSpeedFactor
		}
		nextRound := time.After(max(interval, min(inventoryIntervalFactor*m.comparisonTime, maxInventoryInterval)))
		if passDone == nil {
			done, nodes := make(chan struct{}), s.latest.Load().nodes
			passDone = done
			passes.Go(func() {
				defer close(done)
				s.pruneExpiredFrames(ctx)
				if len(toCopy) > 0 {
					r.runPass(ctx, r.planTasks(ctx, toCopy, nodes))
				}
			})
		}
		select {
		case <-passDone:
			passDone = nil
		case <-ctx.Done():
		case <-time.After(maxRoundsPerPass * s.config.InventoryInterval):
		}
		select {
		case <-ctx.Done():
			return
		case <-nextRound:
		}
	}
}

// repairer sends frames of this node to the nodes that will hold their second copy.
type repairer struct {
	service *Service
	limiter *rate.Limiter

	mutex sync.Mutex
	// failedTargets are the nodes that refused a transfer in the current pass. The next avoids them.
	failedTargets map[mesh.NodeID]bool
}

type repairTask struct {
	store.Span
	camera media.CameraID
	target mesh.NodeID
	expiry store.Expiry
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

func compareByEndTime(a, b repairTask) int { return cmp.Compare(a.Time.End, b.Time.End) }

// planTasks returns a task for each unexpired span of toCopy that has a target, oldest first.
func (r *repairer) planTasks(ctx context.Context, toCopy store.Inventory, nodes []*nodeState) (tasks []repairTask) {
	s := r.service
	avoided := maps.Clone(r.failedTargets)
	clear(r.failedTargets)
	source := nodes[slices.IndexFunc(nodes, func(node *nodeState) bool { return node.id() == s.self })]
	policy, histories := s.buildPolicy(), s.config.Store.ListHistories()
	for camera, spans := range toCopy {
		expiry := policy(camera)
		expiry.Estimates = slices.Concat(histories[camera].Estimates, listEstimates(nodes, camera))
		if spans = removeExpired(spans, s.extendHolds(ctx, camera, expiry, false)); len(spans) == 0 {
			continue
		}
		// With a stale bound, this node would keep sending frames that the other node keeps deleting.
		expiry = s.extendHolds(ctx, camera, expiry, true)
		spans, expiry = removeExpired(spans, expiry), addDeletionMargin(expiry)
		for _, span := range spans {
			if target := selectTarget(nodes, source, avoided, camera, span.Sequences); target != 0 {
				tasks = append(tasks, repairTask{span, camera, target, expiry})
			}
		}
	}
	slices.SortFunc(tasks, compareByEndTime)
	return tasks
}

// computeRank orders candidates by preferences, of which the first is the most important.
func computeRank(preferences ...bool) (rank int) {
	for _, isPreferred := range preferences {
		if rank *= 2; isPreferred {
			rank++
		}
	}
	return rank
}

// selectTarget returns the node for the next copy of sequences, or 0. In order of importance it prefers
// a node that is not avoided, one without an unreadable copy, which only a whole extent can replace, one in another
// failure domain, and one that has the adjacent frames, which keeps spans few.
// Hashing by free space decides among the rest, so all nodes share a repair.
func selectTarget(
	nodes []*nodeState, source *nodeState, avoided map[mesh.NodeID]bool, camera media.CameraID, sequences media.SequenceRange,
) (target mesh.NodeID) {
	bestRank, bestScore := 0, 0.0
	for _, node := range nodes {
		freeBytes := node.sumFreeBytes()
		if node == source || !node.isPermanent() || freeBytes == 0 {
			continue
		}
		rank := computeRank(
			!avoided[node.id()],
			len(node.unreadable[camera].Overlapping(sequences)) == 0,
			!source.info.IsServing() || node.info.FailureDomain != source.info.FailureDomain,
			len(node.current[camera].Overlapping(media.SequenceRange{Start: max(sequences.Start, 1) - 1, End: sequences.End + 1})) > 0,
		)
		if score := store.ScorePlacement(camera, uint64(node.id())<<16, float64(freeBytes)); rank > bestRank || rank == bestRank &&
			score > bestScore {
			target, bestRank, bestScore = node.id(), rank, score
		}
	}
	return target
}

// runPass copies chunks of tasks, newest footage first, for up to repairPassDuration.
func (r *repairer) runPass(ctx context.Context, tasks []repairTask) {
	var group errgroup.Group
	group.SetLimit(len(r.service.config.Store.Disks()) + 1)
	chunkBytes := min(maxRepairChunkBytes, r.service.config.RepairBytesPerSecond)
	for start := time.Now(); len(tasks) > 0 && time.Since(start) < repairPassDuration; {
		rest := tasks[len(tasks)-1]
		chunk := rest.splitNewest(chunkBytes)
		if tasks = tasks[:len(tasks)-1]; r.hasFailed(chunk.target) {
			continue
		}
		if rest.Sequences.Len() > 0 {
			index, _ := slices.BinarySearchFunc(tasks, rest, compareByEndTime)
			tasks = slices.Insert(tasks, index, rest)
		}
		if r.limiter.WaitN(ctx, int(chunk.Bytes)) != nil {
			break
		}
		group.Go(func() error { return r.copyChunk(ctx, chunk) })
	}
	if err := group.Wait(); err != nil && ctx.Err() == nil {
		r.service.config.Logger.Warn("repair transfer failed and will be repeated", "error", err)
	}
}

func (r *repairer) hasFailed(target mesh.NodeID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.failedTargets[target]
}

func (r *repairer) copyChunk(ctx context.Context, chunk repairTask) error {
	s := r.service
	ctx, cancel := context.WithTimeout(ctx, repairTransferTimeout)
	defer cancel()
	sentBytes := 0
	sourceErr, targetErr := s.copyToNode(ctx, chunk.target, func(writer *bufio.Writer) error {
		return s.config.Store.ReadFrames(ctx, chunk.camera, chunk.Sequences, store.PriorityBackground, func(frame media.Frame) error {
			if span := store.NewSpan(&frame); chunk.expiry.Covers(span) {
				s.expiredFrames.addFrame(chunk.camera, span, chunk.expiry)
				return nil
			}
			sentBytes += frame.EncodedSize()
			return writeCopy(writer, &frame, chunk.expiry.Estimates)
		})
	})
	if targetErr != nil {
		r.mutex.Lock()
		r.failedTargets[chunk.target] = true
		r.mutex.Unlock()
	} else {
		s.metrics.repairedBytes.Add(float64(sentBytes))
	}
	err := cmp.Or(targetErr, sourceErr)
	if err != nil {
		s.metrics.repairErrors.Inc()
	}
	return err
}
