package member

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/voters"
)

// ErrLearnerBehind reports that a learner cannot be promoted until it has caught up.
var ErrLearnerBehind = etcderrors.ErrLearnerNotReady

// View returns what the member knows of etcd's leader and members. It is zero after ErrFailed.
func (m *Member) View() voters.View {
	view, _ := runUntilFailure(m.failure, func() (voters.View, error) { return m.readView(), nil })
	return view
}

func (m *Member) readView() voters.View {
	leader := m.server.Leader()
	view := voters.View{IsLeader: leader == m.server.MemberID()}
	view.MinIndex = m.lineage.FirstIndex() + m.server.AppliedIndex()
	for _, member := range m.server.Cluster().Members() {
		// etcd lists a joining member as a voter until it has applied its own addition.
		isSelf := member.ID == m.server.MemberID()
		isLearner := member.IsLearner || isSelf && view.MinIndex < m.joinIndex
		if isSelf && !isLearner {
			view.HasLeader = leader != 0
		}
		view.Members = append(view.Members, voters.Member{
			ID: uint64(member.ID), Name: member.Name, Learner: isLearner,
			Address: strings.TrimPrefix(member.PeerURLs[0], "https://"),
		})
	}
	view.MaxIndex = m.lineage.FirstIndex() + m.server.CommittedIndex()
	return view
}

// AppliedPosition returns a position at or before the last entry that the member has applied.
func (m *Member) AppliedPosition() voters.LogPosition {
	return m.lineage.toPosition(m.server.Term(), m.server.AppliedIndex()) // etcd stores the index before the term.
}

// ApplyStep makes one membership change.
func (m *Member) ApplyStep(ctx context.Context, step voters.Step) error {
	_, err := runUntilFailure(m.failure, func() (struct{}, error) { return struct{}{}, m.proposeStep(ctx, step) })
	return err
}

func (m *Member) proposeStep(ctx context.Context, step voters.Step) error {
	// The ID is random: a learner that was removed before it started offers its name again, and etcd refuses a removed ID.
	changed := membership.NewMember(step.Member.Name, newPeerURLs(step.Member.Address), rand.Text(), nil)
	changed.IsLearner = step.Member.Learner
	var err error
	switch step.Action {
	case voters.ActionAddLearner:
		_, err = m.server.AddMember(ctx, *changed)
	case voters.ActionUpdateAddress:
		changed.ID = types.ID(step.Member.ID)
		_, err = m.server.UpdateMember(ctx, *changed)
	case voters.ActionPromote:
		_, err = m.server.PromoteMember(ctx, step.Member.ID)
	case voters.ActionRemove:
		_, err = m.server.RemoveMember(ctx, step.Member.ID)
	case voters.ActionMoveLeader:
		err = m.server.MoveLeader(ctx, m.server.Lead(), step.Member.ID)
	}
	if err != nil {
		return fmt.Errorf("%s, etcd member %q: %w", step.Action, step.Member.Name, err)
	}
	return nil
}

// IsOnlyVoter reports whether the member's view has no other voter.
func (m *Member) IsOnlyVoter() bool {
	return slices.Equal(m.View().ListVoterNames(), []string{m.server.Cfg.Name})
}

// AcceptsPeer reports whether node may send raft messages. The only voter knows every member, so any other sender has a
// later history of this member, whose messages would make raft panic on either side.
func (m *Member) AcceptsPeer(node control.NodeID) bool {
	return !m.IsOnlyVoter() || slices.ContainsFunc(m.View().Members, func(member voters.Member) bool { return member.Node() == node })
}
