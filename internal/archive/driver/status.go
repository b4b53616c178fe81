package driver

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/peercall"
)

// Status is the state of the cluster's archive.
type Status struct {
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
	Nodes []NodeStatus `json:"nodes"`
}

// NodeStatus is one node's access to the archive.
type NodeStatus struct {
	Node       uint16 `json:"node"`
	Configured bool   `json:"configured"`
	// Stalled is set when uploads have not succeeded for twice Settings.ObjectDuration, or keep falling behind.
	Stalled bool `json:"stalled"`
	// Error says why the node cannot use the bucket or its index, or why its maintenance of them fails, and UploadError why its last upload failed.
	Error       string `json:"error,omitempty"`
	UploadError string `json:"upload_error,omitempty"`
}

// Report is what a node tells the others about its use of the archive.
type Report struct {
	archive.Status
	IsConfigured, IsStalled, IsTooSlow bool
	Revision                           control.Revision
	UploadError, MaintenanceError      string
}

// BuildReport returns the present state of this node's use of the archive.
func (d *Driver) BuildReport() Report {
	report := Report{Status: d.archive.GetStatus(), IsConfigured: d.archive.HasBucket(), Revision: d.GetRevision()}
	if report.IsTooSlow = d.isUploadTooSlow.Load(); report.IsTooSlow {
		report.UploadError = "uploads are slower than recording"
	}
	if upload := d.upload.Load(); upload != nil {
		report.IsStalled = time.Since(upload.since) > 2*d.config.Settings.ObjectDuration
		report.UploadError = cmp.Or(upload.describeFailure(d.config.Settings.ObjectDuration), report.UploadError)
	}
	for _, text := range d.maintenanceErrors.Range {
		report.MaintenanceError = max(report.MaintenanceError, text.(string))
	}
	return report
}

// BuildStatus returns nil for a cluster without an archive.
func BuildStatus(reports map[mesh.NodeID]Report, unarchivedBytes int64, oldestUnarchived, now media.Timestamp) *Status {
	var nodes []NodeStatus
	var best Report
	var unreadableCount int64
	for _, node := range slices.Sorted(maps.Keys(reports)) {
		report := reports[node]
		unreadableCount = max(unreadableCount, report.UnreadableObjectCount)
		cause := cmp.Or(report.Error, report.WriteError, report.MaintenanceError)
		nodes = append(nodes, NodeStatus{uint16(node), report.IsConfigured, report.IsStalled || report.IsTooSlow, cause, report.UploadError})
		if peercall.ComputeRank(report.HasIndex, report.IsReadable, report.IsConfigured, report.Revision > best.Revision) >
			peercall.ComputeRank(best.HasIndex, best.IsReadable, best.IsConfigured, false) {
			best = report
		}
	}
	if !best.IsConfigured && best.Revision == 0 {
		return nil
	}
	status := &Status{
		Bytes: best.Bytes, ObjectCount: best.ObjectCount, PendingBytes: unarchivedBytes,
		MissingObjectCount: best.MissingObjectCount + unreadableCount,
		KeyInBackup:        best.KeyInBackup, AwaitsTakeOver: best.AwaitsTakeOver, ComparedAt: best.ComparedAt, Nodes: nodes,
		ComparisonOverdue: best.UncomparedSince != 0 && now.Sub(best.UncomparedSince) > 2*comparisonInterval,
	}
	if unarchivedBytes > 0 {
		status.LagSeconds = max(now.Sub(oldestUnarchived).Seconds(), 0)
	}
	return status
}

// MergeStatuses modifies neither argument, each of which may be nil.
func MergeStatuses(a, b *Status) *Status {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	nodes := slices.Concat(a.Nodes, b.Nodes)
	slices.SortFunc(nodes, func(a, b NodeStatus) int { return cmp.Compare(a.Node, b.Node) })
	return &Status{
		Bytes: a.Bytes + b.Bytes, ObjectCount: a.ObjectCount + b.ObjectCount, MissingObjectCount: a.MissingObjectCount + b.MissingObjectCount,
		PendingBytes: a.PendingBytes + b.PendingBytes, LagSeconds: max(a.LagSeconds, b.LagSeconds),
		KeyInBackup: a.KeyInBackup || b.KeyInBackup, AwaitsTakeOver: a.AwaitsTakeOver || b.AwaitsTakeOver,
		ComparedAt: min(a.ComparedAt, b.ComparedAt), ComparisonOverdue: a.ComparisonOverdue || b.ComparisonOverdue, Nodes: nodes,
	}
}

// FreesDisks reports whether eviction keeps the disks from filling.
func (a *Status) FreesDisks() bool {
	return a != nil && a.KeyInBackup && !slices.ContainsFunc(a.Nodes, func(node NodeStatus) bool {
		return !node.Configured || node.Stalled || node.Error != ""
	})
}
