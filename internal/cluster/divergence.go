package cluster

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/member"
	"example.com/fieldcam/internal/cluster/voters"
	"example.com/fieldcam/internal/restore"
	"example.com/fieldcam/internal/wait"
)

const divergenceCheckInterval = time.Second

// errAheadOfEtcd takes more than one old disk. etcd then issues the mirror's revisions again, for other changes.
var errAheadOfEtcd = fmt.Errorf("%w: etcd has lost commits that this node's mirror holds", control.ErrUnavailable)

// isAheadOfEtcd reports whether the mirror holds commits that etcd has lost. It then stays unchanged, as the source
// for a restore, and the node makes no request to etcd. A new lineage ends that.
func (s *store) isAheadOfEtcd() bool {
	revision := control.Revision(s.aheadRevision.Load())
	return revision != 0 && member.GetLineage(revision) == s.getLineage()
}

// isPrefixOf reports whether the commits of earlier can be the first ones of later.
func isPrefixOf(earlier *control.Mirror, later control.Update) bool {
	revision := earlier.Revision()
	return revision <= later.Revision && !slices.ContainsFunc(later.Entries, func(entry control.Entry) bool {
		known := earlier.Lookup(entry.Key)
		return entry.Revision <= revision && restore.IsCopied(entry.Key) && (known.Revision != entry.Revision || !bytes.Equal(known.Value, entry.Value))
	})
}

// adoptCopyIfAhead makes a data directory's copy the source for a restore, if etcd has lost some of its commits.
func (s *store) adoptCopyIfAhead(copied control.Update) error {
	lineage := s.getLineageState()
	if member.GetLineage(copied.Revision) != lineage.Number || control.FindSeed(copied.Entries).Name != lineage.RestoreID ||
		!hasSeveralVoters(listNodes(copied)) {
		return nil
	}
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	current := s.mirror.Collect("")
	if isPrefixOf(loadMirror(copied), current) {
		return nil
	}
	copied.Entries = slices.Concat(copied.Entries, slices.DeleteFunc(current.Entries, func(entry control.Entry) bool { return restore.IsCopied(entry.Key) }))
	s.aheadRevision.Store(int64(copied.Revision))
	s.mirror.Replace(copied)
	return errAheadOfEtcd
}

func (s *store) getLineage() member.Lineage { return member.GetLineage(s.mirror.Revision()) }

func (s *store) listsSeveralVoters() bool { return hasSeveralVoters(s.nodes.List()) }

func hasSeveralVoters(nodes []control.NodeInfo) bool {
	return len(slices.DeleteFunc(slices.Clone(nodes), func(node control.NodeInfo) bool { return !node.Voter })) > 1
}

// hasClusterLeader reports whether the member in status has a leader, unless it has one voter and the node table has
// more. Such a member elects itself, and its state is not the cluster's.
func (s *store) hasClusterLeader(status voters.Status) bool {
	return status.View.HasLeader && (len(status.View.ListVoterNames()) > 1 || !s.listsSeveralVoters())
}

// callEtcd makes a linearizable request, whose revision is at least that of every earlier commit.
func (s *store) callEtcd(ctx context.Context, keyCount int, call memberCall) (member.Outcome, error) {
	if s.isAheadOfEtcd() {
		_ = wait.Sleep(ctx, retryDelay) // Callers repeat a request at once after control.ErrUnavailable.
		return member.Outcome{}, errAheadOfEtcd
	}
	mirrored := s.mirror.Revision()
	outcome, err := s.endpoints.callAny(ctx, keyCount, func(ctx context.Context, service memberService) (member.Outcome, error) {
		outcome, err := call(ctx, service)
		if lineage := member.GetLineage(outcome.Revision); err == nil && lineage != s.getLineage() {
			return member.Outcome{}, fmt.Errorf("a restore separates the voter, of lineage %d, from this node, of lineage %d", lineage, s.getLineage())
		}
		return outcome, err
	})
	switch {
	case err != nil || outcome.Revision >= mirrored:
		return outcome, err
	case outcome.HasSoleVoter && s.listsSeveralVoters():
		return member.Outcome{}, fmt.Errorf("%w: the disk of the voter that answered predates the second voter", control.ErrUnavailable)
	}
	s.aheadRevision.Store(int64(mirrored))
	return member.Outcome{}, errAheadOfEtcd
}

// checkDivergencePeriodically pauses deletion on all nodes while this node is ahead of etcd, which may lack a hold.
func (s *store) checkDivergencePeriodically(ctx context.Context) {
	for wait.Sleep(ctx, divergenceCheckInterval) == nil {
		if s.endpoints.hasQuorum() && s.Sync(ctx) != nil && s.isAheadOfEtcd() {
			_, _ = s.endpoints.callAny(ctx, 1, s.newExecuteCall([]control.Op{restore.NewPauseOp()}, false)) // The next check repeats it.
		}
	}
}
