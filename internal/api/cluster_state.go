package api

import (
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

// clusterState is one consistent reading of the whole cluster, from which the status and the alarms follow. Taking it calls no peer.
type clusterState struct {
	hasQuorum bool
	nodes     []client.NodeStatus
	// cutOffNames are the nodes that run and have no quorum.
	cutOffNames []string
	cutLinks    [][2]string
	storage     repair.Status
	shortages   []controller.Shortage
	overview    *directory.Overview
}

// BuildReport returns this node's report of its subcluster, or nil if the cluster has no other.
func (s *Server) BuildReport() *directory.Report {
	self, _ := s.Nodes.Get(s.Mesh.Self().Node)
	if len(control.ListSubclusters(s.Nodes.List())) < 2 {
		return nil
	}
	// The node that reaches most of its subcluster knows most.
	report := &directory.Report{Subcluster: self.Subcluster}
	for _, peer := range s.Mesh.Peers() {
		if peer.Reachable {
			report.Rank++
		}
	}
	var err error
	if report.Data, err = json.Marshal(s.readOwnSubcluster()); err != nil {
		s.Logger.Error("cannot encode the report of the subcluster", "error", err)
		return nil
	}
	return report
}

func (s *Server) readOwnSubcluster() subclusterReport {
	return subclusterReport{Storage: s.Recording.Status(), Shortages: s.ListShortages()}
}

func (s *Server) decodeReports(overview *directory.Overview) map[control.SubclusterID]subclusterReport {
	if cached := s.reports.Load(); cached != nil && cached.overview == overview {
		return cached.bySubcluster
	}
	decoded := &decodedReports{overview, map[control.SubclusterID]subclusterReport{}}
	for _, received := range overview.Reports {
		var report subclusterReport
		if err := json.Unmarshal(received.Data, &report); err != nil {
			s.Logger.Error("ignored the report of a subcluster", "subcluster", received.Subcluster, "error", err)
			continue
		}
		if received.IsOutdated {
			report.Storage, report.Shortages = repair.MarkSilent(report.Storage), nil
		}
		decoded.bySubcluster[received.Subcluster] = report
	}
	s.reports.Store(decoded)
	return decoded.bySubcluster
}

func (s *Server) readClusterState() *clusterState {
	overview := s.Directory.GetOverview()
	return s.joinClusterState(overview, s.readOwnSubcluster(), s.decodeReports(overview))
}

// joinClusterState takes the figures of a subcluster with no report as unknown.
func (s *Server) joinClusterState(overview *directory.Overview, own subclusterReport, others map[control.SubclusterID]subclusterReport) *clusterState {
	// The failure detector notices the loss of the voters seconds before etcd does, and marks every response from then on.
	state := &clusterState{hasQuorum: !s.lacksQuorum(), shortages: slices.Clone(own.Shortages), overview: overview}
	nodes := s.Nodes.List()
	self, _ := s.Nodes.Get(s.Mesh.Self().Node)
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
	state.storage = repair.MergeStatuses(storages...)
	state.nodes = s.describeNodes(nodes, state.storage)
	state.cutLinks = listCutLinks(self.ID, state.nodes, s.Mesh.Peers())
	states := s.Mesh.ListNodeStates()
	for _, node := range nodes {
		if peer, _ := mesh.FindState(states, node.ID); peer.Reachable && peer.Health.LacksQuorum {
			state.cutOffNames = append(state.cutOffNames, node.Name)
		}
	}
	return state
}

// describeNodes joins the node table, the failure detector and the storage status.
func (s *Server) describeNodes(nodes []control.NodeInfo, storage repair.Status) []client.NodeStatus {
	states, clockOffsets := s.Mesh.ListNodeStates(), s.Mesh.ClockOffsets()
	stores := map[int]repair.NodeStatus{}
	for _, store := range storage.Nodes {
		stores[int(store.Node)] = store
	}
	return convertSlice(nodes, func(info control.NodeInfo) client.NodeStatus {
		peer, _ := mesh.FindState(states, info.ID)
		if info.ID == s.Mesh.Self().Node {
			peer = mesh.PeerState{Reachable: true, Health: s.Health()}
		}
		store := stores[int(info.ID)]
		node := client.NodeStatus{
			ID: int(info.ID), Name: info.Name, Address: info.APIURL, FailureDomain: info.FailureDomain, Subcluster: int(info.Subcluster),
			Voter: info.Voter, VoterOnly: info.VoterOnly, Draining: info.Draining, Evacuated: store.Evacuated && (info.Draining || !info.VoterOnly),
			Reachable: peer.Reachable, DiskFull: peer.Health.DiskFull, DiskStalled: peer.Health.DiskStalled,
			Degraded: peer.Health.Degraded, Stalling: peer.Health.Stalling, BehindCutLink: isBehindCutLink(peer, s.Mesh.Links()),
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
		return node
	})
}
