package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/member"
	"example.com/fieldcam/internal/cluster/statedir"
	"example.com/fieldcam/internal/cluster/voters"
	"example.com/fieldcam/internal/wait"
)

const (
	// Rounds are minRoundInterval apart after any change, and slow down to maxRoundInterval.
	minRoundInterval = 10 * time.Millisecond
	maxRoundInterval = time.Second
	// maxWaitingInterval applies instead while a member is stored or has no leader.
	maxWaitingInterval = 200 * time.Millisecond
	warningInterval    = 10 * time.Second
	// soleVoterTimeout is how long a member that knows no other voter waits for probes, which arrive if its disk
	// dates from before the other nodes joined.
	soleVoterTimeout = 2 * time.Second
)

// supervisor runs the rounds in which a node probes its peers, starts or discards its etcd member
// and, as the leader, changes the set of voters.
type supervisor struct {
	store  *store
	local  *localMember
	prober *prober
	leader *leaderDuties
	logger *slog.Logger
	// leaveFork is Cluster.leaveFork.
	leaveFork func(context.Context, map[control.NodeID]voters.Status) error
	// copyFrom is Cluster.copyFrom.
	copyFrom func(ctx context.Context, address string) error
	// splitSeenAt is the last round in which this node found a second cluster or was not the leader.
	splitSeenAt time.Time
	// listedLineage is the last lineage in which a round has found this node's row.
	listedLineage member.Lineage
	// settled is true while etcd has a leader and a complete set of voters.
	settled atomic.Bool
	// converged is also true if only nodes that are down could complete the set.
	converged atomic.Bool
	// isBehindCopies is true while the only voter lacks commits that this node's data directories have.
	isBehindCopies atomic.Bool
	// missingNodes holds the nodes that an election needs. It is nil while there is a leader.
	missingNodes atomic.Pointer[[]control.NodeID]
	// statuses holds the statuses of the last round, this node's among them.
	statuses atomic.Pointer[map[control.NodeID]voters.Status]
}

// run returns when ctx ends, or with ErrRemoved.
func (s *supervisor) run(ctx context.Context) error {
	warnings, quorumWarnings := rate.Sometimes{Interval: warningInterval}, rate.Sometimes{Interval: warningInterval}
	interval := minRoundInterval
	for {
		changed, err := s.runRound(ctx)
		if err != nil && ctx.Err() == nil {
			warnings.Do(func() { s.logger.Warn("cluster membership problem; retrying", "error", err) })
		}
		if recovery := s.describeRecovery(); recovery != "" && time.Since(s.prober.startedAt) >= startTimeout {
			quorumWarnings.Do(func() { s.logger.Warn("the control state is unavailable", "recovery", recovery) })
		}
		status := s.prober.getOwnStatus()
		// A refusal may come from another lineage. If this node was removed, all peers refuse it and it loses the quorum.
		if s.isRemoved(s.prober.refusedAsRemoved.Swap(false) && !s.store.endpoints.hasQuorum()) {
			return ErrRemoved
		}
		switch interval = min(interval*3/2, maxRoundInterval); {
		case changed:
			interval = minRoundInterval
		case status.Log.MemberName != "":
			interval = min(interval, maxWaitingInterval)
		}
		select {
		case <-time.After(interval - minRoundInterval):
		case <-s.prober.wake:
		case <-ctx.Done():
		}
		if wait.Sleep(ctx, minRoundInterval) != nil {
			return nil
		}
	}
}

// isRemoved reports whether this node has been removed. A voter keeps its log until the others no longer count its vote.
func (s *supervisor) isRemoved(isRefused bool) bool {
	status, lineage := s.prober.getOwnStatus(), s.store.getLineage()
	isListed := s.store.lookUpNodeEntry(status.Node).Exists()
	if isListed {
		s.listedLineage = lineage
	}
	isDeleted := !isListed && s.listedLineage == s.store.getLineage() || s.store.hasRemovedNode(status.Node)
	return !status.View.HasLeader && (isRefused || isDeleted && !status.CountsVoteOf(status.Node))
}

// checkRemovalOnce is the last check of a node that stops. It may have missed a removal of the last moments.
func (s *supervisor) checkRemovalOnce() bool {
	if self, isListed := s.store.nodes.Get(s.store.endpoints.self); isListed && self.IsServing() {
		return false
	}
	peers := slices.DeleteFunc(slices.Clone(s.store.nodes.List()), func(node control.NodeInfo) bool { return node.ID == s.store.endpoints.self })
	answers, _ := s.prober.probeNodes(context.Background(), peers, func(control.NodeInfo) bool { return false })
	// A refusal may come from another lineage, which an answer of this lineage's leader shows.
	return s.isRemoved(s.prober.refusedAsRemoved.Load() && !slices.ContainsFunc(slices.Collect(maps.Values(answers)), isLeader))
}

func isLeader(status voters.Status) bool { return status.View.IsLeader }

// runRound reports whether it changed a member.
func (s *supervisor) runRound(ctx context.Context) (bool, error) {
	answers, heard := s.probePeers(ctx)
	if err := s.leaveFork(ctx, heard); err != nil {
		return false, err
	}
	copyErr := errors.Join(s.adoptNewerState(ctx, heard), s.followRestore(ctx), s.recordSplit(ctx))
	changed, memberErr := s.updateOwnMember(ctx, heard)
	own := s.prober.getOwnStatus()
	// A member whose disk has stalled keeps its last leader, so its view counts only while a peer answers.
	if own.View.HasLeader && !s.local.disk.isStalled() && (len(heard) > 0 || len(own.View.Members) == 1) {
		s.store.endpoints.recordLeaderSeen()
	}
	answers[own.Node], heard[own.Node] = own, own
	s.statuses.Store(&heard)
	s.missingNodes.Store(findMissingNodes(s.store.nodes.List(), heard))
	var leaderErr error
	if running := s.local.running.Load(); running != nil && own.View.IsLeader {
		var stepped bool
		stepped, leaderErr = s.leader.runLeaderTasks(ctx, running, answers)
		changed = changed || stepped
	}
	nodes := s.store.nodes.List()
	s.settled.Store(own.State != voters.MemberStored && isSettled(nodes, nodes, answers))
	available := slices.DeleteFunc(slices.Clone(nodes), func(node control.NodeInfo) bool { return !node.Voter && answers[node.ID].Node == 0 })
	s.converged.Store(own.State != voters.MemberStored && isSettled(nodes, available, answers))
	return changed, errors.Join(copyErr, memberErr, leaderErr, s.saveAheadRevision(), s.prober.checkInbound(), s.prober.takeCollision(),
		s.local.disk.getError())
}

// saveAheadRevision keeps a divergence known after etcd's revision has passed the mirror's.
func (s *supervisor) saveAheadRevision() error {
	revision := control.Revision(s.store.aheadRevision.Load())
	if revision == s.local.getRecord().AheadRevision {
		return nil
	}
	return s.local.updateRecord(func(record *statedir.Membership) { record.AheadRevision = revision })
}

func hasLeader(statuses map[control.NodeID]voters.Status) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(statuses)), func(status voters.Status) bool { return status.View.HasLeader })
}

func findMissingNodes(nodes []control.NodeInfo, statuses map[control.NodeID]voters.Status) *[]control.NodeID {
	if hasLeader(statuses) {
		return nil
	}
	return new(voters.PlanRestart(nodes, statuses).Missing)
}

// isSettled reports whether a leader has a complete set of voters, and the node table shows them.
func isSettled(nodes, available []control.NodeInfo, statuses map[control.NodeID]voters.Status) bool {
	isAbandoned := func(m voters.Member) bool { return m.IsAbandoned(statuses) }
	for _, status := range statuses {
		if status.View.IsLeader && voters.IsSettled(nodes, available, status.View.Members) && !slices.ContainsFunc(status.View.Members, isAbandoned) {
			return isPublished(nodes, status.View)
		}
	}
	return false
}

// probePeers probes the voters. A node that is not settled also probes its subcluster. Only the leader, a member that
// waits for one, and a node that has lacked the quorum for quorumTimeout probe all nodes.
func (s *supervisor) probePeers(ctx context.Context) (answers, heard map[control.NodeID]voters.Status) {
	own := s.prober.getOwnStatus()
	settled, subcluster := s.settled.Load(), s.store.nodes.GetSubcluster(own.Node)
	lacksQuorum := !s.store.endpoints.hasQuorum() && time.Since(s.prober.startedAt) >= quorumTimeout
	probesAll := own.View.IsLeader || !settled && (own.Log.MemberName != "" || lacksQuorum)
	targets := control.FilterNodes(s.store.nodes.List(), func(node control.NodeInfo) bool {
		// A new leader may be a voter that the node table does not show yet.
		isMember := node.Voter || !settled && s.store.endpoints.isRunning(node.ID)
		return node.ID != own.Node && (probesAll || isMember || !settled && node.Subcluster == subcluster)
	})
	starting := time.Since(s.prober.startedAt) < startTimeout
	return s.prober.probeNodes(ctx, targets, func(target control.NodeInfo) bool {
		if own.View.IsLeader { // A new learner starts its member once it has heard of it.
			return slices.ContainsFunc(own.View.Members, func(m voters.Member) bool { return m.Learner && m.Node() == target.ID })
		}
		return target.Voter && starting && !settled
	})
}

// followRestore moves a node with no quorum to a later lineage that answers at an address in its own node table.
// A restore on any other host is a separate cluster, whatever it sends.
func (s *supervisor) followRestore(ctx context.Context) error {
	restored := s.prober.restoredNode.Swap(nil)
	if restored == nil {
		return nil
	}
	if s.store.endpoints.hasQuorum() {
		return fmt.Errorf("node %q runs a restored cluster, and this one has a quorum; to follow the restore, stop all nodes that log "+
			"this and then start them; to undo it, stop that node, delete its control directory and join it again", restored.Name)
	}
	s.logger.Warn("following a restore", "restored_node", restored.Name)
	return s.copyFrom(ctx, restored.ControlAddress)
}

// adoptNewerState copies the newest state among the peers when etcd cannot supply it: without a
// quorum, and when the node table lacks that peer or its address.
func (s *supervisor) adoptNewerState(ctx context.Context, peers map[control.NodeID]voters.Status) error {
	newest := voters.Status{Revision: s.store.mirror.Revision()}
	for _, status := range peers {
		if status.Revision > newest.Revision {
			newest = status
		}
	}
	if newest.Node == 0 || s.prober.isListedAddress(newest.Node, newest.Address) && s.store.endpoints.hasQuorum() {
		return nil
	}
	return s.copyFrom(ctx, newest.Address)
}

// updateOwnMember starts, stops or discards this node's member, and reports whether it did.
func (s *supervisor) updateOwnMember(ctx context.Context, peers map[control.NodeID]voters.Status) (bool, error) {
	lineage := s.store.getLineage()
	for id, peer := range peers {
		if member.GetLineage(peer.View.MinIndex) != lineage {
			peer.View = voters.View{}
			peers[id] = peer
		}
	}
	own, record := s.local.getStatus(), s.local.getRecord()
	if own.State == voters.MemberAbsent {
		return s.joinIfAdded(own.MemberName, peers)
	}
	peerHasLeader := slices.ContainsFunc(slices.Collect(maps.Values(peers)), s.store.hasClusterLeader)
	logErr := errors.Join(s.local.recoverFailedMember(), s.local.refreshRunningLog(ctx, !own.View.HasLeader && !peerHasLeader))
	statuses := maps.Clone(peers)
	statuses[own.Node] = s.prober.getOwnStatus()
	ownMember := voters.OwnMember{
		Node: own.Node, Name: record.MemberName, JoinIndex: record.Position.JoinIndex,
		AwaitsProbes: record.Position.Generation > 0 && time.Since(s.prober.startedAt) < soleVoterTimeout,
	}
	running := s.local.running.Load()
	if running != nil {
		ownMember.ID = running.ID()
	}
	decision := voters.DecideMemberAction(ownMember, s.store.nodes.List(), statuses)
	if member.GetLineage(record.Position.JoinIndex) < lineage {
		decision = voters.Decision{Action: voters.ActionDiscard}
	} else if running != nil && running.HasStopped() && decision.Action == voters.ActionKeep {
		decision.Action = voters.ActionStop // Only a leader's status provides Decision.Committed.
	}
	if decision.Action != voters.ActionDiscard && !s.local.directory.HasFreeBytes(minRunningBytes) {
		if running != nil {
			s.local.stopMember()
			s.local.loadStoredLog()
		}
		return false, errors.New("the etcd member is stopped, because state_directory is full")
	}
	var err error
	switch decision.Action {
	case voters.ActionKeep:
		return false, logErr
	case voters.ActionResume:
		s.logger.Info("etcd has no leader; resuming the member on disk", "member", record.MemberName)
		err = s.local.resumeMember(decision.Term, peers)
	case voters.ActionStop:
		s.logger.Info("stopping an etcd member that has failed, has been removed or rolled back, or cannot reach its peers", "member", record.MemberName)
		s.local.stopMember()
		s.local.loadStoredLog()
	case voters.ActionDiscard:
		s.logger.Info("deleting an etcd member that has been removed", "member", record.MemberName)
		err = s.local.discardMember(decision.Committed)
	case voters.ActionRemovePeers:
		s.logger.Warn("the other of two voters has lost its etcd member; continuing from this node's log", "member", record.MemberName)
		err = member.RemovePeers(s.local.getConfig(), decision.Term)
		s.local.loadStoredLog()
	}
	return err == nil, err
}

func (s *supervisor) joinIfAdded(offeredName string, peers map[control.NodeID]voters.Status) (bool, error) {
	for _, peer := range peers {
		if _, added := peer.View.FindMember(offeredName); added && peer.View.IsLeader {
			s.logger.Info("joining etcd as a learner", "member", offeredName)
			err := s.local.joinAsLearner(offeredName, peer.View)
			return err == nil, err
		}
	}
	return false, nil
}
