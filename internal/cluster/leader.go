package cluster

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"syscall"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/member"
	"example.com/fieldcam/internal/cluster/voters"
)

const (
	// compactionInterval is both the time between compactions and the least history that is kept.
	compactionInterval = 5 * time.Minute
	stepTimeout        = 2 * time.Second
	handOverTimeout    = 500 * time.Millisecond
)

// leaderDuties is the work that the supervisor does while its member leads etcd.
type leaderDuties struct {
	store  *store
	prober *prober
	logger *slog.Logger
	// The next compaction frees the history before compactionRevision, which was current at
	// compactionMarkedAt.
	compactionRevision control.Revision
	compactionMarkedAt time.Time
	// dividedNodes is the last node table that needed no move.
	dividedNodes []control.NodeInfo
}

// runLeaderTasks makes at most one membership change, and reports whether it made one.
func (d *leaderDuties) runLeaderTasks(ctx context.Context, leader *member.Member, statuses map[control.NodeID]voters.Status) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if err := leader.CommitResumeMarker(ctx); err != nil { // A learner would execute transactions without one.
		return false, err
	}
	if d.planStep(leader, statuses).Action != voters.ActionNone {
		// Planning again after a linearizable read keeps an outdated node table from deciding.
		if err := d.store.Sync(ctx); err != nil {
			return false, err
		}
	}
	step := d.planStep(leader, statuses)
	if !isPublished(d.store.nodes.List(), leader.View()) { // voters.PlanRestart needs a table that is at most one change behind.
		step = voters.Step{}
	}
	err := leader.ApplyStep(ctx, step)
	changed := err == nil && step.Action != voters.ActionNone
	if changed {
		d.logger.Info("changed the etcd membership", "action", step.Action, "member", step.Member.Name)
	}
	if errors.Is(err, member.ErrLearnerBehind) {
		err = nil
	}
	return changed, errors.Join(err, d.publishMembership(ctx, leader.View(), statuses), d.divideNodes(ctx), d.compactIfDue(ctx, leader))
}

func (d *leaderDuties) planStep(leader *member.Member, statuses map[control.NodeID]voters.Status) voters.Step {
	nodes, view := d.store.nodes.List(), leader.View()
	if !view.IsLeader {
		return voters.Step{}
	}
	return voters.Plan(voters.LeaderState{
		Leader: d.store.endpoints.self, Nodes: nodes, Members: view.Members,
		Statuses: statuses, Silences: d.prober.measureSilences(nodes), ClosedPorts: d.prober.findFailedNodes(syscall.ECONNREFUSED),
	})
}

func isVoter(view voters.View, node control.NodeID) bool {
	return slices.ContainsFunc(view.Members, func(m voters.Member) bool { return !m.Learner && m.Node() == node })
}

// isPublished reports whether NodeInfo.Voter agrees with view for each of nodes.
func isPublished(nodes []control.NodeInfo, view voters.View) bool {
	return !slices.ContainsFunc(nodes, func(node control.NodeInfo) bool { return node.Voter != isVoter(view, node.ID) })
}

// publishMembership makes NodeInfo.Voter agree with etcd, and clears NodeInfo.PredatesRestore of the nodes in statuses.
func (d *leaderDuties) publishMembership(ctx context.Context, view voters.View, statuses map[control.NodeID]voters.Status) error {
	var ops []control.Op
	for _, node := range d.store.nodes.List() {
		predatesRestore := node.PredatesRestore && statuses[node.ID].Node == 0
		if node.Voter == isVoter(view, node.ID) && node.PredatesRestore == predatesRestore {
			continue
		}
		row, err := control.NodeSchema.DecodeEntry(d.store.lookUpNodeEntry(node.ID))
		if err != nil || !row.Exists() {
			return err
		}
		row.Value.Voter = isVoter(view, node.ID)
		row.Value.PredatesRestore = row.Value.PredatesRestore && predatesRestore
		ops = append(ops, control.NodeSchema.PutOp(row.Name, row.Value).IfRevision(row.Revision))
	}
	_, err := d.store.CommitEach(ctx, ops) // The next round repeats a write that met a conflict.
	return err
}

func (d *leaderDuties) compactIfDue(ctx context.Context, leader *member.Member) error {
	if time.Since(d.compactionMarkedAt) < compactionInterval {
		return nil
	}
	revision := d.compactionRevision
	d.compactionRevision, d.compactionMarkedAt = d.store.mirror.Revision(), time.Now()
	if revision == 0 {
		return nil
	}
	return leader.Compact(ctx, revision)
}

// handOverLeadership avoids an election when this node stops.
func handOverLeadership(running *member.Member, self control.NodeID, silences map[control.NodeID]time.Duration) error {
	view := running.View()
	successors := slices.DeleteFunc(view.Members, func(m voters.Member) bool { return m.Learner || m.Node() == self })
	if !view.IsLeader || len(successors) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), handOverTimeout)
	defer cancel()
	successor := slices.MinFunc(successors, func(a, b voters.Member) int { return cmp.Compare(silences[a.Node()], silences[b.Node()]) })
	return running.ApplyStep(ctx, voters.Step{Action: voters.ActionMoveLeader, Member: successor})
}
