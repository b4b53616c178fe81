package repair

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"example.com/fieldcam/internal/cluster/control"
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

// errChunkEnded stops the read of a chunk early.
var errChunkEnded = errors.New("chunk has taken too long")

// runRepair alternates between comparing inventories and copying what this node is responsible for. The
// comparisons continue while a slow disk or target prolongs a pass.
func (s *Service) runRepair(ctx context.Context) {
	m := newMonitor(s)
	r := repairer{
		service: s, failedTargets: map[mesh.NodeID]bool{}, links: map[string]*linkPacer{},
		limiter: rate.NewLimiter(rate.Limit(s.config.RepairBytesPerSecond), maxRepairChunkBytes),
	}
	var passes sync.WaitGroup
	defer passes.Wait()
	var passDone chan struct{} // nil while no pass runs
	for round := 0; ; round++ {
		toCopy, toSpread := m.runRound(ctx)
		interval := s.config.InventoryInterval
		if round < startupRoundCount && !s.GetView().IsCaughtUp {
			interval /= startupSpeedFactor
		}
		nextRound := time.After(max(interval, min(inventoryIntervalFactor*m.comparisonTime, maxInventoryInterval)))
		if passDone == nil {
			done, nodes := make(chan struct{}), s.GetView().Nodes
			passDone = done
			passes.Go(func() {
				defer close(done)
				s.pruneExpiredFrames(ctx)
				if len(toCopy)+len(toSpread) > 0 {
					r.runPass(ctx, r.planPass(ctx, toCopy, toSpread, nodes))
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
	// links has the pacer of each other failure domain. Only runPass uses the map.
	links map[string]*linkPacer

	mutex sync.Mutex
	// failedTargets are the nodes that refused a transfer in the current pass. The next avoids them.
	failedTargets map[mesh.NodeID]bool
}

// runPass copies chunks of the plan's tasks, the most urgent first, for up to repairPassDuration.
func (r *repairer) runPass(ctx context.Context, plan repairPlan) {
	var group errgroup.Group
	group.SetLimit(len(r.service.config.Store.Disks()) + 1)
	for start, tasks := time.Now(), plan.tasks; len(tasks) > 0 && time.Since(start) < repairPassDuration; {
		rest := tasks[len(tasks)-1]
		link, chunkBytes := r.findLink(rest.target), min(maxRepairChunkBytes, r.service.config.RepairBytesPerSecond)
		if link != nil {
			chunkBytes = min(chunkBytes, int64(link.limiter.Limit())+1)
		}
		if rest.canWait {
			chunkBytes = min(chunkBytes, plan.spareBytes[rest.target.ID])
		}
		if tasks = tasks[:len(tasks)-1]; chunkBytes <= 0 || r.hasFailed(rest.target.ID) {
			continue
		}
		chunk := rest.splitNewest(chunkBytes)
		if plan.spareBytes[chunk.target.ID] -= chunk.Bytes; rest.Sequences.Len() > 0 {
			index, _ := slices.BinarySearchFunc(tasks, rest, compareByUrgency)
			tasks = slices.Insert(tasks, index, rest)
		}
		if r.limiter.WaitN(ctx, int(chunk.Bytes)) != nil {
			break
		}
		group.Go(func() error { return r.copyChunk(ctx, chunk, link) })
	}
	if err := group.Wait(); err != nil && ctx.Err() == nil {
		r.service.config.Logger.Warn("repair transfer failed and will be repeated", "error", err)
	}
}

// findLink returns nil for a target in this node's failure domain.
func (r *repairer) findLink(target control.NodeInfo) *linkPacer {
	if self, _ := r.service.nodes.Get(r.service.self); self.FailureDomain != target.FailureDomain && r.links[target.FailureDomain] == nil {
		r.links[target.FailureDomain] = newLinkPacer(r.service.config.RepairBytesPerSecond)
	}
	return r.links[target.FailureDomain]
}

func (r *repairer) hasFailed(target mesh.NodeID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.failedTargets[target]
}

func (r *repairer) copyChunk(ctx context.Context, chunk repairTask, link *linkPacer) error {
	s, start := r.service, time.Now()
	ctx, cancel := context.WithTimeout(ctx, repairTransferTimeout)
	defer cancel()
	if chunk.target.Subcluster != s.peers.GetSubcluster() {
		s.config.Mesh.OpenLink(chunk.target.ID) // Its heartbeats measure the queue.
		if s.needsListing(chunk.camera, chunk.target.Subcluster) {
			if err := s.config.Records.AddFootageSubclusters(ctx, chunk.camera, chunk.target.Subcluster); err != nil {
				return err
			}
		}
	}
	sentBytes, getQueueDelay := 0, func() time.Duration { return s.config.Mesh.GetQueueDelay(chunk.target.ID) }
	sourceErr, targetErr := s.copyToNode(ctx, chunk.target, func(writer *bufio.Writer) error {
		err := s.config.Store.ReadFrames(ctx, chunk.camera, chunk.Sequences, store.PriorityBackground, func(frame media.Frame) error {
			if span := store.NewSpan(&frame); chunk.expiry.Covers(span) {
				s.expiredFrames.addFrame(chunk.camera, span, chunk.expiry)
				return nil
			}
			if link != nil {
				if sentBytes > 0 && time.Since(start) > repairPassDuration {
					return errChunkEnded // The link's rate has fallen since the chunk was cut.
				} else if err := link.waitForBytes(ctx, frame.EncodedSize(), getQueueDelay); err != nil {
					return err
				}
			}
			sentBytes += frame.EncodedSize()
			return writeCopy(writer, &frame, chunk.expiry.Estimates)
		})
		if errors.Is(err, errChunkEnded) {
			return nil
		}
		return err
	})
	if targetErr != nil {
		r.mutex.Lock()
		r.failedTargets[chunk.target.ID] = true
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

// Defaults for the zero values of Config.
const (
	DefaultRepairDelay          = 30 * time.Second
	DefaultRepairBytesPerSecond = 64 << 20
	DefaultInventoryInterval    = 2 * time.Second
)
