package bootstrap

import (
	"context"
	"fmt"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/ownership/record"
)

type advanceFunc func(entry control.Entry, elapsed time.Duration) (control.Entry, error)

// AdvanceStoredCounters raises the next camera ID and all epochs of a running cluster whose state was rolled back by at
// most elapsed, as a restore does. It ends every camera's epoch.
func AdvanceStoredCounters(ctx context.Context, store control.Store, elapsed time.Duration) error {
	if err := store.Sync(ctx); err != nil {
		return err
	}
	if err := advanceEntries(ctx, store, fleet.NewSeedOp().Key, fleet.AdvanceForRestore, elapsed); err != nil {
		return err
	}
	return advanceEntries(ctx, store, record.KeyPrefix, record.AdvanceForRollback, elapsed)
}

// advanceEntries rewrites each entry under prefix once.
func advanceEntries(ctx context.Context, store control.Store, prefix string, advance advanceFunc, elapsed time.Duration) error {
	for entries := control.ListEntries(store, prefix); len(entries) > 0; {
		ops := make([]control.Op, len(entries))
		for index, entry := range entries {
			advanced, err := advance(entry, elapsed)
			if err != nil {
				return fmt.Errorf("advance key %q: %w", entry.Key, err)
			}
			ops[index] = control.Put(entry.Key, advanced.Value).IfRevision(entry.Revision)
		}
		results, err := store.CommitEach(ctx, ops)
		if err != nil {
			return err
		}
		entries = nil
		for _, result := range results {
			if !result.Applied && result.Entry.Exists() {
				entries = append(entries, result.Entry)
			}
		}
	}
	return nil
}
