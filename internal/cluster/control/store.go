// Package control defines the cluster's replicated control state: a small key-value Store with
// conditional commits, typed caches on top of it (Table), and the node table.
//
// It imports no other fieldcam package and not etcd. Package cluster implements Store on etcd, and
// package controltest implements it in memory. All types are safe for concurrent use, and none
// starts a goroutine.
package control

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Limits of one Store.Commit. Store.Get and Store.CommitEach split larger requests themselves.
const (
	MaxCommitOps   = 32768
	MaxCommitBytes = 8 << 20
)

var (
	// ErrConflict reports that a condition of a commit did not hold, so nothing was written.
	ErrConflict = errors.New("control state was changed concurrently")
	// ErrUnavailable reports that no quorum answered in time. A commit that fails with this error
	// may still be applied, at most once.
	ErrUnavailable = errors.New("no quorum of the voters answered in time")
)

// Revision is the position of a commit in the store's history. It starts at 1.
type Revision int64

// Entry is the state of one key. Value is shared and must not be modified.
type Entry struct {
	Key   string
	Value []byte
	// Revision is the commit that last wrote the key, or 0 if the key does not exist.
	Revision Revision
}

// Exists reports whether the key exists.
func (e Entry) Exists() bool { return e.Revision != 0 }

// Action is what an Op does to its key.
type Action uint8

// The actions of an Op.
const (
	ActionCheck Action = iota
	ActionPut
	ActionDelete
)

// Op is one operation of a commit. Build it with Put, Delete or Check.
type Op struct {
	Action Action
	Key    string
	Value  []byte
	// Conditional requires the key's Entry.Revision to equal ExpectedRevision.
	Conditional      bool
	ExpectedRevision Revision
	// IsTracked makes Store.Commit add a change marker for Key. See Tracking.
	IsTracked bool
}

// Put returns an unconditional write of key.
func Put(key string, value []byte) Op { return Op{Action: ActionPut, Key: key, Value: value} }

// Delete returns an unconditional deletion of key.
func Delete(key string) Op { return Op{Action: ActionDelete, Key: key} }

// Check returns a condition on key that writes nothing.
func Check(key string, expected Revision) Op { return Op{Key: key}.IfRevision(expected) }

// IfRevision makes the operation conditional. An expected revision of 0 requires an absent key.
func (o Op) IfRevision(expected Revision) Op {
	o.Conditional, o.ExpectedRevision = true, expected
	return o
}

// Size returns the number of bytes that the operation counts against MaxCommitBytes.
func (o Op) Size() int { return len(o.Key) + len(o.Value) }

// Result is the outcome of one operation of Store.CommitEach.
type Result struct {
	// Applied reports whether the operation's condition held.
	Applied bool
	// Entry is what the operation wrote if it was applied, and the key's current state otherwise.
	Entry Entry
}

// Update is a batch of changes under a watched prefix. It never holds part of a commit.
type Update struct {
	// Revision is the store's revision after the changes.
	Revision Revision
	// Entries holds the new state of each changed key. A deleted key has Revision 0.
	Entries []Entry
}

// Store is the replicated control state. Calls that need a quorum retry on other nodes by
// themselves, and fail with ErrUnavailable when ctx ends or after a few seconds.
type Store interface {
	// Get reads keys linearizably and returns one Entry for each, in order.
	Get(ctx context.Context, keys ...string) ([]Entry, error)
	// Commit applies all of ops or, with ErrConflict, none. A key may occur only once. When it
	// succeeds, this node's watchers have received the changes, unless ctx ended first. It honors
	// WithPrecondition and WithOutbox.
	Commit(ctx context.Context, ops ...Op) (Revision, error)
	// CommitEach applies each of ops independently, in one round trip, and returns one Result for
	// each, in order. A key may occur only once. It does not wait for the watchers.
	CommitEach(ctx context.Context, ops []Op) ([]Result, error)
	// Sync waits until this node's watchers have received every commit that preceded the call.
	Sync(ctx context.Context) error
	// Watch calls receive with the last known state of every key under prefix before it returns,
	// and then with each change, in order, until stop is called. It needs no quorum. Calls of all
	// watchers are serialized: receive must not block or call the Store.
	Watch(prefix string, receive func(Update)) (stop func())
}

// ListEntries returns the last known entries under prefix, sorted by key. It needs no quorum.
func ListEntries(store Store, prefix string) []Entry {
	entries := map[string]Entry{}
	store.Watch(prefix, func(update Update) {
		for _, entry := range update.Entries {
			if entries[entry.Key] = entry; !entry.Exists() {
				delete(entries, entry.Key)
			}
		}
	})()
	return slices.SortedFunc(maps.Values(entries), func(a, b Entry) int { return strings.Compare(a.Key, b.Key) })
}

// ValidateCommit returns an error if ops pass the limits of one commit or repeat a key.
func ValidateCommit(ops []Op) error {
	if len(ops) > MaxCommitOps {
		return fmt.Errorf("commit has %d operations, more than the limit of %d", len(ops), MaxCommitOps)
	}
	size := 0
	for _, op := range ops {
		size += op.Size()
	}
	if size > MaxCommitBytes {
		return fmt.Errorf("commit has %d bytes, more than the limit of %d", size, MaxCommitBytes)
	}
	return ValidateKeys(ops)
}

// ValidateKeys returns an error if a key of ops is empty or repeated.
func ValidateKeys(ops []Op) error {
	seen := make(map[string]struct{}, len(ops))
	for index, op := range ops {
		if op.Key == "" {
			return fmt.Errorf("operation %d of the commit has an empty key", index)
		}
		if _, repeated := seen[op.Key]; repeated {
			return fmt.Errorf("key %q occurs more than once in the commit", op.Key)
		}
		seen[op.Key] = struct{}{}
	}
	return nil
}
