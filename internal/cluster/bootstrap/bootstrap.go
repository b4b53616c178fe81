// Package bootstrap founds and restores a cluster together with the records of the components that
// keep control state, which package cluster does not know.
package bootstrap

import (
	"context"
	"log/slog"
	"strings"
	"time"

	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/cluster"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/ownership/record"
)

// Founded describes a new cluster and its first administrator.
type Founded struct {
	cluster.Founded
	Administrator auth.Credentials
}

// Init makes node the first node of a new cluster with one administrator and no cameras.
func Init(ctx context.Context, node config.Node, logger *slog.Logger) (Founded, error) {
	seed, administrator := auth.NewFirstAdministrator()
	founded, err := cluster.Init(ctx, node, append(seed, fleet.NewSeedOp()), logger)
	return Founded{Founded: founded, Administrator: administrator}, err
}

// AdvanceCounters is the value for cluster.RestoreOptions.Advance. It raises epochs and the next
// camera ID past any that were issued after the restored state was saved.
func AdvanceCounters(entry control.Entry, elapsed time.Duration) (control.Entry, error) {
	entry, err := record.AdvanceForRestore(entry, elapsed)
	if err != nil {
		return entry, err
	}
	return fleet.AdvanceForRestore(entry, elapsed)
}

// MergeEntry is the value for cluster.Config.MergeEntry.
func MergeEntry(current, surviving control.Entry, isConflict bool) ([]byte, error) {
	switch {
	case strings.HasPrefix(surviving.Key, record.KeyPrefix):
		return record.MergeSurviving(current, surviving, isConflict)
	case surviving.Key == fleet.NewSeedOp().Key:
		return fleet.MergeAllocators(current, surviving)
	case isConflict:
		return auth.ResolveConflict(current, surviving)
	default:
		return surviving.Value, nil
	}
}
