package restore

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync/atomic"

	"example.com/fieldcam/internal/cluster/control"
)

// unappliedChange is a change of another history that a merge has left to the administrator. A dismissed one keeps its row, so
// that the next disk does not list it again.
type unappliedChange struct {
	Description string `json:"description,omitempty"`
}

var unappliedSchema = control.Schema[unappliedChange]{Prefix: "restore/unapplied/", Version: 1}

func newUnappliedOp(description string) control.Op {
	return unappliedSchema.PutOp(hashText(description), unappliedChange{description}).IfRevision(0)
}

// isDismissedChange selects the rows that a restore drops, since the same change may have been made again.
func isDismissedChange(entry control.Entry) bool {
	return strings.HasPrefix(entry.Key, unappliedSchema.Prefix) && bytes.Equal(entry.Value, unappliedSchema.PutOp("", unappliedChange{}).Value)
}

// UnappliedChanges caches the changes that merges have listed.
type UnappliedChanges struct {
	table *control.Table[unappliedChange]
	store control.Store
	count atomic.Int64
}

// NewUnappliedChanges follows store until Close.
func NewUnappliedChanges(store control.Store) *UnappliedChanges {
	u := &UnappliedChanges{store: store}
	u.table = control.NewTable(control.TableConfig[unappliedChange]{Store: store, Schema: unappliedSchema, OnChange: func(changes []control.Change[unappliedChange]) {
		for _, change := range changes {
			u.count.Add(int64(min(len(change.New.Value.Description), 1) - min(len(change.Old.Value.Description), 1)))
		}
	}})
	return u
}

// Close stops the updates.
func (u *UnappliedChanges) Close() { u.table.Close() }

// Count returns the number of changes that are not dismissed. It takes no lock.
func (u *UnappliedChanges) Count() int { return int(u.count.Load()) }

// ListDescriptions returns the changes that are not dismissed, sorted.
func (u *UnappliedChanges) ListDescriptions() []string {
	descriptions := []string{}
	for _, row := range u.table.Rows() {
		if row.Value.Description != "" {
			descriptions = append(descriptions, row.Value.Description)
		}
	}
	slices.Sort(descriptions)
	return descriptions
}

// Dismiss removes all changes from the list, and returns their number.
func (u *UnappliedChanges) Dismiss(ctx context.Context) (int, error) {
	var ops []control.Op
	for _, description := range u.ListDescriptions() {
		ops = append(ops, unappliedSchema.PutOp(hashText(description), unappliedChange{}))
	}
	if _, err := u.store.CommitEach(ctx, ops); err != nil {
		return 0, err
	}
	return len(ops), u.store.Sync(ctx)
}
