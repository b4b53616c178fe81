package bootstrap

import (
	"strings"
	"time"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/ownership/record"
)

// restoreRule says how one kind of record passes through a restore.
type restoreRule struct {
	// advance is nil for a record without counters.
	advance func(entry control.Entry, elapsed time.Duration) (control.Entry, error)
	merge   control.MergeFunc
	// mergeAbandoned is set if merge takes the higher revision or the later time for the change that counts. It needs a
	// surviving entry that exists.
	mergeAbandoned func(current, surviving control.Entry) ([]byte, error)
	// adoptLostEdits is set if the record has fields that are edited separately.
	adoptLostEdits control.RollbackMergeFunc
}

// restoreRules has the prefix of each control.Schema, except those that package cluster restores itself. No
// rule may revive a credential, reissue an ID or shorten the life of footage.
var restoreRules = map[string]restoreRule{
	"api/key-claims/":      {merge: control.KeepLaterChange},
	"api/pending-events/":  {merge: control.KeepLaterChange},
	"api/last-changes/":    {merge: control.KeepLaterChange},
	"api/origins/":         {merge: control.KeepLaterChange},
	"auth/share-links/":    {merge: control.KeepLaterChange},
	"archive/head":         {advance: archive.AdvanceForRestore, merge: archive.MergeHeads},
	"auth/refresh-tokens/": {merge: control.KeepLaterChange},
	"auth/sign-outs/":      {merge: control.KeepLaterChange},
	"auth/tokens/":         {merge: control.KeepLaterChange},
	"auth/users/":          {merge: auth.MergeUsers, mergeAbandoned: auth.MergeAbandonedUser, adoptLostEdits: auth.AdoptLostEdits},
	"backup/latest":        {merge: control.KeepLaterChange},
	"events/":              {merge: control.KeepLaterChange},
	"fleet/allocator":      {advance: fleet.AdvanceForRestore, merge: fleet.MergeAllocators},
	"fleet/cameras/":       {merge: fleet.MergeCameras, mergeAbandoned: fleet.MergeAbandonedCamera, adoptLostEdits: fleet.AdoptLostEdits},
	"gateways/":            {merge: control.KeepLaterChange},
	"index/":               {merge: control.KeepLaterChange},
	"ownership/": {
		advance: record.AdvanceForRestore, merge: record.MergeSurviving, mergeAbandoned: record.MergeAbandoned, adoptLostEdits: record.AdoptLostEdits,
	},
	"recording/anchors/":   {merge: control.KeepLaterChange},
	"recording/clock":      {merge: control.KeepLaterChange},
	"recording/cutoffs/":   {merge: control.KeepLaterChange},
	"recording/holds/":     {merge: control.KeepLaterChange},
	"recording/last-hold":  {merge: control.KeepLaterChange},
	"recording/retention/": {merge: control.KeepLaterChange},
	"upload/cameras/":      {merge: control.KeepLaterChange},
	"upload/groups/":       {merge: control.KeepLaterChange},
	"webhooks/":            {merge: control.KeepLaterChange},
	"upload/requests/":     {merge: control.KeepLaterChange},
}

// findRule carries a record of a later release unchanged.
func findRule(key string) restoreRule {
	for prefix, rule := range restoreRules {
		if strings.HasPrefix(key, prefix) {
			return rule
		}
	}
	return restoreRule{merge: control.KeepLaterChange}
}

// AdvanceCounters is the value for cluster.RestoreOptions.Advance. It raises epochs and the next
// camera ID past any that were issued after the restored state was saved.
func AdvanceCounters(entry control.Entry, elapsed time.Duration) (control.Entry, error) {
	if advance := findRule(entry.Key).advance; advance != nil {
		return advance(entry, elapsed)
	}
	return entry, nil
}

// MergeEntry is the value for cluster.Config.MergeEntry.
func MergeEntry(current, surviving control.Entry, isConflict bool) ([]byte, error) {
	return findRule(surviving.Key).merge(current, surviving, isConflict)
}

// MergeAbandonedEntry is the value for cluster.Config.MergeAbandonedEntry. An abandoned restore adds records, raises counters
// and withdraws access. It replaces no other value.
func MergeAbandonedEntry(current, surviving control.Entry, isConflict bool) ([]byte, error) {
	switch rule := findRule(surviving.Key); {
	case !surviving.Exists():
		return current.Value, nil
	case rule.mergeAbandoned != nil:
		return rule.mergeAbandoned(current, surviving)
	default:
		return rule.merge(current, surviving, isConflict)
	}
}

// MergeLostEntry is the value for cluster.Config.MergeLostEntry. The lost entry provides the fields that only it has changed, its edits
// after the restore, and all that an abandoned restore may.
func MergeLostEntry(later, lost control.Entry, rollbackRevision control.Revision) (_ []byte, err error) {
	if adoptLostEdits := findRule(later.Key).adoptLostEdits; adoptLostEdits != nil {
		if later.Value, err = adoptLostEdits(later, lost, rollbackRevision); err != nil {
			return nil, err
		}
	} else if lost.Revision.HasLaterLineageThan(rollbackRevision) {
		return MergeEntry(lost, later, true)
	}
	return MergeAbandonedEntry(later, lost, true)
}
