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
	// These are the fields of the inventoryResponse of the last round.
	unreadable, expired, unlocated store.Inventory
	verification                   archiveVerification
	isIncomplete                   bool
	// isAccountedFor is set if the node holds no frame that it has not listed and that lacks copies. isReleased is set if that
	// stays true in its absence, because it was evacuated and takes no cameras.
	isAccountedFor, isReleased bool
	// isPresent is set if the node answered in the last round, and isExpectedBack if it has not answered
	// for less than the repair delay.
	isPresent, isExpectedBack bool
	absentSince               time.Time
}

func (n *nodeState) id() mesh.NodeID { return n.info.ID }

// isPermanent reports whether the node's copies count toward the required two.
func (n *nodeState) isPermanent() bool { return n.isPresent && n.info.IsServing() }

// sumFreeBytes is positive if a disk of the node accepts frames.
func (n *nodeState) sumFreeBytes() (total int64) {
	for _, disk := range n.disks {
		if !disk.Failed && !disk.Stalled && !disk.Full {
			total += max(disk.FreeBytes, 1)
		}
	}
	return total
}

func (n *nodeState) hasFootage() bool { return len(n.current)+len(n.unreadable) > 0 }

// mayHoldFootage is false for a node that only votes, unless it is known to have recorded before that was set.
func (n *nodeState) mayHoldFootage() bool { return !n.info.VoterOnly || n.hasFootage() }

func cloneNodeStates(nodes []*nodeState) []*nodeState {
	clones := make([]*nodeState, len(nodes))
	for i, node := range nodes {
		clones[i] = new(*node)
	}
	return clones
}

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
			participants = append(participants, participant{member, !node.IsServing()})
		}
	}
	return participants
}

// clusterView is the immutable result of one round of the monitor.
type clusterView struct {
	status       Status
	participants []participant
	catalog      catalog
	// nodes includes those that only vote. It is nil before the first round.
	nodes []*nodeState
	// inventories has the nodeState.previous of each node. Frames that old have had time to reach their second node.
	inventories map[mesh.NodeID]store.Inventory
	// currentInventories has the nodeState.current of each node.
	currentInventories map[mesh.NodeID]store.Inventory
	// archived has the archived spans that overlap the catalog, and archiveReports the nodes that answered.
	archived       store.Inventory
	archiveReports map[mesh.NodeID]archiveReport
	// archivedCameras is archive.Inventory.ExpiredBefore, which has a key for every camera of the archive.
	archivedCameras map[media.CameraID]media.Timestamp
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

// listUnlocated returns the footage of the catalog that this process has not found on a node, and that a silent node may hold.
func (v *clusterView) listUnlocated() store.Inventory {
	unlocated := subtractInventory(v.catalog.Missing, v.catalog.Lost)
	if v.nodes == nil {
		for camera, spans := range v.catalog.Readable {
			unlocated[camera] = unlocated[camera].Add(spans...)
		}
	}
	return unlocated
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
		for i, node := range status.Nodes {
			status.Nodes[i] = NodeStatus{Node: node.Node, Reachable: node.Reachable, Disks: node.Disks, EvacuationBlocker: blockerComparison}
		}
	}
	return status
}

// monitor fetches and compares the inventories of all nodes, in rounds. One goroutine uses it.
type monitor struct {
	service *Service
	// nodes are those of allNodes that may hold footage.
	nodes, allNodes []*nodeState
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
	members := s.nodes.List()
	presentCount := m.applyResponses(members, s.endpoints.inventory.callNodes(ctx, listNodeIDs(members), struct{}{}))
	if ctx.Err() != nil {
		return nil
	}

	m.updateArchive(ctx, view, previous.catalog)
	comparisonStart := time.Now()
	result := compareInventories(m.nodes, m.archive, s.self, previous.catalog, s.buildPolicy(), s.buildDeletionFilter())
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
	view.catalog, view.hasAllNodes = result.catalog, presentCount == len(m.nodes)
	if view.catalog.ObservedAt = startedAt; view.awaitsNode {
		view.catalog.ObservedAt = previous.catalog.ObservedAt // That node may know of deletions since then.
	}
	view.isCaughtUp = previous.isCaughtUp || view.status.RepairComplete &&
		!slices.ContainsFunc(m.nodes, func(node *nodeState) bool { return isUnknown(node) && !node.isAccountedFor })
	view.nodes = cloneNodeStates(m.allNodes)
	view.inventories, view.currentInventories = map[mesh.NodeID]store.Inventory{}, map[mesh.NodeID]store.Inventory{}
	for _, node := range m.nodes {
		if node.isReleased {
			view.catalog.Released = append(view.catalog.Released, node.id())
		}
		if node.id() == s.self && node.isAccountedFor {
			view.catalog.RepairedDisks = listUnreadableDisks(node.disks)
		}
		if !node.info.VoterOnly {
			view.inventories[node.id()], view.currentInventories[node.id()] = node.previous, node.current
		}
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
	// Only a node that can use the bucket overrules one that refuses it.
	isRefused := slices.ContainsFunc(m.nodes, func(node *nodeState) bool { return node.archive.IsRefused })
	for _, node := range m.nodes {
		if node.isPresent && !node.info.VoterOnly {
			view.archiveReports[node.id()] = node.archive
		}
		if node.archive.IsConfigured && m.archive.Spans == nil {
			m.archive.Spans = store.Inventory{}
		}
		inventories, revision = append(inventories, node.current), max(revision, node.archive.Revision)
		m.archive.replacesCopies = m.archive.replacesCopies ||
			node.archive.IsConfigured && node.archive.KeyInBackup && (node.archive.Error == "" || !isRefused)
	}
	if archived, err := m.service.fetchArchived(ctx, revision, inventories...); err == nil && archived.Spans != nil {
		m.archive.Inventory = archived
	}
	view.archived, view.archivedCameras = m.archive.Spans, m.archive.ExpiredBefore
}

// applyResponses updates m.allNodes and m.nodes, and returns how many of the latter answered.
func (m *monitor) applyResponses(infos []control.NodeInfo, responses map[mesh.NodeID]inventoryResponse) (presentCount int) {
	known := m.allNodes
	m.nodes, m.allNodes = nil, make([]*nodeState, len(infos))
	released := slices.Clone(m.service.latest.Load().catalog.Released)
	for _, response := range responses {
		released = append(released, response.Catalog.Released...)
	}
	for i, info := range infos {
		node := &nodeState{absentSince: time.Now()}
		if index := slices.IndexFunc(known, func(other *nodeState) bool { return other.info.ID == info.ID }); index >= 0 {
			node = known[index]
		}
		response, isPresent := responses[info.ID]
		// Of a node that this process has never reached, it knows only what was saved or is reported.
		node.isReleased = node.isReleased || node.current == nil && !isPresent && slices.Contains(released, info.ID)
		node.applyResponse(info, response, isPresent)
		node.isExpectedBack = !isPresent && info.IsServing() && time.Since(node.absentSince) < m.service.config.RepairDelay
		if m.allNodes[i] = node; !node.mayHoldFootage() {
			continue
		}
		if m.nodes = append(m.nodes, node); isPresent {
			presentCount++
		}
	}
	return presentCount
}

func (n *nodeState) applyResponse(info control.NodeInfo, response inventoryResponse, isPresent bool) {
	if n.isPresent {
		n.absentSince = time.Now()
	}
	n.info, n.previous, n.isReleased = info, n.current, n.isReleased && !info.IsServing()
	if isPresent {
		// A disk gains no frame while it is unreadable.
		unreadableDisks := listUnreadableDisks(response.Disks)
		hasSameFault := n.isPresent && n.isIncomplete && slices.Equal(unreadableDisks, listUnreadableDisks(n.disks))
		n.isIncomplete = response.IsIncomplete || len(unreadableDisks) > 0
		n.isAccountedFor = !n.isIncomplete || n.isAccountedFor && hasSameFault || hasOnlyRepairedFaults(response)
		n.current, n.histories, n.disks = response.Inventory, response.Histories, response.Disks
	} else {
		n.isAccountedFor = n.isReleased
	}
	n.isPresent, n.catalog, n.archive, n.verification = isPresent, response.Catalog, response.Archive, response.Verification
	n.unreadable, n.expired, n.unlocated = response.Unreadable, response.Expired, response.Unlocated
}

func hasOnlyRepairedFaults(response inventoryResponse) bool {
	return len(response.Catalog.RepairedDisks) > 0 && !slices.ContainsFunc(response.Disks, func(disk store.DiskStatus) bool {
		return (disk.Failed || disk.Stalled || disk.UnreadableFileCount > 0) && !slices.Contains(response.Catalog.RepairedDisks, disk.Directory)
	})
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
