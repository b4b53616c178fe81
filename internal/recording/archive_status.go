package recording

import "example.com/fieldcam/internal/media"

// ArchiveStatus is the state of the cluster's archive.
type ArchiveStatus struct {
	Bytes       int64 `json:"bytes"`
	ObjectCount int64 `json:"object_count"`
	// PendingBytes estimates the footage that is on nodes and not archived, and LagSeconds is the age of its oldest capture time.
	PendingBytes int64   `json:"pending_bytes"`
	LagSeconds   float64 `json:"lag_seconds"`
	// MissingObjectCount counts the objects that are missing or damaged.
	MissingObjectCount int64 `json:"missing_object_count"`
	// KeyInBackup is set once a backup has been written. Until then, no object replaces a local copy.
	KeyInBackup bool `json:"key_in_backup"`
	// AwaitsTakeOver is set while a restored cluster only reads the objects of its predecessors.
	AwaitsTakeOver bool `json:"awaits_take_over"`
	// ComparedAt is the start of the last complete comparison of the index with the bucket, or zero while one is requested.
	ComparedAt media.Timestamp `json:"compared_at"`
	// Nodes has the reachable storage nodes.
	Nodes []ArchiveNodeStatus `json:"nodes"`
}

// ArchiveNodeStatus is one node's access to the archive.
type ArchiveNodeStatus struct {
	Node       uint16 `json:"node"`
	Configured bool   `json:"configured"`
	// Stalled is set when uploads have not succeeded for twice ArchiveConfig.ObjectDuration.
	Stalled bool `json:"stalled"`
	// Error says why the node cannot use the bucket or its index, and UploadError why its last upload failed.
	Error       string `json:"error,omitempty"`
	UploadError string `json:"upload_error,omitempty"`
}
