package recording

import (
	"cmp"
	"slices"
	"time"

	"example.com/fieldcam/internal/store"
)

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
		merged.Nodes = slices.Concat(merged.Nodes, status.Nodes)
		slices.SortFunc(merged.Nodes, func(a, b NodeStatus) int { return cmp.Compare(a.Node, b.Node) })
		merged.Archive = mergeArchiveStatuses(merged.Archive, status.Archive)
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
		status.DaysLeft = m.growth.estimateDaysLeft(computeCapacity(m.nodes, result.underReplicatedBytes), m.service.rules.Len() > 0)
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
		return !node.isPresent && (node.current == nil && node.isExpectedBack || !m.service.outages.isDown(node.id()))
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
