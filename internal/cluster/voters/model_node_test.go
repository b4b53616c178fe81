package voters

import (
	"io"
	"log"
	"math"
	"slices"

	"go.etcd.io/etcd/pkg/v3/pbutil"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/fieldcam/internal/cluster/control"
)

const modelElectionRounds = 5

// modelDisk is a node's durable state. Its entries are never modified in place, so a copy is a disk image.
type modelDisk struct {
	member    Member
	joinIndex uint64
	committed LogPosition
	hardState *raftpb.HardState
	entries   []*raftpb.Entry
}

// modelMembership is the state machine: the result of a prefix of the log.
type modelMembership struct {
	members []Member
	removed []uint64
	applied LogPosition
}

// applyEntry returns the membership change in entry, if it has a valid one.
func (s *modelMembership) applyEntry(entry *raftpb.Entry) *raftpb.ConfChange {
	s.applied = LogPosition{entry.GetTerm(), entry.GetIndex()}
	if entry.GetType() != raftpb.EntryConfChange {
		return nil
	}
	change := &raftpb.ConfChange{}
	pbutil.MustUnmarshalMessage(change, entry.Data)
	id, isLearner := change.GetNodeId(), change.GetType() == raftpb.ConfChangeAddLearnerNode
	others := slices.DeleteFunc(slices.Clone(s.members), func(m Member) bool { return m.ID == id })
	switch {
	case slices.Contains(s.removed, id) || isLearner && len(others) < len(s.members):
		return nil
	case change.GetType() == raftpb.ConfChangeRemoveNode:
		s.members, s.removed = others, append(s.removed, id)
	default:
		s.members = slices.Concat(others, []Member{{ID: id, Name: string(change.Context), Learner: isLearner}})
	}
	return change
}

func (s *modelMembership) getConfiguration() Configuration {
	return Configuration{Voters: View{Members: s.members}.ListVoterNames(), RemovedCount: len(s.removed)}
}

// modelNode runs the raft library as etcd does, on a disk in memory.
type modelNode struct {
	id   control.NodeID
	disk modelDisk

	isUp, isPaused, isIsolated bool
	offered                    Member
	// heard holds the statuses for the next decision, which may be some rounds old.
	heard map[control.NodeID]Status
	inbox []*raftpb.Message

	// raft is nil unless the member runs.
	raft         *raft.RawNode
	storage      *raft.MemoryStorage
	state        modelMembership
	silentRounds int
}

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

func (n *modelNode) startMember(term uint64) {
	if n.disk.hardState.GetTerm() < term {
		n.disk.hardState = &raftpb.HardState{Term: new(term), Commit: new(n.disk.hardState.GetCommit())}
	}
	n.storage, n.state = raft.NewMemoryStorage(), modelMembership{}
	requireNoError(n.storage.Append(n.disk.entries))
	if n.disk.hardState != nil {
		requireNoError(n.storage.SetHardState(n.disk.hardState))
	}
	var err error
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID: n.disk.member.ID, ElectionTick: modelElectionRounds, HeartbeatTick: 1, Storage: n.storage, CheckQuorum: true, PreVote: true,
		MaxSizePerMsg: math.MaxUint32, MaxInflightMsgs: 64, Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	requireNoError(err)
}

func (n *modelNode) removePeers(term uint64) {
	var state modelMembership
	for _, entry := range n.disk.entries {
		state.applyEntry(entry)
	}
	for _, peer := range state.members {
		if peer.ID != n.disk.member.ID {
			n.disk.entries = append(slices.Clip(n.disk.entries), &raftpb.Entry{
				Type: raftpb.EntryConfChange.Enum(), Term: &term, Index: new(uint64(len(n.disk.entries) + 1)),
				Data: pbutil.MustMarshalMessage(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &peer.ID}),
			})
		}
	}
	n.disk.hardState = &raftpb.HardState{Term: &term, Commit: new(uint64(len(n.disk.entries)))}
}

func (n *modelNode) saveReady(ready raft.Ready) {
	requireNoError(n.storage.Append(ready.Entries))
	if len(ready.Entries) > 0 {
		n.disk.entries = slices.Concat(n.disk.entries[:ready.Entries[0].GetIndex()-1], ready.Entries)
	}
	if ready.MustSync { // A crash loses a commit index that changed alone.
		n.disk.hardState = n.raft.BasicStatus().HardState
	}
}

func (n *modelNode) isLeader() bool {
	return n.raft != nil && n.raft.BasicStatus().RaftState == raft.StateLeader
}

func (n *modelNode) getStatus() Status {
	status := Status{Node: n.id, MemberName: n.offered.Name, Committed: n.disk.committed}
	if n.disk.member.ID == 0 {
		return status
	}
	if n.raft == nil {
		status.State, status.Log = MemberStored, n.summarizeLog(n.disk.hardState)
		return status
	}
	status.State, status.MemberName, status.Committed = MemberRunning, n.disk.member.Name, MaxPosition(status.Committed, n.state.applied)
	status.View = View{IsLeader: n.isLeader(), Members: n.state.members, MinIndex: n.state.applied.Index, MaxIndex: n.state.applied.Index}
	own, listed := status.View.FindMember(status.MemberName)
	if status.View.HasLeader = listed && !own.Learner && n.raft.BasicStatus().Lead != 0; !status.View.HasLeader {
		status.Log = n.summarizeLog(n.raft.BasicStatus().HardState)
	}
	return status
}

func (n *modelNode) summarizeLog(hardState *raftpb.HardState) Log {
	summary := Log{MemberName: n.disk.member.Name, Term: hardState.GetTerm(), Configurations: []Configuration{{}}}
	var state modelMembership
	for _, entry := range n.disk.entries {
		if state.applyEntry(entry) != nil {
			summary.Configurations = append(summary.Configurations, state.getConfiguration())
		}
		if summary.LastEntry = state.applied; entry.GetIndex() <= hardState.GetCommit() {
			summary.Committed, summary.Configurations = state.applied, summary.Configurations[len(summary.Configurations)-1:]
		}
	}
	return summary
}
