package recording

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// ArchiveStatus is the state of the cluster's archive.
type ArchiveStatus struct {
	Bytes       int64 `json:"bytes"`
	ObjectCount int64 `json:"object_count"`
	// PendingBytes estimates the footage that is on nodes and not archived, and LagSeconds is the age of its oldest capture time.
	PendingBytes int64   `json:"pending_bytes"`
	LagSeconds   float64 `json:"lag_seconds"`
	// MissingObjectCount counts the objects that are missing, damaged or unreadable.
	MissingObjectCount int64 `json:"missing_object_count"`
	// KeyInBackup is set once a backup has been written. Until then, no object replaces a local copy.
	KeyInBackup bool `json:"key_in_backup"`
	// AwaitsTakeOver is set while a restored cluster only reads the objects of its predecessors.
	AwaitsTakeOver bool `json:"awaits_take_over"`
	// ComparedAt is the start of the last complete comparison of the index with the bucket, or zero while one is requested.
	ComparedAt media.Timestamp `json:"compared_at"`
	// ComparisonOverdue is set when no comparison that started within twice comparisonInterval has finished.
	ComparisonOverdue bool `json:"comparison_overdue"`
	// Nodes has the reachable storage nodes.
	Nodes []ArchiveNodeStatus `json:"nodes"`
}

// ArchiveNodeStatus is one node's access to the archive.
type ArchiveNodeStatus struct {
	Node       uint16 `json:"node"`
	Configured bool   `json:"configured"`
	// Stalled is set when uploads have not succeeded for twice ArchiveConfig.ObjectDuration, or keep falling behind.
	Stalled bool `json:"stalled"`
	// Error says why the node cannot use the bucket or its index, or why its maintenance of them fails, and UploadError why its last upload failed.
	Error       string `json:"error,omitempty"`
	UploadError string `json:"upload_error,omitempty"`
}

// archiveReport is what a node tells the others about its use of the archive.
type archiveReport struct {
	archive.Status
	IsConfigured, IsStalled, IsTooSlow bool
	Revision                           control.Revision
	UploadError, MaintenanceError      string
}

func (s *Service) buildArchiveReport() archiveReport {
	report := archiveReport{Status: s.archive.GetStatus(), IsConfigured: s.archive.HasBucket(), Revision: s.getArchiveRevision()}
	if report.IsTooSlow = s.isUploadTooSlow.Load(); report.IsTooSlow {
		report.UploadError = "uploads are slower than recording"
	}
	if upload := s.upload.Load(); upload != nil {
		report.IsStalled = time.Since(upload.since) > 2*s.config.Archive.ObjectDuration
		report.UploadError = cmp.Or(upload.describeFailure(s.config.Archive.ObjectDuration), report.UploadError)
	}
	for _, text := range s.maintenanceErrors.Range {
		report.MaintenanceError = max(report.MaintenanceError, text.(string))
	}
	return report
}

// findArchiveMaintainer returns the lowest node that can use the archive, if possible one that can also write, or 0.
func (v *clusterView) findArchiveMaintainer() (maintainer mesh.NodeID) {
	for _, node := range slices.Sorted(maps.Keys(v.archiveReports)) {
		if report := v.archiveReports[node]; report.IsConfigured && report.HasIndex && report.Error == "" {
			if report.WriteError == "" {
				return node
			}
			maintainer = cmp.Or(maintainer, node)
		}
	}
	return maintainer
}

// buildArchiveStatus returns nil for a cluster without an archive.
func buildArchiveStatus(reports map[mesh.NodeID]archiveReport, result redundancy, now media.Timestamp) *ArchiveStatus {
	var nodes []ArchiveNodeStatus
	var best archiveReport
	var unreadableCount int64
	for _, node := range slices.Sorted(maps.Keys(reports)) {
		report := reports[node]
		unreadableCount = max(unreadableCount, report.UnreadableObjectCount)
		cause := cmp.Or(report.Error, report.WriteError, report.MaintenanceError)
		nodes = append(nodes, ArchiveNodeStatus{uint16(node), report.IsConfigured, report.IsStalled || report.IsTooSlow, cause, report.UploadError})
		if computeRank(report.HasIndex, report.IsReadable, report.IsConfigured, report.Revision > best.Revision) >
			computeRank(best.HasIndex, best.IsReadable, best.IsConfigured, false) {
			best = report
		}
	}
	if !best.IsConfigured && best.Revision == 0 {
		return nil
	}
	status := &ArchiveStatus{
		Bytes: best.Bytes, ObjectCount: best.ObjectCount, PendingBytes: result.unarchivedBytes,
		MissingObjectCount: best.MissingObjectCount + unreadableCount,
		KeyInBackup:        best.KeyInBackup, AwaitsTakeOver: best.AwaitsTakeOver, ComparedAt: best.ComparedAt, Nodes: nodes,
		ComparisonOverdue: best.UncomparedSince != 0 && now.Sub(best.UncomparedSince) > 2*comparisonInterval,
	}
	if result.unarchivedBytes > 0 {
		status.LagSeconds = max(now.Sub(result.oldestUnarchived).Seconds(), 0)
	}
	return status
}

// mergeArchiveStatuses modifies neither argument, each of which may be nil.
func mergeArchiveStatuses(a, b *ArchiveStatus) *ArchiveStatus {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	nodes := slices.Concat(a.Nodes, b.Nodes)
	slices.SortFunc(nodes, func(a, b ArchiveNodeStatus) int { return cmp.Compare(a.Node, b.Node) })
	return &ArchiveStatus{
		Bytes: a.Bytes + b.Bytes, ObjectCount: a.ObjectCount + b.ObjectCount, MissingObjectCount: a.MissingObjectCount + b.MissingObjectCount,
		PendingBytes: a.PendingBytes + b.PendingBytes, LagSeconds: max(a.LagSeconds, b.LagSeconds),
		KeyInBackup: a.KeyInBackup || b.KeyInBackup, AwaitsTakeOver: a.AwaitsTakeOver || b.AwaitsTakeOver,
		ComparedAt: min(a.ComparedAt, b.ComparedAt), ComparisonOverdue: a.ComparisonOverdue || b.ComparisonOverdue, Nodes: nodes,
	}
}

// freesDisks reports whether eviction keeps the disks from filling.
func (a *ArchiveStatus) freesDisks() bool {
	return a != nil && a.KeyInBackup && !slices.ContainsFunc(a.Nodes, func(node ArchiveNodeStatus) bool {
		return !node.Configured || node.Stalled || node.Error != ""
	})
}
