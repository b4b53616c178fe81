package bootstrap

import (
	"time"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/gateway/registry"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/restore"
	"example.com/fieldcam/internal/rollout"
	"example.com/fieldcam/internal/settings/desired"
	"example.com/fieldcam/internal/upload"
	"example.com/fieldcam/internal/webhook"
)

// RestoreRules has the prefix of each control.Schema, except those of packages cluster and restore. No rule may revive a credential,
// give access, reissue an ID or shorten the life of footage.
var RestoreRules = restore.Rules{GuardOps: []control.Op{retention.LastHoldSchema.PutOp("", "")}, ByPrefix: map[string]restore.Rule{
	"agent-releases/":      {},
	"agent-rollouts/":      {Advance: rollout.AdvanceForRestore},
	"api/key-claims/":      {Merge: control.MergeUnion},
	"api/pending-events/":  {Merge: control.MergeUnion},
	"api/last-changes/":    {},
	"api/layouts/":         {},
	"api/origins/":         {Merge: control.MergeGrants("api/origins/", "Origin %q"), MergesQuarantined: true},
	"auth/share-links/":    {Advance: dropEntry},
	"archive/head":         {Advance: archive.AdvanceForRestore, Merge: archive.MergeHeads},
	"auth/refresh-tokens/": {},
	"auth/sign-outs/":      {Merge: control.MergeUnion, MergesQuarantined: true},
	"auth/tokens/":         {Merge: auth.MergeTokens, MergesQuarantined: true},
	"auth/users/":          {Merge: auth.MergeUsers, MergesQuarantined: true},
	"backup/latest":        {Merge: control.MergeUnion},
	"events/":              {Merge: control.MergeUnion},
	"fleet/allocator":      {Advance: fleet.AdvanceForRestore, Merge: fleet.MergeAllocators, MergesQuarantined: true},
	"fleet/cameras/":       {Merge: fleet.MergeCameras, MergesQuarantined: true},
	"gateways/":            {Merge: registry.MergeGateways, MergesQuarantined: true},
	"index/":               {},
	"ownership/":           {Advance: record.AdvanceForRestore, Merge: record.Merge, MergesQuarantined: true},
	"recording/anchors/":   {},
	"recording/clock":      {},
	"recording/cutoffs/":   {Merge: retention.MergeCutoffs},
	"recording/holds/":     {Merge: retention.MergeHolds, MergesQuarantined: true},
	"recording/last-hold":  {},
	"recording/retention/": {Merge: retention.MergeRules},
	"settings/cameras/":    {Merge: desired.MergeDocuments},
	"upload/cameras/":      {Merge: control.ListDifferences(upload.CameraKeyPrefix, "The upload policy of the camera with the ID %s")},
	"upload/groups/":       {Merge: control.ListDifferences(upload.GroupKeyPrefix, "The upload policy of group %q")},
	"upload/requests/":     {Merge: control.MergeUnion},
	"webhooks/":            {Merge: webhook.MergeEndpoints, MergesQuarantined: true},
}}

// dropEntry is the restore.Rule.Advance of a credential that no restore may revive, even if no data directory survives.
func dropEntry(entry control.Entry, _ time.Duration) (control.Entry, error) {
	return control.Entry{Key: entry.Key}, nil
}
