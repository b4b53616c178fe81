package control

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
)

const (
	// minServingNodes is the number of nodes that can hold both copies of a frame.
	minServingNodes = 2
	// voteTransferTimeout is how long a removal waits for the node's vote to move.
	voteTransferTimeout = 6 * time.Second
	votePollInterval    = 20 * time.Millisecond
)

// errVoteNeeded is a kind of ErrTooFewNodes.
var errVoteNeeded error = voteNeededError{}

type voteNeededError struct{}

func (voteNeededError) Error() string {
	return "the quorum still needs its vote; start the nodes that are down, or add a node, and then repeat the removal"
}

func (voteNeededError) Unwrap() error { return ErrTooFewNodes }

var (
	// ErrUnknownNode reports a node name that is not in the node table.
	ErrUnknownNode = errors.New("no such node")
	// ErrTooFewNodes reports a change that would leave no room for two copies of each frame.
	ErrTooFewNodes = errors.New("fewer than two other nodes would be left to store recordings; add a node first")
	// ErrNotDraining reports an attempt to remove a node that has not been drained.
	ErrNotDraining = errors.New("the node is in service; drain it first")
)

// SetDraining starts or cancels the draining of the node called name.
func (t *NodeTable) SetDraining(ctx context.Context, name string, draining bool) error {
	return t.changeNodes(ctx, selectByName(name), newDrainChange(draining))
}

// SetDomainDraining is SetDraining for all nodes of a declared failure domain, in one commit.
func (t *NodeTable) SetDomainDraining(ctx context.Context, domain string, draining bool) error {
	isInDomain := func(node NodeInfo) bool { return domain != "" && strings.EqualFold(node.FailureDomain, domain) }
	return t.changeNodes(ctx, nodeSelection{fmt.Sprintf("failure domain %q", domain), isInDomain}, newDrainChange(draining))
}

func newDrainChange(draining bool) nodeChange {
	return func(node NodeInfo, otherServingCount int) (Op, error) {
		if draining && node.IsServing() && otherServingCount < minServingNodes {
			return Op{}, ErrTooFewNodes
		}
		node.Draining = draining
		return NodeSchema.PutOp(node.ID.String(), node), nil
	}
}

// Remove deletes the node called name, which must be draining or a voter only. It first waits for its vote to move.
// checks verify that its recordings have been copied. No row changes between their start and the deletion.
func (t *NodeTable) Remove(ctx context.Context, name string, checks ...func() error) (err error) {
	node, err := t.removeNonVoter(ctx, name, checks)
	if !errors.Is(err, errVoteNeeded) {
		return err
	}
	if !node.Draining { // Only a drain moves the vote of a voter-only node.
		draining := WithOutbox(ctx, nil)
		defer func() {
			if err != nil {
				err = errors.Join(err, t.SetDraining(context.WithoutCancel(draining), name, false))
			}
		}()
		if err := t.SetDraining(draining, name, true); err != nil {
			return err
		}
	}
	for start := time.Now(); node.Voter && ctx.Err() == nil && time.Since(start) < voteTransferTimeout; node, _ = t.Get(node.ID) {
		time.Sleep(votePollInterval)
	}
	_, err = t.removeNonVoter(ctx, name, checks)
	return err
}

// removeNonVoter also returns the row that it found.
func (t *NodeTable) removeNonVoter(ctx context.Context, name string, checks []func() error) (found NodeInfo, err error) {
	err = t.changeNodes(ctx, selectByName(name), func(node NodeInfo, _ int) (Op, error) {
		if found = node; node.IsServing() {
			return Op{}, ErrNotDraining
		}
		for _, check := range checks {
			if err := check(); err != nil {
				return Op{}, err
			}
		}
		if node.Voter {
			return Op{}, errVoteNeeded
		}
		return NodeSchema.DeleteOp(node.ID.String()), nil
	})
	return found, err
}

// nodeSelection names the nodes of a change, for its errors, and selects them.
type nodeSelection struct {
	description string
	includes    func(NodeInfo) bool
}

func selectByName(name string) nodeSelection {
	return nodeSelection{fmt.Sprintf("node %q", name), func(node NodeInfo) bool { return node.Name == name }}
}

// nodeChange returns the operation on the row of node. otherServingCount counts the serving nodes outside the selection.
type nodeChange func(node NodeInfo, otherServingCount int) (Op, error)

// changeNodes commits the operations that change returns, provided that no row has changed since.
func (t *NodeTable) changeNodes(ctx context.Context, selection nodeSelection, change nodeChange) error {
	for {
		if err := t.store.Sync(ctx); err != nil {
			return err
		}
		var targets []Row[NodeInfo]
		var ops []Op
		otherServingCount := 0
		for _, row := range t.table.Rows() {
			if selection.includes(row.Value) {
				targets = append(targets, row)
				continue
			}
			ops = append(ops, Check(NodeSchema.Key(row.Name), row.Revision))
			if row.Value.IsServing() {
				otherServingCount++
			}
		}
		if len(targets) == 0 {
			return fmt.Errorf("%s: %w", selection.description, ErrUnknownNode)
		}
		for _, target := range targets {
			op, err := change(target.Value, otherServingCount)
			if err != nil {
				return fmt.Errorf("%s: %w", selection.description, err)
			}
			ops = append(ops, op.IfRevision(target.Revision))
		}
		if _, err := t.store.Commit(ctx, ops...); !errors.Is(err, ErrConflict) {
			return err
		}
	}
}
