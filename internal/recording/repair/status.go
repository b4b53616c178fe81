package repair

import (
	"cmp"
	"slices"
	"time"

	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// Status returns the result of the last comparison of inventories, which covers this node's subcluster. Its slices must not be modified.
func (s *Service) Status() Status {
	view := s.GetView()
	status := view.Status
	status.DeletionPause = s.retention.GetDeletionPause()
	if !slices.Equal(view.participants, s.listParticipants(s.ListStorageNodes())) {
		status.RepairComplete, status.Nodes = false, slices.Clone(status.Nodes)
		for i, node := range status.Nodes {
			status.Nodes[i] = NodeStatus{Node: node.Node, Reachable: node.Reachable, Disks: node.Disks, EvacuationBlocker: BlockerComparison}
		}
	}
	return status
}

// MarkSilent returns the last status of a subcluster as it stands once no node of that subcluster reports.
func MarkSilent(last Status) Status {
	last.RepairComplete, last.Nodes = false, slices.Clone(last.Nodes)
	for i, node := range last.Nodes {
		last.Nodes[i] = NodeStatus{Node: node.Node, Disks: node.Disks, EvacuationBlocker: blockerSilentSubcluster}
	}
	return last
}

// MergeStatuses returns the status of a cluster, given one status of each of its subclusters.
func MergeStatuses(statuses ...Status) (merged Status) {
	for i, status := range statuses {
		if i == 0 {
			merged = status
			continue
		}
		merged.CheckedAt, merged.RepairComplete = min(merged.CheckedAt, status.CheckedAt), merged.RepairComplete && status.RepairComplete
		merged.UnderReplicatedBytes, merged.DeferredBytes = merged.UnderReplicatedBytes+status.UnderReplicatedBytes, merged.DeferredBytes+status.DeferredBytes
		merged.UnavailableBytes, merged.SingleDomainBytes = merged.UnavailableBytes+status.UnavailableBytes, merged.SingleDomainBytes+status.SingleDomainBytes
		merged.RepairProgress, merged.DeletionPause = min(merged.RepairProgress, status.RepairProgress), cmp.Or(merged.DeletionPause, status.DeletionPause)
		if status.DaysLeft != nil && (merged.DaysLeft == nil || *status.DaysLeft < *merged.DaysLeft) {
			merged.DaysLeft = status.DaysLeft
		}
		merged.Archive = driver.MergeStatuses(merged.Archive, status.Archive)
	}
	if len(statuses) > 1 {
		lists := make([][]NodeStatus, len(statuses))
		for i := range statuses {
			lists[i] = statuses[i].Nodes
		}
		merged.Nodes = slices.Concat(lists...)
		slices.SortFunc(merged.Nodes, func(a, b NodeStatus) int { return cmp.Compare(a.Node, b.Node) })
	}
	return merged
}

func (m *monitor) buildStatus(result redundancy, isStable bool) Status {
	status := Status{
		CheckedAt:            m.previousRoundAt,
		RepairComplete:       isStable && result.underReplicatedBytes == 0,
		UnderReplicatedBytes: result.underReplicatedBytes,
		SingleDomainBytes:    result.singleDomainBytes,
		UnavailableBytes:     m.updateUnavailableBytes(result.Missing, isStable),
		RepairProgress:       1,
	}
	if m.peakUnderReplicatedBytes = max(m.peakUnderReplicatedBytes, result.underReplicatedBytes); result.underReplicatedBytes == 0 {
		m.peakUnderReplicatedBytes = 0
	} else {
		status.RepairProgress -= float64(result.underReplicatedBytes) / float64(m.peakUnderReplicatedBytes)
	}
	lacksSpace := func(node *nodeState) bool { return !node.isPermanent() || node.spareBytes == 0 }
	if hasLostDomain(m.nodes) && len(slices.DeleteFunc(slices.Clone(m.nodes), lacksSpace)) < 2 {
		status.DeferredBytes = result.underReplicatedBytes
	}
	unknownCount := 0
	for _, node := range m.nodes {
		if node.current == nil {
			unknownCount++
		}
	}
	for _, node := range m.allNodes {
		status.Nodes = append(status.Nodes, m.updateEvacuation(node, result, isStable))
	}
	if isStable && unknownCount <= 1 {
		m.growth.addSample(time.Now(), result.uniqueBytes+status.UnavailableBytes)
	}
	if countRecordingNodes(m.nodes) >= 2 { // Otherwise a node is lacking, and not space.
		status.DaysLeft = m.growth.estimateDaysLeft(computeCapacity(m.nodes, result.underReplicatedBytes), m.service.retention.HasRules())
	}
	return status
}

// updateUnavailableBytes lets the figure rise only while every node has answered or is down. A node that is
// starting, or slow to answer, has lost nothing.
func (m *monitor) updateUnavailableBytes(missing store.Inventory, isStable bool) int64 {
	var total int64
	for camera, spans := range missing {
		total += slices.Clone(spans).Remove(m.missingAtStart[camera]...).Bytes()
	}
	isInDoubt := func(node *nodeState) bool {
		return !node.isPresent() && (node.current == nil && node.isExpectedBack() || !m.service.peers.IsDown(node.id()))
	}
	if total < m.unavailableBytes || isStable && !slices.ContainsFunc(m.nodes, isInDoubt) {
		m.unavailableBytes = total
	}
	return m.unavailableBytes
}

func (m *monitor) logChange(previous, current Status) {
	logger := m.service.config.Logger
	switch {
	case previous.UnderReplicatedBytes == 0 && current.UnderReplicatedBytes > 0:
		logger.Warn("recordings are under-replicated", "bytes", current.UnderReplicatedBytes)
	case previous.UnderReplicatedBytes > 0 && current.UnderReplicatedBytes == 0:
		logger.Info("recordings have two copies again")
	}
	if previous.UnavailableBytes == 0 && current.UnavailableBytes > 0 {
		logger.Error("recordings are on no reachable node", "bytes", current.UnavailableBytes)
	}
}

// Status is the state of a subcluster's recordings as one of its nodes last computed it, or the result of MergeStatuses.
type Status struct {
	// CheckedAt is the time up to which stored frames were compared. It is zero until then.
	CheckedAt media.Timestamp `json:"checked_at"`
	// RepairComplete is set when every frame that a running node stored before CheckedAt has two
	// copies on running nodes that are not draining, and no node has since stopped, restarted or
	// begun to drain.
	RepairComplete bool `json:"repair_complete"`
	// UnderReplicatedBytes estimates the footage with fewer than two such copies.
	UnderReplicatedBytes int64 `json:"under_replicated_bytes"`
	// DeferredBytes is the part of UnderReplicatedBytes that waits for a lost domain, since new video needs the free space.
	DeferredBytes int64 `json:"deferred_bytes,omitempty"`
	// SingleDomainBytes estimates the footage whose two copies are in one of several failure domains.
	SingleDomainBytes int64 `json:"single_domain_bytes,omitempty"`
	// UnavailableBytes estimates the footage that was seen earlier and is on no running node. It
	// omits what was already missing when this node started.
	UnavailableBytes int64 `json:"unavailable_bytes"`
	// RepairProgress is the repaired share, 0 to 1, of the peak of UnderReplicatedBytes.
	RepairProgress float64 `json:"repair_progress"`
	// DaysLeft is the time until the disks are full at the recent net growth rate. It is nil when
	// the recordings do not grow.
	DaysLeft *float64     `json:"days_left"`
	Nodes    []NodeStatus `json:"nodes"`
	// DeletionPause is a sentence that says why expired footage is kept until ResumeDeletion, or "".
	DeletionPause string `json:"deletion_pause,omitempty"`
	// Archive is nil if no node has an archive and the cluster never had one.
	Archive *driver.Status `json:"archive,omitempty"`
}

// NodeStatus is the storage state of one node. For an unreachable node it is the last known one.
type NodeStatus struct {
	Node      uint16             `json:"node"`
	Reachable bool               `json:"reachable"`
	Disks     []store.DiskStatus `json:"disks"`
	// Evacuated is set when the node is out of service or unreachable and all of its footage has two
	// copies on other nodes or a verified object, so that removing it loses no copy.
	Evacuated bool `json:"evacuated"`
	// EvacuationBlocker is a clause that says why such a node is not Evacuated. IsEvacuationStuck is set if repair cannot change that.
	EvacuationBlocker string `json:"evacuation_blocker,omitempty"`
	IsEvacuationStuck bool   `json:"evacuation_stuck,omitempty"`
}
