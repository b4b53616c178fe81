package voters

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/fieldcam/internal/cluster/control"
)

// modelCluster runs Plan and DecideMemberAction on modelNodes. A message takes at least one round. It panics if two
// nodes apply different entries at one index, which is how a lost commit shows.
type modelCluster struct {
	random *rand.Rand
	table  []control.NodeInfo
	nodes  []*modelNode
	// silence is how long the leader believes every silent node to have been silent.
	silence      time.Duration
	lossPercent  int
	appliedTerms map[uint64]uint64
	// owners holds the node of each member, at the member's ID minus 1.
	owners []*modelNode
}

// newModelCluster has one node for each of domains.
func newModelCluster(seed uint64, domains []string) *modelCluster {
	c := &modelCluster{random: rand.New(rand.NewPCG(seed, 0)), appliedTerms: map[uint64]uint64{}}
	for index, domain := range domains {
		n := &modelNode{id: control.NodeID(index + 1)}
		c.table, c.nodes = append(c.table, control.NodeInfo{ID: n.id, FailureDomain: domain}), append(c.nodes, n)
		c.startNode(n)
	}
	var peers []raft.Peer
	for _, n := range c.nodes[:CountRequiredVoters(c.table)] {
		peers = append(peers, raft.Peer{ID: n.offered.ID, Context: []byte(n.offered.Name)})
	}
	for _, n := range c.nodes[:len(peers)] {
		n.disk.member = n.offered
		n.startMember(0)
		requireNoError(n.raft.Bootstrap(peers))
	}
	c.requireSettled()
	return c
}

func (c *modelCluster) startNode(n *modelNode) {
	if !n.isUp {
		n.isUp, n.heard = true, map[control.NodeID]Status{}
		c.stopMember(n)
	}
}

func (c *modelCluster) stopNode(n *modelNode) {
	n.isUp, n.isPaused, n.raft, n.inbox = false, false, nil, nil
}

func (c *modelCluster) stopMember(n *modelNode) {
	c.owners = append(c.owners, n)
	n.raft, n.offered = nil, Member{ID: uint64(len(c.owners)), Name: FormatMemberName(n.id, fmt.Sprint(len(c.owners)))}
}

func (c *modelCluster) isDelivered(from, to *modelNode) bool {
	return to.isUp && from.isIsolated == to.isIsolated && c.random.IntN(100) >= c.lossPercent
}

func (c *modelCluster) proposeWrite() {
	for _, n := range c.nodes {
		if n.isLeader() && !n.isPaused {
			_ = n.raft.Propose([]byte{1}) // A leadership transfer drops proposals.
			c.processReady(n)
		}
	}
}

func (c *modelCluster) runRounds(count int) {
	for range count {
		for _, index := range c.random.Perm(len(c.nodes)) {
			if n := c.nodes[index]; n.isUp && !n.isPaused {
				c.stepRaft(n)
				c.probePeers(n)
				if c.random.IntN(2) == 0 {
					c.supervise(n)
				}
			}
		}
	}
}

func (c *modelCluster) requireSettled() {
	for range 1000 {
		c.runRounds(1)
		up := slices.DeleteFunc(slices.Clone(c.table), func(row control.NodeInfo) bool { return !c.nodes[row.ID-1].isUp })
		for _, leader := range c.nodes {
			isBehind := func(m Member) bool {
				n := c.nodes[m.Node()-1]
				return n.raft == nil || n.disk.member.ID != m.ID || n.state.applied != leader.state.applied
			}
			if leader.isLeader() && leader.state.applied == (LogPosition{leader.disk.hardState.GetTerm(), uint64(len(leader.disk.entries))}) &&
				IsSettled(c.table, up, leader.state.members) && !slices.ContainsFunc(leader.state.members, isBehind) {
				return
			}
		}
	}
	panic("the cluster does not reach a leader and its full number of voters")
}

// stepRaft has its own election timer, because the library's is not seeded.
func (c *modelCluster) stepRaft(n *modelNode) {
	inbox := n.inbox
	if n.inbox = nil; n.raft == nil {
		return
	}
	n.silentRounds++
	for _, message := range inbox {
		if message.GetTo() == n.disk.member.ID && !slices.Contains(n.state.removed, message.GetFrom()) {
			_ = n.raft.Step(message) // The library refuses responses from unknown members.
			if message.GetFrom() == n.raft.BasicStatus().Lead && message.GetType() == raftpb.MsgHeartbeat {
				n.silentRounds = 0
			}
		}
	}
	if n.isLeader() {
		n.raft.Tick()
	} else if n.silentRounds >= modelElectionRounds {
		requireNoError(n.raft.ForgetLeader())
		if c.random.IntN(modelElectionRounds) == 0 {
			n.silentRounds = 0
			requireNoError(n.raft.Campaign())
		}
	}
	c.processReady(n)
}

func (c *modelCluster) processReady(n *modelNode) {
	for n.raft != nil && n.raft.HasReady() {
		ready, isRefused := n.raft.Ready(), false
		n.saveReady(ready)
		for _, message := range ready.Messages {
			if to := c.owners[message.GetTo()-1]; c.isDelivered(n, to) {
				to.inbox = append(to.inbox, message)
				isRefused = isRefused || to.raft != nil && slices.Contains(to.state.removed, message.GetFrom())
			}
		}
		for _, entry := range ready.CommittedEntries {
			if term, exists := c.appliedTerms[entry.GetIndex()]; exists && term != entry.GetTerm() {
				panic(fmt.Sprintf("node %d applies index %d in term %d, which was committed in term %d", n.id, entry.GetIndex(), entry.GetTerm(), term))
			}
			c.appliedTerms[entry.GetIndex()] = entry.GetTerm()
			if change := n.state.applyEntry(entry); change != nil {
				n.raft.ApplyConfChange(change)
			}
		}
		n.raft.Advance(ready)
		if isRefused || slices.Contains(n.state.removed, n.disk.member.ID) {
			c.stopMember(n)
		}
	}
}

func (c *modelCluster) probePeers(n *modelNode) {
	for _, peer := range c.nodes {
		if _, heard := n.heard[peer.id]; !heard && peer != n && !peer.isPaused && c.isDelivered(n, peer) {
			n.heard[peer.id] = peer.getStatus()
		}
	}
}

// supervise is one round of package cluster's supervisor.
func (c *modelCluster) supervise(n *modelNode) {
	defer clear(n.heard)
	defer c.processReady(n)
	n.heard[n.id] = n.getStatus()
	if n.disk.member.ID == 0 {
		for _, peer := range c.nodes {
			view := n.heard[peer.id].View
			if member, added := view.FindMember(n.offered.Name); added && view.IsLeader {
				n.disk.member, n.disk.joinIndex = member, view.MaxIndex
				n.startMember(0)
			}
		}
		return
	}
	own := OwnMember{Node: n.id, Name: n.disk.member.Name, JoinIndex: n.disk.joinIndex}
	if n.raft != nil {
		own.ID = n.disk.member.ID
	}
	switch decision := DecideMemberAction(own, c.table, n.heard); decision.Action {
	case ActionResume:
		n.startMember(decision.Term)
	case ActionStop:
		c.stopMember(n)
	case ActionDiscard:
		c.stopMember(n)
		n.disk = modelDisk{committed: MaxPosition(n.disk.committed, decision.Committed)}
	case ActionRemovePeers:
		n.removePeers(decision.Term)
	case ActionKeep:
		if n.isLeader() {
			c.changeMembership(n)
		}
	}
}

func (c *modelCluster) changeMembership(leader *modelNode) {
	silences := map[control.NodeID]time.Duration{}
	for _, n := range c.nodes {
		silences[n.id] = c.silence
	}
	step := Plan(LeaderState{Leader: leader.id, Nodes: c.table, Members: leader.state.members, Statuses: leader.heard, Silences: silences})
	changeType := raftpb.ConfChangeRemoveNode
	switch step.Action {
	case ActionNone, ActionUpdateAddress:
		return
	case ActionMoveLeader:
		leader.raft.TransferLeader(step.Member.ID)
		return
	case ActionAddLearner:
		c.owners = append(c.owners, c.nodes[step.Member.Node()-1])
		step.Member.ID, changeType = uint64(len(c.owners)), raftpb.ConfChangeAddLearnerNode
	case ActionPromote:
		if 10*leader.raft.Status().Progress[step.Member.ID].Match < 9*uint64(len(leader.disk.entries)) { // This is etcd's condition.
			return
		}
		changeType = raftpb.ConfChangeAddNode
	case ActionRemove:
	}
	// A leadership transfer drops proposals.
	_ = leader.raft.ProposeConfChange(&raftpb.ConfChange{Type: changeType.Enum(), NodeId: &step.Member.ID, Context: []byte(step.Member.Name)})
}
