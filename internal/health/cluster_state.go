package health

import (
	"cmp"
	"encoding/json"
	"slices"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/directory"
	"example.com/fieldcam/internal/recording/repair"
	"example.com/fieldcam/internal/shortage/controller"
)

// subclusterReport is what only the nodes of a subcluster know. It reaches the others in a directory.Report.
type subclusterReport struct {
	Storage   repair.Status
	Shortages []controller.Shortage
}

// decodedReports holds the reports of one overview, which every request shares until the next.
type decodedReports struct {
	overview     *directory.Overview
	bySubcluster map[control.SubclusterID]subclusterReport
}

// State is one consistent reading of the whole cluster, from which the status and the alarms follow. Taking it calls no peer.
type State struct {
	HasQuorum bool
	Nodes     []client.NodeStatus
	Storage   repair.Status
	Overview  *directory.Overview
	// cutOffNames are the nodes that run and have no quorum.
	cutOffNames []string
	cutLinks    [][2]string
	// crowdedNames are the nodes with mesh.Health.ReducesFeeds.
	crowdedNames []string
	// reorderLimitedNames are the nodes with mesh.Health.LacksReorderMemory.
	reorderLimitedNames []string
	shortages           []controller.Shortage
}

// BuildReport returns this node's report of its subcluster, or nil if the cluster has no other.
func (m *Monitor) BuildReport() *directory.Report {
	self, _ := m.config.Nodes.Get(m.config.Mesh.Self().Node)
	if len(control.ListSubclusters(m.config.Nodes.List())) < 2 {
		return nil
	}
	// The node that reaches most of its subcluster knows most.
	report := &directory.Report{Subcluster: self.Subcluster}
	for _, peer := range m.config.Mesh.Peers() {
		if peer.Reachable {
			report.Rank++
		}
	}
	var err error
	if report.Data, err = json.Marshal(m.readOwnSubcluster()); err != nil {
		m.config.Logger.Error("cannot encode the report of the subcluster", "error", err)
		return nil
	}
	return report
}

func (m *Monitor) readOwnSubcluster() subclusterReport {
	return subclusterReport{Storage: m.config.Recording.Status(), Shortages: m.config.ListShortages()}
}

func (m *Monitor) decodeReports(overview *directory.Overview) map[control.SubclusterID]subclusterReport {
	if cached := m.reports.Load(); cached != nil && cached.overview == overview {
		return cached.bySubcluster
	}
	decoded := &decodedReports{overview, map[control.SubclusterID]subclusterReport{}}
	for _, received := range overview.Reports {
		var report subclusterReport
		if err := json.Unmarshal(received.Data, &report); err != nil {
			m.config.Logger.Error("ignored the report of a subcluster", "subcluster", received.Subcluster, "error", err)
			continue
		}
		if received.IsOutdated {
			report.Storage, report.Shortages = repair.MarkSilent(report.Storage), nil
		}
		decoded.bySubcluster[received.Subcluster] = report
	}
	m.reports.Store(decoded)
	return decoded.bySubcluster
}

// ReadState returns what this node knows now.
func (m *Monitor) ReadState() *State {
	overview := m.config.Directory.GetOverview()
	return m.joinState(overview, m.readOwnSubcluster(), m.decodeReports(overview))
}

// joinState takes the figures of a subcluster with no report as unknown.
func (m *Monitor) joinState(overview *directory.Overview, own subclusterReport, others map[control.SubclusterID]subclusterReport) *State {
	// The failure detector notices the loss of the voters seconds before etcd does, and marks every response from then on.
	state := &State{HasQuorum: m.config.HasQuorum() && !mesh.LacksMostVoters(m.config.Mesh.Self().Node, m.config.Nodes.List(), m.config.Mesh.Links()), shortages: slices.Clone(own.Shortages), Overview: overview}
	nodes := m.config.Nodes.List()
	self, _ := m.config.Nodes.Get(m.config.Mesh.Self().Node)
	storages := []repair.Status{own.Storage}
	for _, subcluster := range control.ListSubclusters(nodes) {
		if subcluster == self.Subcluster {
			continue
		}
		report := others[subcluster]
		storages = append(storages, report.Storage)
		for _, shortage := range report.Shortages {
			if !slices.ContainsFunc(state.shortages, func(known controller.Shortage) bool { return known.Scope == shortage.Scope }) {
				state.shortages = append(state.shortages, shortage)
			}
		}
	}
	state.Storage = repair.MergeStatuses(storages...)
	state.Nodes = m.describeNodes(nodes, state.Storage)
	state.cutLinks = listCutLinks(self.ID, state.Nodes, m.config.Mesh.Peers())
	states := m.config.Mesh.ListNodeStates()
	for _, node := range nodes {
		peer, _ := mesh.FindState(states, node.ID)
		if peer.Reachable && peer.Health.LacksQuorum {
			state.cutOffNames = append(state.cutOffNames, node.Name)
		}
		if peer.Reachable && peer.Health.ReducesFeeds || node.ID == self.ID && m.config.Health().ReducesFeeds {
			state.crowdedNames = append(state.crowdedNames, node.Name)
		}
		if peer.Reachable && peer.Health.LacksReorderMemory || node.ID == self.ID && m.config.Health().LacksReorderMemory {
			state.reorderLimitedNames = append(state.reorderLimitedNames, node.Name)
		}
	}
	return state
}

// describeNodes joins the node table, the failure detector and the storage status.
func (m *Monitor) describeNodes(nodes []control.NodeInfo, storage repair.Status) []client.NodeStatus {
	states, clockOffsets := m.config.Mesh.ListNodeStates(), m.config.Mesh.ClockOffsets()
	stores := make(map[uint16]*repair.NodeStatus, len(storage.Nodes))
	for index := range storage.Nodes {
		stores[storage.Nodes[index].Node] = &storage.Nodes[index]
	}
	unknownStore := &repair.NodeStatus{}
	described := make([]client.NodeStatus, len(nodes))
	for index, info := range nodes {
		peer, _ := mesh.FindState(states, info.ID)
		if info.ID == m.config.Mesh.Self().Node {
			peer = mesh.PeerState{Reachable: true, Health: m.config.Health()}
		}
		store := cmp.Or(stores[uint16(info.ID)], unknownStore)
		node := client.NodeStatus{
			ID: int(info.ID), Name: info.Name, Address: info.APIURL, FailureDomain: info.FailureDomain, Subcluster: int(info.Subcluster),
			Voter: info.Voter, VoterOnly: info.VoterOnly, Draining: info.Draining, Evacuated: store.Evacuated && (info.Draining || !info.VoterOnly),
			Reachable: peer.Reachable, DiskFull: peer.Health.DiskFull && !m.isQuarantined(), DiskStalled: peer.Health.DiskStalled,
			Degraded: peer.Health.Degraded, Stalling: peer.Health.Stalling, BehindCutLink: isBehindCutLink(peer, m.config.Mesh.Links()),
			ClockOffsetMs: clockOffsets[info.ID].Milliseconds(),
		}
		if info.Draining {
			node.EvacuationBlocker, node.EvacuationStuck = store.EvacuationBlocker, store.IsEvacuationStuck
		}
		if peer.Health.StateDiskFailed {
			node.FailedDiskCount++
		}
		for _, disk := range store.Disks {
			node.UsedBytes += disk.RecordedBytes
			node.FreeBytes += disk.FreeBytes
			if disk.Failed || disk.Stalled && !node.DiskStalled || disk.UnreadableFileCount > 0 {
				node.FailedDiskCount++
			}
		}
		described[index] = node
	}
	return described
}

// IsPartial reports whether this node has been cut off from the index nodes for longer than a start takes.
func (s *State) IsPartial() bool { return s.Overview.PartialFor >= minPartialDuration }
