package api

import (
	"io"
	"slices"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/directory"
	"example.com/fieldcam/internal/health"
)

func (s *Server) checkLiveness(c *call) error {
	_, err := io.WriteString(c.response, "ok\n")
	return err
}

// checkReadiness does not require a quorum, since streams go on without one.
func (s *Server) checkReadiness(c *call) error {
	self, _ := s.Nodes.Get(s.Mesh.Self().Node)
	switch {
	case s.Health().Stopping:
		return errStopping
	case self.Draining:
		return apierror.Errorf(apierror.Unavailable, "the node is draining")
	case s.isIsolated():
		return errIsolated
	case s.Health().Degraded:
		return apierror.Errorf(apierror.Unavailable, "the node is much slower than the others")
	}
	return s.checkLiveness(c)
}

func (s *Server) getStatus(c *call) (client.Status, error) {
	summary, err := s.Directory.SummarizeFleet(c.ctx, c.principal.Groups)
	if err != nil {
		return client.Status{}, err
	}
	if summary.IsPartial {
		c.markLocalAnswer()
	}
	state := s.Monitor.ReadState()
	storage := state.Storage
	status := client.Status{
		Version:      s.Version,
		Time:         s.getClusterTime(),
		HasQuorum:    state.HasQuorum,
		Alarms:       s.Monitor.ListAlarms(state, c.principal.Grant),
		Nodes:        state.Nodes,
		CameraTotals: describeTotals(summary),
		Archive:      describeArchive(storage.Archive),
		Storage: client.StorageStatus{
			DaysLeft: storage.DaysLeft, CheckedAt: storage.CheckedAt, RepairComplete: storage.RepairComplete,
			RepairProgress:       storage.RepairProgress,
			UnderReplicatedBytes: storage.UnderReplicatedBytes, UnavailableBytes: storage.UnavailableBytes,
			SingleDomainBytes: storage.SingleDomainBytes, RepairDeferredBytes: storage.DeferredBytes,
		},
	}
	status.Advice, status.CriticalDomains = health.AdviseOnLayout(s.Nodes.List())
	loads := s.Ownership.Loads()
	for index, node := range status.Nodes {
		status.Nodes[index].OwnedCameraCount = loads[mesh.NodeID(node.ID)].Owned
		status.Nodes[index].Index = slices.Contains(s.Index.ListIndexNodes(), mesh.NodeID(node.ID))
		if node.Reachable {
			status.Storage.UsedBytes += node.UsedBytes
			status.Storage.FreeBytes += node.FreeBytes
		}
	}
	return status, nil
}

func describeTotals(summary directory.FleetSummary) client.CameraTotals {
	totals := client.CameraTotals{
		CameraCounts: map[client.CameraState]int{}, FullSpoolCount: summary.Totals.FullSpoolCount, BacklogBytes: summary.Totals.BacklogBytes,
		DeferringCount: summary.Totals.DeferringCount, DeferredBytes: summary.Totals.DeferredBytes,
		LargestBacklogs: append([]client.Camera{}, summary.LargestBacklogs...), Partial: summary.IsPartial,
	}
	for index, state := range directory.CameraStates {
		totals.CameraCounts[state] = summary.Totals.CountByState[index]
	}
	return totals
}

func (s *Server) getAlarms(c *call) (client.AlarmList, error) {
	state := s.Monitor.ReadState()
	if state.IsPartial() {
		c.markLocalAnswer()
	}
	return client.AlarmList{
		Alarms: s.Monitor.ListAlarms(state, c.principal.Grant), Addresses: s.Nodes.ListViewerAddresses(),
		Time: s.getClusterTime(), Role: client.Role(c.principal.Role),
	}, nil
}
