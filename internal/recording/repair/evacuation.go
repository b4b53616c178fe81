package repair

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/peercall"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wait"
)

// BlockerComparison is the NodeStatus.EvacuationBlocker until two rounds have had the same nodes.
const BlockerComparison = "the copies of the nodes have not been compared yet"

const blockerSilentSubcluster = "no node of its subcluster answers"

func listUnreadableDisks(disks []store.DiskStatus) (directories []string) {
	for _, disk := range disks {
		if disk.Failed || disk.Stalled {
			directories = append(directories, disk.Directory)
		}
	}
	return directories
}

// unlistedFootage is the footage that no node can read, and of which one node may have the last copy.
type unlistedFootage struct {
	spans store.Inventory
	// doubt says why there may be more than spans, or is "". IsTransient is set if that cause is expected to end.
	doubt       string
	isTransient bool
}

// findUnlistedFootage returns what node may hold beyond the inventories of the last round. Every acknowledged
// frame had a second node, which lists it, or has lost it so that a catalog lists it, or is silent too. Nodes of one
// domain share no such frame if copies were spread.
func (m *monitor) findUnlistedFootage(node *nodeState, result redundancy) unlistedFootage {
	if !node.isSilent() {
		return unlistedFootage{spans: footage.IntersectInventories(node.unreadable, result.unlocated)}
	}
	unlisted := unlistedFootage{spans: result.unlocated, isTransient: true}
	var silentNames []string
	for _, other := range m.nodes {
		if other != node && !other.isAccountedFor() && (!m.isLostDomainSpread || node.isPresent() || other.isPresent()) {
			silentNames, unlisted.isTransient = append(silentNames, other.info.Name), unlisted.isTransient && other.isExpectedBack()
		}
	}
	switch {
	case node.isAccountedFor():
	case len(silentNames) > 0:
		unlisted.doubt = "it may share footage with nodes that are unreachable or have a failed disk: " + strings.Join(silentNames, ", ")
	case !m.hasWitness(node, result):
		unlisted.doubt, unlisted.isTransient = "no running node has a record of the footage that it holds", false
	case !m.arePeersCurrent():
		unlisted.doubt = BlockerComparison
	}
	return unlisted
}

// arePeersCurrent reports whether every present node has had the chance to report the footage that this node lost before it started.
func (m *monitor) arePeersCurrent() bool {
	return !slices.ContainsFunc(m.nodes, func(node *nodeState) bool { return node.isPresent() && !node.hasComparedSelf })
}

// hasWitness reports whether the catalog of a present node has included the footage of node.
func (m *monitor) hasWitness(node *nodeState, result redundancy) bool {
	return node.info.VoterOnly || slices.Contains(result.Nodes, node.id()) ||
		slices.ContainsFunc(m.nodes, func(other *nodeState) bool { return slices.Contains(other.catalog.Nodes, node.id()) })
}

// updateEvacuation returns the status of node, and records what later rounds may assume of it.
func (m *monitor) updateEvacuation(node *nodeState, result redundancy, isStable bool) NodeStatus {
	status := NodeStatus{Node: uint16(node.id()), Reachable: node.isPresent()}
	if node.mayHoldFootage() {
		status.Disks = node.disks
	}
	unlisted := m.findUnlistedFootage(node, result)
	// Any frame that lacks a copy can be among those that a silent node does not list.
	isNeeded := result.isNeeded[node.id()] || node.isSilent() && result.underReplicatedBytes > 0
	lacksTarget := result.lacksTarget[node.id()] || node.isSilent() && result.isRepairBlocked
	switch {
	case !node.mayHoldFootage() && node.isAccountedFor():
	case !isStable:
		status.EvacuationBlocker = BlockerComparison
		return status
	case isNeeded && m.hasSuccessors:
		status.EvacuationBlocker = "it holds footage that lacks two copies in another subcluster"
	case isNeeded && m.countRemainingNodes() < 2:
		status.EvacuationBlocker, status.IsEvacuationStuck = "fewer than two nodes can take its footage", true
	case lacksTarget && !m.canUploadsReplaceCopies() && !slices.ContainsFunc(m.nodes, func(n *nodeState) bool { return n.isExpectedBack() }):
		status.EvacuationBlocker, status.IsEvacuationStuck = "fewer than two nodes can take its footage, because disks are full or have failed", true
	case isNeeded:
		status.EvacuationBlocker = "it holds footage that lacks two copies on other nodes"
	case len(unlisted.spans) > 0:
		status.EvacuationBlocker, status.IsEvacuationStuck = "it may hold the last copy of footage that no node can read", true
	case unlisted.doubt != "":
		status.EvacuationBlocker, status.IsEvacuationStuck = unlisted.doubt, !unlisted.isTransient
	case node.isPresent() && !node.isPermanent() && node.verification.IsPending && m.archive.replacesCopies:
		status.EvacuationBlocker = "the archived objects that replace its footage have not been verified yet"
	}
	isReplaced := status.EvacuationBlocker == ""
	node.nodePhase = node.applyComparison(node.info.IsServing(), isReplaced)
	status.Evacuated = isReplaced && !node.isPermanent()
	return status
}

// canUploadsReplaceCopies reports whether archived frames need no copy, and a node with footage can upload it.
func (m *monitor) canUploadsReplaceCopies() bool {
	return m.archive.replacesCopies && slices.ContainsFunc(m.nodes, func(node *nodeState) bool {
		report := node.archive
		return len(node.current) > 0 && report.IsConfigured && !report.IsStalled && report.Error == "" && report.WriteError == ""
	})
}

// countRemainingNodes counts the nodes whose copies count, or will when they are back.
func (m *monitor) countRemainingNodes() (count int) {
	for _, node := range m.nodes {
		if node.isPermanent() || node.isExpectedBack() {
			count++
		}
	}
	return count
}

// CheckEvacuation returns the status of node, after it has waited a few rounds for a comparison of the present nodes, or for the end of a drain.
func (s *Service) CheckEvacuation(ctx context.Context, node mesh.NodeID) NodeStatus {
	status, err := s.endpoints.evacuation.CallSubcluster(ctx, s.nodes.GetSubcluster(node), node)
	if err != nil {
		return NodeStatus{Node: uint16(node), EvacuationBlocker: blockerSilentSubcluster, IsEvacuationStuck: true}
	}
	return status
}

func (s *Service) handleEvacuation(ctx context.Context, node mesh.NodeID) (NodeStatus, error) {
	const maxRoundCount = 3
	for start := time.Now(); ; {
		status, nodes := NodeStatus{EvacuationBlocker: BlockerComparison}, s.Status().Nodes
		if index := slices.IndexFunc(nodes, func(other NodeStatus) bool { return other.Node == uint16(node) }); index >= 0 {
			status = nodes[index]
		}
		// Another node may already have reported the end of the drain.
		info, _ := s.nodes.Get(node)
		mayBeOutdated := status.EvacuationBlocker == BlockerComparison || !info.IsServing() && !status.Evacuated && !status.IsEvacuationStuck
		if !mayBeOutdated || time.Since(start) > maxRoundCount*s.config.InventoryInterval ||
			wait.Sleep(ctx, peercall.PartitionPollInterval) != nil {
			return status, nil
		}
	}
}

// CheckNodeRemoval returns the footage that no other running node has and node has or may have, with ErrUnconfirmed if there
// is any and isConfirmed is not set.
func (s *Service) CheckNodeRemoval(ctx context.Context, node mesh.NodeID, isConfirmed bool) (retention.Deletion, error) {
	part, err := s.endpoints.removal.CallSubcluster(s.peers.IncludeSuspects(ctx), s.nodes.GetSubcluster(node), node)
	if ctx.Err() != nil {
		return retention.Deletion{}, fmt.Errorf("compare the copies of node %d: %w", node, ctx.Err())
	}
	deletion := retention.MergeDeletions(part, retention.DeletionPart{IsIncomplete: err != nil})
	return deletion, deletion.CheckConfirmation(ctx, isConfirmed)
}

func (s *Service) handleRemoval(ctx context.Context, node mesh.NodeID) (retention.DeletionPart, error) {
	// The node answers first, so that the other nodes have had time to commit its newest frames.
	own, err := s.endpoints.inventory.CallNode(ctx, node, inventoryCursor{})
	deletion := s.measureRemoval(ctx, node, own, err == nil)
	if (deletion.IsIncomplete || len(deletion.Cameras) > 0) && err == nil {
		deletion = s.measureRemoval(ctx, node, own, true) // A frame may have been in transit to its second node.
	}
	return deletion, ctx.Err()
}

// measureRemoval compares own, the response of the node with ID id, with new inventories of the other nodes.
func (s *Service) measureRemoval(ctx context.Context, id mesh.NodeID, own inventoryResponse, hasAnswered bool) (deletion retention.DeletionPart) {
	view, infos := s.GetView(), s.nodes.ListSubclusterOf(s.self)
	others := slices.DeleteFunc(peercall.ListNodeIDs(infos), func(other mesh.NodeID) bool { return other == id })
	responses := s.endpoints.inventory.CallNodes(ctx, others, inventoryCursor{})
	onlyCopies := store.Inventory{}
	for camera, spans := range own.Tables.Readable {
		spans = slices.Clone(spans)
		for _, response := range responses {
			spans = spans.Remove(response.Tables.Readable[camera]...)
		}
		if len(spans) > 0 {
			onlyCopies[camera] = spans
		}
	}
	if hasAnswered {
		responses[id] = own
	}
	m := monitor{service: s, allNodes: cloneNodeStates(view.Nodes)}
	m.applyResponses(infos, responses)
	index := slices.IndexFunc(m.allNodes, func(node *nodeState) bool { return node.id() == id })
	if index < 0 || !m.allNodes[index].mayHoldFootage() && m.allNodes[index].isAccountedFor() {
		return deletion
	}
	m.updateArchiveReports(&View{})
	m.updateArchive(ctx, &View{}, listAllCameras(m.nodes, view.Catalog), view.Catalog) // Without an answer, nothing counts as archived.
	m.updateOutsideCopies(ctx, view.Catalog)
	policy := s.retention.BuildPolicy()
	result := compareInventories(m.nodes, m.archive, 0, view.Catalog, policy, s.retention.BuildDeletionFilter())
	m.updateLostDomain(result)
	unlisted := m.findUnlistedFootage(m.allNodes[index], result)
	verifyCtx, cancel := context.WithTimeout(ctx, peercall.MemoryQueryTimeout)
	defer cancel()
	onlyCopies = s.archive.RemoveVerified(verifyCtx, footage.SubtractInventory(onlyCopies, m.archive.outside.Received))
	for camera, spans := range unlisted.spans {
		onlyCopies[camera] = onlyCopies[camera].Add(spans...)
	}
	for camera, spans := range onlyCopies {
		expiry := policy(camera)
		expiry.Estimates = listEstimates(m.nodes, camera)
		deletion.AddCamera(camera, retention.RemoveExpired(spans.Remove(own.Tables.Expired[camera]...), expiry), []media.TimeRange{footage.AllTimes})
	}
	deletion.IsIncomplete = unlisted.doubt != ""
	return deletion
}
