// Package voters decides which nodes vote in etcd: Plan gives the leader its next membership
// change, and DecideMemberAction tells a node what to do with the member on its own disk.
//
// A member that has stopped is never trusted while the others have a quorum. They remove it, and
// its node joins as a new learner, so a rolled-back disk need not even be detected. Only a cluster
// with no leader resumes members from disk, after PlanRestart has compared their logs.
//
// The package is pure: it does no I/O, reads no clock and imports only package control.
package voters

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/fieldcam/internal/cluster/control"
)

// Member is one member of etcd.
type Member struct {
	ID uint64
	// Name comes from FormatMemberName. Its node starts at most one member under it.
	Name    string
	Address string
	Learner bool
}

// FormatMemberName returns the name of a member of node. nonce must be new.
func FormatMemberName(node control.NodeID, nonce string) string { return node.String() + "-" + nonce }

// Node returns the node that runs the member.
func (m Member) Node() control.NodeID {
	text, _, _ := strings.Cut(m.Name, "-")
	id, _ := strconv.ParseUint(text, 10, 16) // A malformed name belongs to no node, which is ID 0.
	return control.NodeID(id)
}

// IsAbandoned reports whether the member's node has answered that it no longer runs the member.
func (m Member) IsAbandoned(statuses map[control.NodeID]Status) bool {
	status, answered := statuses[m.Node()]
	return answered && status.MemberName != m.Name
}

// View is what a running member knows of etcd. Members includes every change up to MinIndex of
// the log, and none after MaxIndex.
type View struct {
	// HasLeader is false on a learner, which holds no elections and so never forgets a dead leader.
	HasLeader, IsLeader bool
	Members             []Member
	MinIndex, MaxIndex  uint64
}

// FindMember returns the member with the given name.
func (v View) FindMember(name string) (Member, bool) {
	index := slices.IndexFunc(v.Members, func(m Member) bool { return m.Name == name })
	if index < 0 {
		return Member{}, false
	}
	return v.Members[index], true
}

// ListVoterNames returns the names of the members that are not learners, in ascending order.
func (v View) ListVoterNames() (names []string) {
	for _, member := range v.Members {
		if !member.Learner {
			names = append(names, member.Name)
		}
	}
	slices.Sort(names)
	return names
}

// DiskPosition describes the history of a node's member.
type DiskPosition struct {
	// JoinIndex is a log index at or after the addition of the node's member.
	JoinIndex uint64
	// Generation is 0 until the member is first resumed.
	Generation uint64
}

// MemberState is the state of a node's own member.
type MemberState uint8

// The states of a node's member.
const (
	// MemberAbsent means that the node has no member.
	MemberAbsent MemberState = iota
	// MemberStored means that an earlier process left a member on disk, which is not running.
	MemberStored
	// MemberRunning means that the member takes part in etcd.
	MemberRunning
)

// Status is what nodes tell each other about once a second.
type Status struct {
	Node control.NodeID
	// Name is that in the node's own row.
	Name    string
	Address string
	State   MemberState
	// MemberName is the name of the running member, or else the name under which the node offers
	// to join, if it does. It is never the name of a stored member.
	MemberName string
	// View is zero unless the member is running.
	View View
	// Log is zero unless the member is stored, or is running and has no leader.
	Log Log
	// Committed is an entry that the node knows to be committed, even after it has discarded its member.
	Committed LogPosition
	// EmptyNodes holds the nodes that are asking this one to join again. They have no certificate for a probe.
	EmptyNodes []control.NodeID
	// Revision is that of the node's copy of the control state.
	Revision control.Revision
	// ListsSeveralVoters describes the node table of that copy.
	ListsSeveralVoters bool
	// DiskError says why the node's disk cannot hold a member, or is empty.
	DiskError string
	// StallTime is the node's mesh.Mesh.GetStallTime, and ServingTime is how long it has measured that.
	StallTime, ServingTime time.Duration
	// MovedPeers holds the addresses that peers have reported to the node and that its node table lacks.
	MovedPeers map[control.NodeID]string
}

// KnowsSeveralVoters reports whether s proves that its lineage has had a second voter.
func (s Status) KnowsSeveralVoters() bool {
	isLeader := s.View.IsLeader && s.View.MinIndex>>LineageShift == uint64(s.Revision)>>LineageShift
	return s.ListsSeveralVoters || isLeader && len(s.View.ListVoterNames()) > 1
}

// CountsVoteOf reports whether the running or stored member has a voter on node.
func (s Status) CountsVoteOf(node control.NodeID) bool {
	names := append(s.View.ListVoterNames(), s.Log.getCommittedConfiguration().Voters...)
	return slices.ContainsFunc(names, func(name string) bool { return Member{Name: name}.Node() == node })
}

// getLog returns the log of the node's member, and whether the status counts as an answer for PlanRestart.
func (s Status) getLog() (log Log, known bool) {
	return s.Log, s.State == MemberAbsent || s.Log.MemberName != ""
}

// summarizeView returns a Log that holds only the lineage and the voters of s.View.
func (s Status) summarizeView() Log {
	firstTerm := s.View.MinIndex >> LineageShift << LineageShift
	return Log{MemberName: s.MemberName, Term: firstTerm, Configurations: []Configuration{{Voters: s.View.ListVoterNames()}}}
}
