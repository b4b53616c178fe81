package cluster

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/member"
	"example.com/fieldcam/internal/wait"
)

const (
	// followedMemberCount is the number of members whose changes a node follows at once. With two,
	// a paused or cut-off voter delays no change at all.
	followedMemberCount = 2
	// A poll that times out is repeated with twice the timeout, since it may be a large snapshot.
	minPollTimeout = member.ChangesTimeout + 500*time.Millisecond
	maxPollTimeout = 12 * time.Second
	// Under sustained commits, the members take turns at one poll in minPollInterval after a burst of pollBurst, so that the
	// cost of the polls does not grow with the commit rate. A caller that waits for a revision lifts that limit.
	minPollInterval = 50 * time.Millisecond
	pollBurst       = 20 * followedMemberCount
)

// followChanges keeps the mirror current until ctx ends.
func (s *store) followChanges(ctx context.Context) {
	var followed sync.Map // the node IDs with a poll in progress
	limiter := rate.NewLimiter(rate.Every(minPollInterval), pollBurst)
	var group sync.WaitGroup
	for range followedMemberCount {
		group.Go(func() {
			for timeout := minPollTimeout; ctx.Err() == nil; {
				s.waitForPollTurn(ctx, limiter)
				start := time.Now()
				succeeded := s.endpoints.hasSeenLeader() && !s.isAheadOfEtcd() && s.pollOneMember(ctx, timeout, &followed)
				if time.Since(start) < timeout || timeout >= maxPollTimeout {
					timeout = minPollTimeout
				} else if s.endpoints.hasQuorum() {
					timeout *= 2
				}
				if !succeeded {
					_ = wait.Sleep(ctx, retryDelay)
				}
			}
		})
	}
	group.Wait()
}

func (s *store) waitForPollTurn(ctx context.Context, limiter *rate.Limiter) {
	if limiter.Allow() || s.waiterCount.Load() > 0 {
		return
	}
	turn := limiter.Reserve()
	select {
	case <-time.After(turn.Delay()):
	case <-s.waiterArrived:
		turn.Cancel()
	case <-ctx.Done():
	}
}

// pollOneMember waits for changes on the best member that is not being followed already.
func (s *store) pollOneMember(ctx context.Context, timeout time.Duration, followed *sync.Map) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, candidate := range s.endpoints.listByPreference() {
		if _, busy := followed.LoadOrStore(candidate.node, true); busy {
			continue
		}
		succeeded := s.pollMember(ctx, candidate.service)
		if !succeeded {
			s.endpoints.recordFailure(candidate.node)
		}
		followed.Delete(candidate.node)
		return succeeded
	}
	return false
}

// pollMember applies the member's next changes. It catches up instead if the mirror is unverified or too far behind.
func (s *store) pollMember(ctx context.Context, service memberService) bool {
	if s.isVerified() {
		changes, err := service.WaitForChanges(ctx, s.mirror.Revision())
		if err != nil || !changes.IsTooFarBehind {
			return err == nil && s.applyUpdates(changes.Updates)
		}
	}
	if !s.catchUpMutex.TryLock() { // A catch-up has one source.
		return wait.Sleep(ctx, minRoundInterval) == nil
	}
	defer s.catchUpMutex.Unlock()
	period := s.endpoints.quorumPeriod.Load()
	snapshot, err := s.fetchSnapshot(ctx, service.ReadDelta)
	// Only supervisor.followRestore may accept a snapshot of another lineage.
	return err == nil && member.GetLineage(snapshot.Revision) == s.getLineage() && s.verifySnapshot(snapshot, period) && s.applySnapshot(snapshot)
}

// fetchSnapshot transfers only the entries that the mirror lacks, unless the source's history differs from the mirror's.
func (s *store) fetchSnapshot(ctx context.Context, readDelta func(context.Context, control.Revision) (control.Delta, error)) (control.Update, error) {
	known := s.mirror.Collect("")
	delta, err := readDelta(ctx, known.Revision)
	if err != nil {
		return control.Update{}, err
	}
	if snapshot, isComplete := delta.Expand(known.Entries); isComplete {
		return snapshot, nil
	}
	delta, err = readDelta(ctx, 0)
	return delta.Update, err
}

// isVerified reports whether etcd is known to continue the mirror's history. Its voters may have been rolled back while this
// node had no quorum.
func (s *store) isVerified() bool { return s.verifiedPeriod.Load() == s.endpoints.quorumPeriod.Load() }

// verifySnapshot reports whether a member's snapshot continues the mirror's history, and records the result.
func (s *store) verifySnapshot(snapshot control.Update, period int64) bool {
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	if isPrefixOf(s.mirror, snapshot) {
		s.verifiedPeriod.Store(period)
		return true
	}
	// A member may lag. One that has lost the second voter runs from an old image.
	if revision := s.mirror.Revision(); snapshot.Revision >= revision && (hasSeveralVoters(listNodes(snapshot)) || !s.listsSeveralVoters()) {
		s.aheadRevision.Store(int64(revision))
	}
	return false
}

// applySnapshot applies what the mirror lacks, and returns false if it refuses snapshot. The mirror's revision never falls.
func (s *store) applySnapshot(snapshot control.Update) bool {
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	isSameLineage := member.GetLineage(snapshot.Revision) == s.getLineage()
	if s.isAheadOfEtcd() && isSameLineage {
		return false
	}
	if snapshot.Revision > s.mirror.Revision() {
		if isSameLineage && !isPrefixOf(s.mirror, snapshot) {
			return false
		}
		s.mirror.Replace(snapshot)
	}
	return true
}

// applyUpdates is applySnapshot for consecutive updates.
func (s *store) applyUpdates(updates []control.Update) bool {
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	if s.isAheadOfEtcd() {
		return false
	}
	for _, update := range updates {
		if update.Revision > s.mirror.Revision() {
			s.mirror.Apply(update)
		}
	}
	return true
}

// copyFrom catches up with another node's copy of the control state. It needs no quorum.
func (c *Cluster) copyFrom(ctx context.Context, address string) error {
	s := c.store
	snapshot, err := s.fetchSnapshot(ctx, func(ctx context.Context, after control.Revision) (control.Delta, error) {
		return fetchDelta(ctx, s.endpoints.client, address, after)
	})
	if err != nil {
		return err
	}
	self, isListed := s.nodes.Get(s.endpoints.self)
	for _, node := range listNodes(snapshot) {
		if isListed && node.ID == self.ID && !strings.EqualFold(node.Name, self.Name) {
			return fmt.Errorf("the restored cluster at %s has given this node's ID to %q; delete this node's control directory and join it again",
				address, node.Name)
		}
	}
	// A running node would otherwise delete under the restored state before it has merged its data directories.
	if member.GetLineage(snapshot.Revision) != s.getLineage() && c.HasCaughtUp() {
		s.isPausePending.Store(true)
	}
	s.applySnapshot(snapshot)
	return nil
}

// fetchCopy returns the whole control state of the node at address.
func fetchCopy(ctx context.Context, client *http.Client, address string) (control.Update, error) {
	delta, err := fetchDelta(ctx, client, address, 0)
	return delta.Update, err
}

func fetchDelta(ctx context.Context, client *http.Client, address string, after control.Revision) (control.Delta, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return copyMethod.Call(ctx, client, address, after)
}
