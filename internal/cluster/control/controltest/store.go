// Package controltest provides an in-memory control.Store for tests.
package controltest

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"example.com/fieldcam/internal/cluster/control"
)

// Store is a control.Store in memory. Several simulated nodes may share one. Watchers run on the
// goroutine that commits, before the commit returns.
type Store struct {
	mirror      *control.Mirror
	unavailable atomic.Bool
	mutex       sync.Mutex // serializes reads and commits
}

var _ control.Store = (*Store)(nil)

// NewStore returns a store that holds the given rows of the node table and nothing else.
func NewStore(nodes ...control.NodeInfo) *Store {
	store := &Store{mirror: control.NewMirror()}
	for _, node := range nodes {
		store.PutNode(node)
	}
	return store
}

// PutNode adds or replaces a row of the node table.
func (s *Store) PutNode(node control.NodeInfo) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.applyOps([]control.Op{control.NodeSchema.PutOp(node.ID.String(), node)})
}

// SetQuorum simulates the loss and the return of the quorum. Without it, every call but Watch
// fails at once with control.ErrUnavailable.
func (s *Store) SetQuorum(available bool) { s.unavailable.Store(!available) }

// HasQuorum returns the value of the last SetQuorum, initially true.
func (s *Store) HasQuorum() bool { return !s.unavailable.Load() }

// Sync implements control.Store.
func (s *Store) Sync(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return fmt.Errorf("%w: %w", control.ErrUnavailable, err)
	}
	if !s.HasQuorum() {
		return control.ErrUnavailable
	}
	return nil
}

// Watch implements control.Store.
func (s *Store) Watch(prefix string, receive func(control.Update)) (stop func()) {
	return s.mirror.Watch(prefix, receive)
}

// Get implements control.Store.
func (s *Store) Get(ctx context.Context, keys ...string) ([]control.Entry, error) {
	if err := s.Sync(ctx); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entries := make([]control.Entry, len(keys))
	for index, key := range keys {
		entries[index] = s.mirror.Lookup(key)
	}
	return entries, nil
}

// Commit implements control.Store.
func (s *Store) Commit(ctx context.Context, ops ...control.Op) (control.Revision, error) {
	return control.CommitInContext(ctx, s, ops, s.commitOps)
}

func (s *Store) commitOps(ctx context.Context, ops []control.Op) (control.Revision, error) {
	if err := control.ValidateCommit(ops); err != nil {
		return 0, err
	}
	if err := s.Sync(ctx); err != nil {
		return 0, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, op := range ops {
		if !s.meetsCondition(op) {
			return 0, control.ErrConflict
		}
	}
	s.applyOps(ops)
	return s.mirror.Revision(), nil
}

// CommitEach implements control.Store.
func (s *Store) CommitEach(ctx context.Context, ops []control.Op) ([]control.Result, error) {
	if err := control.ValidateKeys(ops); err != nil {
		return nil, err
	}
	if err := s.Sync(ctx); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	results := make([]control.Result, len(ops))
	var applied []control.Op
	for index, op := range ops {
		if s.meetsCondition(op) {
			results[index].Applied = true
			applied = append(applied, op)
		}
	}
	s.applyOps(applied)
	for index, op := range ops {
		results[index].Entry = s.mirror.Lookup(op.Key)
	}
	return results, nil
}

func (s *Store) meetsCondition(op control.Op) bool {
	return !op.Conditional || s.mirror.Lookup(op.Key).Revision == op.ExpectedRevision
}

func (s *Store) applyOps(ops []control.Op) {
	update := control.Update{Revision: s.mirror.Revision() + 1}
	for _, op := range ops {
		switch {
		case op.Action == control.ActionPut:
			update.Entries = append(update.Entries, control.Entry{Key: op.Key, Value: bytes.Clone(op.Value), Revision: update.Revision})
		case op.Action == control.ActionDelete && s.mirror.Lookup(op.Key).Exists():
			update.Entries = append(update.Entries, control.Entry{Key: op.Key})
		}
	}
	if len(update.Entries) > 0 {
		s.mirror.Apply(update)
	}
}
