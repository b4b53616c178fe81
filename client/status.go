package client

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"strconv"
)

// AlarmKind names a condition that every console shows in its banner.
type AlarmKind string

// The kinds of alarm.
const (
	AlarmNodeDown       AlarmKind = "node_down"
	AlarmLinkCut        AlarmKind = "link_cut"
	AlarmQuorumLost     AlarmKind = "quorum_lost"
	AlarmNotSaving      AlarmKind = "not_saving"
	AlarmDiskFault      AlarmKind = "disk_fault"
	AlarmDiskLow        AlarmKind = "disk_low"
	AlarmDiskFilling    AlarmKind = "disk_filling"    // Only administrators get it.
	AlarmDeletionPaused AlarmKind = "deletion_paused" // Only administrators get it.
	AlarmNodeDegraded   AlarmKind = "node_degraded"
	AlarmShortage       AlarmKind = "shortage"
	AlarmClock          AlarmKind = "clock"
	AlarmNoIndexNode    AlarmKind = "no_index_node"
	AlarmGatewayDown    AlarmKind = "gateway_down"   // While another gateway is online, only administrators get it.
	AlarmGatewayCopied  AlarmKind = "gateway_copied" // Only administrators get it.
	AlarmCamerasOffline AlarmKind = "cameras_offline"
	AlarmWebhookFailing AlarmKind = "webhook_failing" // Only administrators of all groups get it.
	AlarmRolloutStopped AlarmKind = "rollout_stopped" // Only administrators of all groups get it.
	AlarmModemBudget    AlarmKind = "modem_budget"    // Only administrators get it.

	AlarmQuarantine       AlarmKind = "quarantine"
	AlarmClusterSplit     AlarmKind = "cluster_split"     // Only administrators get it.
	AlarmUnappliedChanges AlarmKind = "unapplied_changes" // Only administrators get it.

	AlarmArchiveError    AlarmKind = "archive_error"
	AlarmArchiveStalled  AlarmKind = "archive_stalled"
	AlarmArchiveMissing  AlarmKind = "archive_missing"   // Only administrators get it.
	AlarmArchiveNoBackup AlarmKind = "archive_no_backup" // Only administrators get it.
	AlarmArchiveTakeOver AlarmKind = "archive_take_over" // Only administrators get it.

	AlarmArchiveComparisonOverdue AlarmKind = "archive_comparison_overdue" // Only administrators get it.
)

// Alarm is one active condition that needs an operator.
type Alarm struct {
	Kind    AlarmKind `json:"kind"`
	Message string    `json:"message"`
}

// AlarmList is what a console polls: the alarms, the nodes' base URLs and the cluster time.
type AlarmList struct {
	Alarms    []Alarm   `json:"alarms"`
	Addresses []string  `json:"addresses"`
	Time      Timestamp `json:"time"`
	// Role is the caller's current role.
	Role Role `json:"role,omitempty"`
}

// NodeStatus describes one node. The figures of a node that is not Reachable are the last known.
type NodeStatus struct {
	ID            int    `json:"id"`
	Name          string `json:"name"`
	Address       string `json:"address"`
	FailureDomain string `json:"failure_domain,omitempty"`
	// Subcluster is 0 in a cluster of up to 12 nodes.
	Subcluster int `json:"subcluster"`
	// Index means that the node is one of the three that hold the statuses and the logs of the whole fleet.
	Index     bool `json:"index,omitempty"`
	Reachable bool `json:"reachable"`
	Voter     bool `json:"voter"`
	VoterOnly bool `json:"voter_only,omitempty"`
	Draining  bool `json:"draining,omitempty"`
	// Evacuated means that all footage of a draining or unreachable node has two copies elsewhere.
	Evacuated bool `json:"evacuated,omitempty"`
	// EvacuationBlocker says why a draining node is not Evacuated. EvacuationStuck means that repair cannot change that.
	EvacuationBlocker string `json:"evacuation_blocker,omitempty"`
	EvacuationStuck   bool   `json:"evacuation_stuck,omitempty"`
	FailedDiskCount   int    `json:"failed_disk_count,omitempty"`
	DiskFull          bool   `json:"disk_full,omitempty"`
	DiskStalled       bool   `json:"disk_stalled,omitempty"`
	// Degraded means that the node is much slower than the others, which have taken over its work.
	Degraded bool `json:"degraded,omitempty"`
	// Stalling means that the node's host pauses it far more than others, which have taken over its video.
	Stalling bool `json:"stalling,omitempty"`
	// BehindCutLink means that a node that is not Reachable from the one that answers is running, and reached by others.
	BehindCutLink bool `json:"behind_cut_link,omitempty"`
	// ClockOffsetMs is the node's wall clock minus cluster time.
	ClockOffsetMs int64 `json:"clock_offset_ms,omitempty"`
	// OwnedCameraCount is the number of cameras whose owner is this node.
	OwnedCameraCount int   `json:"owned_camera_count"`
	UsedBytes        int64 `json:"used_bytes"`
	FreeBytes        int64 `json:"free_bytes"`
}

// StorageStatus describes the recordings of the whole cluster.
type StorageStatus struct {
	UsedBytes int64 `json:"used_bytes"`
	FreeBytes int64 `json:"free_bytes"`
	// DaysLeft is the time until the disks are full. It is nil when usage is not growing.
	DaysLeft *float64 `json:"days_left,omitempty"`
	// UnderReplicatedBytes is the footage that has fewer than two copies and is not archived.
	UnderReplicatedBytes int64 `json:"under_replicated_bytes"`
	// UnavailableBytes is the footage that is on no running node.
	UnavailableBytes int64 `json:"unavailable_bytes"`
	// SingleDomainBytes is the footage whose two copies are in one failure domain, until repair spreads them.
	SingleDomainBytes int64 `json:"single_domain_bytes,omitempty"`
	// RepairDeferredBytes is the part of UnderReplicatedBytes that waits for a lost site, because new video needs the space.
	RepairDeferredBytes int64 `json:"repair_deferred_bytes,omitempty"`
	// RepairProgress is the repaired share of the peak of UnderReplicatedBytes, from 0 to 1.
	RepairProgress float64 `json:"repair_progress"`
	// RepairComplete means that all footage stored before CheckedAt has two copies on running nodes or is archived.
	RepairComplete bool `json:"repair_complete"`
	// CheckedAt is the time up to which the copies were compared. Until it is set, the figures on
	// replication are unknown.
	CheckedAt Timestamp `json:"checked_at,omitzero"`
}

// CameraTotals summarizes the cameras of the caller's groups.
type CameraTotals struct {
	CameraCounts   map[CameraState]int `json:"camera_counts"`
	FullSpoolCount int                 `json:"full_spool_count"`
	// BacklogBytes is the footage that the cameras have not uploaded.
	BacklogBytes    int64    `json:"backlog_bytes"`
	LargestBacklogs []Camera `json:"largest_backlogs"`
	// DeferringCount cameras upload only on demand. DeferredBytes is their part of BacklogBytes, of which they have the only copy.
	DeferringCount int   `json:"deferring_count,omitempty"`
	DeferredBytes  int64 `json:"deferred_bytes,omitempty"`
	// Partial means that the node reaches no index node, and counts the other nodes' cameras as unknown.
	Partial bool `json:"partial,omitempty"`
}

// Status describes the cluster as one node sees it.
type Status struct {
	Version   string    `json:"version"`
	Time      Timestamp `json:"time"`
	HasQuorum bool      `json:"has_quorum"`
	Alarms    []Alarm   `json:"alarms"`
	// Advice has sentences on how to make the cluster's layout safer. They are no alarms.
	Advice []string `json:"advice,omitempty"`
	// CriticalDomains are the failure domains of which the loss of any one would end the quorum.
	CriticalDomains []string     `json:"critical_domains,omitempty"`
	Nodes           []NodeStatus `json:"nodes"`
	CameraTotals
	Storage StorageStatus `json:"storage"`
	// Archive is nil if the cluster has none.
	Archive *ArchiveStatus `json:"archive,omitempty"`
}

// GetStatus returns the state of the nodes, the cameras and the storage.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	return fetchJSON[Status](ctx, c, newQuery("/status", nil))
}

// GetAlarms returns the active alarms.
func (c *Client) GetAlarms(ctx context.Context) (AlarmList, error) {
	return fetchJSON[AlarmList](ctx, c, newQuery("/alarms", nil))
}

// DrainRequest is the body of DrainNode.
type DrainRequest struct {
	Draining bool `json:"draining"`
}

// DrainNode starts or cancels moving a node's cameras and recordings to the other nodes.
func (c *Client) DrainNode(ctx context.Context, name string, draining bool) error {
	r := newRequest(http.MethodPut, "/nodes/"+url.PathEscape(name)+"/draining", DrainRequest{draining})
	return c.sendCommand(ctx, r)
}

// RemoveNode removes an evacuated node. With force it removes any node, and its copies with it.
func (c *Client) RemoveNode(ctx context.Context, name string, force bool, options ...DeletionOption) error {
	r := newRequest(http.MethodDelete, "/nodes/"+url.PathEscape(name), nil)
	r.query = url.Values{"force": {strconv.FormatBool(force)}}
	return c.sendPolicyChange(ctx, r, options)
}

// GetMetrics returns the metrics of the node at baseURL in the Prometheus text format.
func (c *Client) GetMetrics(ctx context.Context, baseURL string) ([]byte, error) {
	return c.fetchFromNode(ctx, baseURL, "/metrics")
}

// CheckReady returns nil if the node at baseURL is ready for cameras and viewers.
func (c *Client) CheckReady(ctx context.Context, baseURL string) error {
	_, err := c.fetchFromNode(ctx, baseURL, readinessPath)
	return err
}

func (c *Client) fetchFromNode(ctx context.Context, address, path string) ([]byte, error) {
	baseURL, err := parseBaseURL(address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	result := c.sendAttempt(ctx, cancel, baseURL, request{method: http.MethodGet, path: path})
	if result.err != nil {
		return nil, result.err
	}
	defer result.response.Body.Close()
	return io.ReadAll(result.response.Body)
}
