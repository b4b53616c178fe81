package recording

import (
	"context"
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// nodeState is what this node knows of one node's store.
type nodeState struct {
	info control.NodeInfo
	// current is the last inventory received, or nil, and previous is current as of one round earlier.
	current, previous store.Inventory
	histories         map[media.CameraID]store.CameraHistory
	// catalog and archive are what the node reported in the last round.
	catalog catalog
	archive archiveReport
	disks   []store.DiskStatus
	// isPresent is set if the node answered in the last round, and isExpectedBack if it has not answered
	// for less than the repair delay.
	isPresent, isExpectedBack bool
	absentSince               time.Time
}

func (n *nodeState) id() mesh.NodeID { return n.info.ID }

// isPermanent reports whether the node's copies count toward the required two.
func (n *nodeState) isPermanent() bool { return n.isPresent && !n.info.Draining }

// participant is a reachable storage node. Any change among them may call for repair.
type participant struct {
	member     mesh.Member
	isDraining bool
}

func (s *Service) listParticipants(nodes []control.NodeInfo) (participants []participant) {
	members := map[mesh.NodeID]mesh.Member{s.self: s.config.Mesh.Self()}
	for _, peer := range s.config.Mesh.Peers() {
		if peer.Reachable {
			members[peer.Member.Node] = peer.Member
		}
	}
	for _, node := range nodes {
		if member, isReachable := members[node.ID]; isReachable {
			participants = append(participants, participant{member, node.Draining})
		}
	}
	return participants
}

// clusterView is the immutable result of one round of the monitor.
type clusterView struct {
	status       Status
	participants []participant
	catalog      catalog
	// inventories has the nodeState.previous of each node. Frames that old have had time to reach their second node.
	inventories map[mesh.NodeID]store.Inventory
	// currentInventories has the nodeState.current of each node.
	currentInventories map[mesh.NodeID]store.Inventory
	// archived has the archived spans that overlap the catalog, and archiveReports the nodes that answered.
	archived       store.Inventory
	archiveReports map[mesh.NodeID]archiveReport
	// expectsNode is set while an absent node is expected back, and awaitsNode if its inventory is also unknown.
	expectsNode, awaitsNode bool
	// hasAllNodes is set if every node answered, so that catalog.Missing is worth passing on.
	hasAllNodes bool
	// isCaughtUp is set once this process has seen that every frame has two copies. Until then, its disk
	// may lack frames that it acknowledged before it started.
	isCaughtUp bool
}

func (v *clusterView) isEvacuated(node mesh.NodeID) bool {
	return slices.ContainsFunc(v.status.Nodes, func(status NodeStatus) bool { return status.Node == uint16(node) && status.Evacuated })
}

// Status returns the result of the last comparison of inventories. Its slices must not be modified.
func (s *Service) Status() Status {
	view := s.latest.Load()
	status := view.status
	if _, checkpoint := s.clock.readTrustedTime(); s.rules.Len() > 0 || s.hasUnconfirmedRestore.Load() {
		status.DeletionPause = s.describeDeletionPause(checkpoint)
	}
	if !slices.Equal(view.participants, s.listParticipants(s.listStorageNodes())) {
		status.RepairComplete, status.Nodes = false, slices.Clone(status.Nodes)
		for i := range status.Nodes {
			status.Nodes[i].Evacuated = false
		}
	}
	return status
}

// monitor fetches and compares the inventories of all nodes, in rounds. One goroutine uses it.
type monitor struct {
	service *Service
	nodes   []*nodeState
	// previousRoundAt is the cluster time at which the previous round began.
	previousRoundAt          media.Timestamp
	peakUnderReplicatedBytes int64
	growth                   growthEstimator
	// missingAtStart is the Missing of the catalog that this process loaded.
	missingAtStart   store.Inventory
	unavailableBytes int64
	// comparisonTime is the duration of the last comparison.
	comparisonTime time.Duration
	archive        archiveState
}

// runRound publishes a new clusterView and returns the frames that this node must copy.
func (m *monitor) runRound(ctx context.Context) store.Inventory {
	s := m.service
	previous, infos, startedAt := s.latest.Load(), s.listStorageNodes(), s.getClusterTime()
	view := &clusterView{participants: s.listParticipants(infos)}
	presentCount := m.fetchInventories(ctx, infos)
	if ctx.Err() != nil {
		return nil
	}

	m.updateArchive(ctx, view, previous.catalog)
	comparisonStart := time.Now()
	result := compareInventories(m.nodes, m.archive, s.self, previous.catalog, s.buildPolicy(), s.removeDeleted)
	m.comparisonTime = time.Since(comparisonStart)

	// Frames are compared one round after they appear, so a conclusion needs two rounds with the same
	// nodes. A round in which a reachable node did not answer does not count as one.
	if presentCount != len(view.participants) {
		view.participants = nil
	}
	isStable := view.participants != nil && slices.Equal(view.participants, previous.participants)
	view.status = m.buildStatus(result, isStable)
	if view.status.Archive = buildArchiveStatus(view.archiveReports, result, startedAt); view.status.Archive.freesDisks() {
		view.status.DaysLeft = nil
	}
	isUnknown := func(node *nodeState) bool { return node.current == nil }
	view.expectsNode = slices.ContainsFunc(m.nodes, func(node *nodeState) bool { return node.isExpectedBack })
	view.awaitsNode = slices.ContainsFunc(m.nodes, func(node *nodeState) bool { return isUnknown(node) && node.isExpectedBack })
	view.catalog, view.hasAllNodes = result.catalog, presentCount == len(infos)
	if view.catalog.ObservedAt = startedAt; view.awaitsNode {
		view.catalog.ObservedAt = previous.catalog.ObservedAt // That node may know of deletions since then.
	}
	view.isCaughtUp = previous.isCaughtUp || view.status.RepairComplete && !slices.ContainsFunc(m.nodes, isUnknown)
	view.inventories, view.currentInventories = map[mesh.NodeID]store.Inventory{}, map[mesh.NodeID]store.Inventory{}
	for _, node := range m.nodes {
		view.inventories[node.id()], view.currentInventories[node.id()] = node.previous, node.current
	}
	m.previousRoundAt = startedAt
	s.latest.Store(view)
	m.logChange(previous.status, view.status)
	if view.awaitsNode {
		return nil
	}
	return result.toCopy
}

// updateArchive fetches the archived part of the nodes' inventories and of previous. If no node can tell, the last answer stands.
func (m *monitor) updateArchive(ctx context.Context, view *clusterView, previous catalog) {
	view.archiveReports, m.archive.replacesCopies = map[mesh.NodeID]archiveReport{}, false
	inventories := []store.Inventory{previous.Readable, previous.Missing}
	var revision control.Revision
	for _, node := range m.nodes {
		if node.isPresent {
			view.archiveReports[node.id()] = node.archive
		}
		if node.archive.IsConfigured && m.archive.Spans == nil {
			m.archive.Spans = store.Inventory{}
		}
		inventories, revision = append(inventories, node.current), max(revision, node.archive.Revision)
		m.archive.replacesCopies = m.archive.replacesCopies || node.archive.IsConfigured && node.archive.KeyInBackup
	}
	if archived, err := m.service.fetchArchived(ctx, revision, inventories...); err == nil && archived.Spans != nil {
		m.archive.Inventory = archived
	}
	view.archived = m.archive.Spans
}

// fetchInventories updates m.nodes and returns the number of nodes that answered.
func (m *monitor) fetchInventories(ctx context.Context, infos []control.NodeInfo) int {
	responses := m.service.endpoints.inventory.callNodes(ctx, listNodeIDs(infos), struct{}{})
	nodes := make([]*nodeState, len(infos))
	for i, info := range infos {
		node := &nodeState{absentSince: time.Now()}
		if index := slices.IndexFunc(m.nodes, func(known *nodeState) bool { return known.info.ID == info.ID }); index >= 0 {
			node = m.nodes[index]
		}
		if node.isPresent {
			node.absentSince = time.Now()
		}
		node.info, node.previous = info, node.current
		var response inventoryResponse
		if response, node.isPresent = responses[node.id()]; node.isPresent {
			node.current, node.histories, node.disks = response.Inventory, response.Histories, response.Disks
		}
		node.catalog, node.archive = response.Catalog, response.Archive
		node.isExpectedBack = !node.isPresent && !info.Draining && time.Since(node.absentSince) < m.service.config.RepairDelay
		nodes[i] = node
	}
	m.nodes = nodes
	return len(responses)
}

func (m *monitor) buildStatus(result redundancy, isStable bool) Status {
	status := Status{
		CheckedAt:            m.previousRoundAt,
		RepairComplete:       isStable && result.underReplicatedBytes == 0,
		UnderReplicatedBytes: result.underReplicatedBytes,
		UnavailableBytes:     m.updateUnavailableBytes(result.Missing, isStable),
		RepairProgress:       1,
	}
	if m.peakUnderReplicatedBytes = max(m.peakUnderReplicatedBytes, result.underReplicatedBytes); result.underReplicatedBytes == 0 {
		m.peakUnderReplicatedBytes = 0
	} else {
		status.RepairProgress -= float64(result.underReplicatedBytes) / float64(m.peakUnderReplicatedBytes)
	}
	unknownCount := 0
	for _, node := range m.nodes {
		if node.current == nil {
			unknownCount++
		}
	}
	for _, node := range m.nodes {
		isEvacuated := isStable && !node.isPermanent() && !result.isNeeded[node.id()]
		if !node.isPresent {
			// An absent node may hold more than its last inventory, and one that was never seen may hold the
			// only copy of a frame.
			isEvacuated = isEvacuated && status.RepairComplete && node.current != nil
		}
		status.Nodes = append(status.Nodes, NodeStatus{Node: uint16(node.id()), Reachable: node.isPresent, Disks: node.disks,
			Evacuated: isEvacuated})
	}
	if isStable && unknownCount <= 1 {
		m.growth.addSample(time.Now(), result.uniqueBytes+status.UnavailableBytes)
	}
	status.DaysLeft = m.growth.estimateDaysLeft(computeCapacity(m.nodes, result.underReplicatedBytes), m.service.rules.Len() > 0)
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
