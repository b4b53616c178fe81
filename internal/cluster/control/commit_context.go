package control

import (
	"context"
	"errors"
	"slices"
)

type (
	preconditionsKey struct{}
	outboxKey        struct{}
)

type precondition struct {
	key   string
	check func(Entry) error
}

// WithPrecondition returns a context under which each Store.Commit is applied only to a state whose entry for key
// passes check, and the preconditions of ctx. Otherwise Commit returns the error of check, which must not be
// ErrConflict. The entry need not exist, and the commit may write key.
func WithPrecondition(ctx context.Context, key string, check func(Entry) error) context.Context {
	inherited, _ := ctx.Value(preconditionsKey{}).([]precondition)
	return context.WithValue(ctx, preconditionsKey{}, append(slices.Clip(inherited), precondition{key, check}))
}

// OutboxFunc returns the operations to add to a commit of ops, or an error other than ErrConflict, which ends the
// commit. It runs before each commit, which may then fail, and may run concurrently.
type OutboxFunc func(ctx context.Context, ops []Op) ([]Op, error)

// WithOutbox returns a context under which each Store.Commit also applies the operations of buildOps. It replaces
// the outbox of ctx, and nil removes it.
func WithOutbox(ctx context.Context, buildOps OutboxFunc) context.Context {
	return context.WithValue(ctx, outboxKey{}, buildOps)
}

// CommitInContext implements the preconditions and the outbox of ctx, and the change markers, for a Store whose plain commit is commit.
func CommitInContext(ctx context.Context, store Store, ops []Op, commit func(context.Context, []Op) (Revision, error)) (Revision, error) {
	if buildOps, _ := ctx.Value(outboxKey{}).(OutboxFunc); buildOps != nil {
		added, err := buildOps(ctx, ops)
		if err != nil {
			return 0, err
		}
		ops = slices.Concat(ops, added)
	}
	ops = AddChangeMarkers(ops)
	preconditions, _ := ctx.Value(preconditionsKey{}).([]precondition)
	if len(preconditions) == 0 {
		return commit(ctx, ops)
	}
	var previous []Entry
	for {
		entries, err := checkPreconditions(ctx, store, preconditions)
		if err != nil {
			return 0, err
		}
		// If no precondition's key has changed, the conflict of the last attempt was one of ops.
		isUnchanged := slices.EqualFunc(entries, previous, func(a, b Entry) bool { return a.Revision == b.Revision })
		conditionalOps, isSatisfiable := requireRevisions(ops, entries)
		if isUnchanged || !isSatisfiable {
			return 0, ErrConflict
		}
		if revision, err := commit(ctx, conditionalOps); !errors.Is(err, ErrConflict) {
			return revision, err
		}
		previous = entries
	}
}

// checkPreconditions returns the entries that passed.
func checkPreconditions(ctx context.Context, store Store, preconditions []precondition) ([]Entry, error) {
	keys := make([]string, len(preconditions))
	for index, precondition := range preconditions {
		keys[index] = precondition.key
	}
	entries, err := store.Get(ctx, keys...)
	for index := 0; index < len(entries) && err == nil; index++ {
		err = preconditions[index].check(entries[index])
	}
	return entries, err
}

// requireRevisions makes ops conditional on entries, unless one of ops expects another revision of the same key.
func requireRevisions(ops []Op, entries []Entry) (conditionalOps []Op, isSatisfiable bool) {
	ops = slices.Clone(ops)
	for _, entry := range entries {
		switch index := slices.IndexFunc(ops, func(op Op) bool { return op.Key == entry.Key }); {
		case index < 0:
			ops = append(ops, Check(entry.Key, entry.Revision))
		case ops[index].Conditional && ops[index].ExpectedRevision != entry.Revision:
			return nil, false
		default:
			ops[index] = ops[index].IfRevision(entry.Revision)
		}
	}
	return ops, true
}
