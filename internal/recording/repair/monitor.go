package repair

import (
	"context"
	"maps"
	"slices"
	"time"

	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/peercall"
	"example.com/fieldcam/internal/store"
)

// monitor fetches and compares the inventories of this subcluster's nodes, in rounds. One goroutine uses it.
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
	archiveFeed    archiveFeed
	// conditions are those of nodes in the last comparison, or nil if the next must cover all cameras.
	conditions []nodeCondition
	// dueCameras are those that the next comparison covers even if they do not change.
	dueCameras  footage.CameraSet
	uniqueBytes int64
	// isLostDomainSpread is set while the absent nodes are in one domain, and no camera has a pair among them.
	isLostDomainSpread bool
	// hasSuccessors is set while other subclusters take the footage of this one.
	hasSuccessors bool
}

func newMonitor(s *Service) *monitor {
	return &monitor{service: s, missingAtStart: s.GetView().Catalog.Missing}
}

// fetchInventories returns the whole inventories of those of nodes that answer, and the cameras that have changed in any.
func (m *monitor) fetchInventories(ctx context.Context, nodes []mesh.NodeID) (map[mesh.NodeID]inventoryResponse, footage.CameraSet) {
	s, changed := m.service, footage.CameraSet{}
	responses := s.endpoints.inventory.CallEachNode(ctx, nodes, func(node mesh.NodeID) inventoryCursor { return findNode(m.allNodes, node).cursor })
	for node, response := range responses {
		if changed.AddAll(slices.Values(response.Changed)); response.IsWhole {
			m.conditions = nil
		}
		responses[node] = response.applyTo(findNode(m.allNodes, node).tables)
	}
	return responses, changed
}

// selectCameras returns the cameras whose result may differ from that of the last comparison.
func (m *monitor) selectCameras(changed footage.CameraSet, previous catalog) (cameras footage.CameraSet, isAll bool) {
	conditions := make([]nodeCondition, len(m.nodes))
	for i, node := range m.nodes {
		conditions[i] = node.getCondition()
	}
	isAll, m.conditions = m.conditions == nil || !slices.Equal(conditions, m.conditions), conditions
	if isAll {
		return listAllCameras(m.nodes, previous), true
	}
	cameras = maps.Clone(changed)
	maps.Copy(cameras, m.dueCameras)
	return cameras, false
}

// compare returns the result for all cameras, given that only those of cameras can differ from previous.
func (m *monitor) compare(cameras, changed footage.CameraSet, isAll bool, previous catalog) redundancy {
	s, start := m.service, time.Now()
	result := compareCameras(cameras, m.nodes, m.archive, s.self, previous, s.retention.BuildPolicy(), s.retention.BuildDeletionFilter())
	if !isAll {
		compared := slices.Collect(maps.Keys(cameras))
		for _, camera := range compared {
			m.uniqueBytes -= previous.Readable[camera].Bytes()
		}
		result.uniqueBytes += m.uniqueBytes
		result.Readable = footage.ReplaceEntries(previous.Readable, compared, result.Readable)
		result.ExpiredBefore = footage.ReplaceEntries(previous.ExpiredBefore, compared, result.ExpiredBefore)
	}
	// The frames of this round are settled in the next.
	m.dueCameras, m.uniqueBytes = result.openCameras, result.uniqueBytes
	if maps.Copy(m.dueCameras, changed); isAll {
		m.dueCameras = cameras
	}
	m.comparisonTime = time.Since(start)
	s.metrics.comparedCameras.Add(uint64(len(cameras)))
	return result
}

// updateOutsideCopies reports whether this subcluster is, or has just been, drained into others.
func (m *monitor) updateOutsideCopies(ctx context.Context, previous catalog) bool {
	hadSuccessors := m.hasSuccessors
	if m.hasSuccessors = len(m.service.listSuccessors()) > 0; !m.hasSuccessors {
		m.archive.outside = outsideCopies{}
	} else if cameras := listAllCameras(m.nodes, previous); len(cameras) > 0 {
		m.archive.outside = m.service.fetchOutsideCopies(ctx, cameras, m.archive.outside)
	}
	return m.hasSuccessors || hadSuccessors
}

// updateLostDomain reports whether the nodes that are absent and not released are several of one domain.
func (m *monitor) updateLostDomain(result redundancy) (isOneDomain bool) {
	var absent []control.NodeInfo
	for _, node := range m.nodes {
		if !node.isPresent() && !node.isReleased() && !m.service.HasNeverRecorded(node.info) {
			absent = append(absent, node.info)
		}
	}
	isOneDomain = m.service.isOneDomain(absent)
	m.isLostDomainSpread = isOneDomain
	for _, inventory := range []store.Inventory{result.Readable, result.Missing} {
		for camera := range inventory {
			if !m.isLostDomainSpread {
				return isOneDomain
			}
			m.isLostDomainSpread = !m.service.HasPairWithin(camera, absent)
		}
	}
	return isOneDomain
}

// runRound publishes a new View and returns the frames that this node must copy and spread.
func (m *monitor) runRound(ctx context.Context) (toCopy, toSpread store.Inventory) {
	s := m.service
	members := s.nodes.ListSubclusterOf(s.self)
	if previous := s.GetView(); len(members) > 0 && members[0].Subcluster != previous.Catalog.Subcluster {
		// Only a node without footage changes its subcluster.
		s.latest.Store(&View{Catalog: catalog{Subcluster: members[0].Subcluster}, catalogVersion: previous.catalogVersion + 1})
		*m = *newMonitor(s)
	}
	previous, infos, startedAt := s.GetView(), s.ListStorageNodes(), s.retention.GetClusterTime()
	view := &View{participants: s.listParticipants(infos), catalogVersion: previous.catalogVersion}
	responses, changed := m.fetchInventories(ctx, peercall.ListNodeIDs(members))
	presentCount := m.applyResponses(members, responses)
	if ctx.Err() != nil {
		return nil, nil
	}
	for _, response := range responses {
		view.comparedLogs = append(view.comparedLogs, response.Cursor.Log)
	}

	cameras, isAll := m.selectCameras(changed, previous.Catalog)
	if hasArchiveChanged := m.updateArchiveReports(view); m.updateOutsideCopies(ctx, previous.Catalog) || hasArchiveChanged {
		cameras, isAll = listAllCameras(m.nodes, previous.Catalog), true
	}
	m.updateArchive(ctx, view, cameras, previous.Catalog)
	result := m.compare(cameras, changed, isAll, previous.Catalog)
	if len(cameras) > 0 || previous.Nodes == nil {
		view.catalogVersion++
	}
	lacksOneDomain := m.updateLostDomain(result)

	// Frames are compared one round after they appear, so a conclusion needs two rounds with the same
	// nodes. A round in which a reachable node did not answer does not count as one.
	if presentCount != len(view.participants) {
		view.participants = nil
	}
	isStable := view.participants != nil && slices.Equal(view.participants, previous.participants)
	view.Status = m.buildStatus(result, isStable)
	if view.Status.Archive = driver.BuildStatus(view.Reports, result.unarchivedBytes, result.oldestUnarchived, startedAt); view.Status.Archive.FreesDisks() {
		view.Status.DaysLeft = nil
	}
	isUnknown := func(node *nodeState) bool { return node.current == nil }
	view.ExpectsNode = slices.ContainsFunc(m.nodes, func(node *nodeState) bool { return node.isExpectedBack() })
	view.AwaitsNode = slices.ContainsFunc(m.nodes, func(node *nodeState) bool { return isUnknown(node) && node.isExpectedBack() })
	view.IsSettled, view.HasTwoRounds = view.participants != nil && !view.ExpectsNode, view.Status.CheckedAt != 0
	view.Catalog, view.hasAllNodes = result.catalog, presentCount == len(m.nodes)
	if view.Catalog.ObservedAt = startedAt; view.AwaitsNode {
		view.Catalog.ObservedAt = previous.Catalog.ObservedAt // That node may know of deletions since then.
	}
	view.IsCaughtUp = previous.IsCaughtUp || view.Status.RepairComplete &&
		!slices.ContainsFunc(m.nodes, func(node *nodeState) bool { return isUnknown(node) && !node.isAccountedFor() })
	view.hasLocatedAll = isStable && lacksOneDomain && m.arePeersCurrent() && len(result.unlocated) == 0 &&
		!slices.ContainsFunc(m.nodes, func(node *nodeState) bool { return !m.hasWitness(node, result) && !s.HasNeverRecorded(node.info) })
	view.Nodes, view.isLostDomainSpread = cloneNodeStates(m.allNodes), m.isLostDomainSpread
	view.Inventories, view.CurrentInventories = map[mesh.NodeID]store.Inventory{}, map[mesh.NodeID]store.Inventory{}
	for _, node := range m.nodes {
		if node.isReleased() {
			view.Catalog.Released = append(view.Catalog.Released, node.id())
		}
		if node.id() == s.self && node.isAccountedFor() {
			view.Catalog.RepairedDisks = listUnreadableDisks(node.disks)
		}
		if !node.info.VoterOnly {
			view.Inventories[node.id()], view.CurrentInventories[node.id()] = node.previous, node.current
		}
	}
	s.reserve.addSample(time.Now(), s.config.Store.GetAppendedBytes(), result.singleDomainBytes > 0 || hasLostDomain(m.nodes))
	m.previousRoundAt = startedAt
	s.latest.Store(view)
	m.logChange(previous.Status, view.Status)
	if view.AwaitsNode {
		return nil, nil
	}
	return result.toCopy, result.toSpread
}

// applyResponses updates m.allNodes and m.nodes, and returns how many of the latter answered.
func (m *monitor) applyResponses(infos []control.NodeInfo, responses map[mesh.NodeID]inventoryResponse) (presentCount int) {
	known := m.allNodes
	m.nodes, m.allNodes = nil, make([]*nodeState, len(infos))
	own := m.service.GetView().Catalog
	releasedNodes := slices.Clone(own.Released)
	// A node that has just changed its subcluster can still have the catalog of the former.
	maps.DeleteFunc(responses, func(_ mesh.NodeID, response inventoryResponse) bool { return response.Subcluster != own.Subcluster })
	for _, response := range responses {
		releasedNodes = append(releasedNodes, response.Catalog.Released...)
	}
	for i, info := range infos {
		node := findNode(known, info.ID)
		response, isPresent := responses[info.ID]
		// Of a node that this process has never reached, it knows only what was saved or is reported.
		seen := observation{hasAnswered: isPresent, isKnownReleased: node.current == nil && !isPresent && slices.Contains(releasedNodes, info.ID)}
		node.applyResponse(info, response, seen, m.service.config.RepairDelay)
		node.hasComparedSelf = node.hasComparedSelf || info.ID == m.service.self || slices.Contains(response.ComparedLogs, m.service.inventoryLog.id)
		if m.allNodes[i] = node; !node.mayHoldFootage() {
			continue
		}
		if m.nodes = append(m.nodes, node); isPresent {
			presentCount++
		}
	}
	return presentCount
}
