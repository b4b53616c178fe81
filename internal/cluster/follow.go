package cluster

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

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
)

// followChanges keeps the mirror current until ctx ends.
func (s *store) followChanges(ctx context.Context) {
	var followed sync.Map // the node IDs with a poll in progress
	var group sync.WaitGroup
	for range followedMemberCount {
		group.Go(func() {
			for timeout := minPollTimeout; ctx.Err() == nil; {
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

// pollOneMember waits for changes on the best member that is not being followed already.
func (s *store) pollOneMember(ctx context.Context, timeout time.Duration, followed *sync.Map) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, candidate := range s.endpoints.listByPreference() {
		if _, busy := followed.LoadOrStore(candidate.node, true); busy {
			continue
		}
		revision, period := s.mirror.Revision(), s.endpoints.quorumPeriod.Load()
		after := revision
		if !s.isVerified() {
			after = 0 // This requests a snapshot.
		}
		changes, err := candidate.service.WaitForChanges(ctx, after)
		// A member of another lineage sends a snapshot, which only supervisor.followRestore may accept.
		isValid := err == nil && (changes.Snapshot == nil || member.GetLineage(changes.Snapshot.Revision) == member.GetLineage(revision))
		succeeded := isValid && (changes.Snapshot == nil || s.verifySnapshot(*changes.Snapshot, period)) && s.applyChanges(changes)
		if !succeeded {
			s.endpoints.recordFailure(candidate.node)
		}
		followed.Delete(candidate.node)
		return succeeded
	}
	return false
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

// applyChanges applies what the mirror lacks, and returns false if it refuses the changes. The mirror's revision never
// falls.
func (s *store) applyChanges(changes member.Changes) bool {
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	if s.isAheadOfEtcd() && (changes.Snapshot == nil || member.GetLineage(changes.Snapshot.Revision) == member.GetLineage(s.mirror.Revision())) {
		return false
	}
	if changes.Snapshot != nil && changes.Snapshot.Revision > s.mirror.Revision() {
		if member.GetLineage(changes.Snapshot.Revision) == s.getLineage() && !isPrefixOf(s.mirror, *changes.Snapshot) {
			return false
		}
		s.mirror.Replace(*changes.Snapshot)
	}
	for _, update := range changes.Updates {
		if update.Revision > s.mirror.Revision() {
			s.mirror.Apply(update)
		}
	}
	return true
}

// copyFrom catches up with another node's copy of the control state. It needs no quorum.
func (c *Cluster) copyFrom(ctx context.Context, address string) error {
	s := c.store
	snapshot, err := fetchCopy(ctx, s.endpoints.client, address)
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
	if member.GetLineage(snapshot.Revision) != s.getLineage() {
		restored := loadMirror(snapshot)
		isShortened := func(entry control.Entry) bool { return c.config.ShortensRetention(entry, restored.Lookup(entry.Key)) }
		if slices.ContainsFunc(s.mirror.Snapshot("").Entries, isShortened) {
			s.isPausePending.Store(true)
		}
	}
	s.applyChanges(member.Changes{Snapshot: &snapshot})
	return nil
}

func fetchCopy(ctx context.Context, client *http.Client, address string) (control.Update, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return copyMethod.Call(ctx, client, address, struct{}{})
}
