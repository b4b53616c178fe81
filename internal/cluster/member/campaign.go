package member

import (
	"context"

	"go.etcd.io/raft/v3/raftpb"
)

// ID returns the member's voters.Member.ID.
func (m *Member) ID() uint64 { return uint64(m.server.MemberID()) }

// LeaderID returns the voters.Member.ID of the leader that this member follows, or zero.
func (m *Member) LeaderID() uint64 { return m.server.Lead() }

// StartElection makes this member a candidate at once, as the last step of a leadership transfer does. A slow
// leader could not deliver that step in time. Raft is safe under an election at any moment. The message
// has no term, because server.Term is that of the last applied entry, which raft would ignore after a failed election.
func (m *Member) StartElection(ctx context.Context) error {
	return m.server.Process(ctx, &raftpb.Message{
		Type: raftpb.MsgTimeoutNow.Enum(),
		From: new(m.server.Lead()),
		To:   new(uint64(m.server.MemberID())),
	})
}
