package api

import (
	"cmp"
	"io"
	"iter"
	"slices"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/mesh"
)

const largestBacklogCount = 10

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
	storage := s.Recording.Status()
	status := client.Status{
		Version:      s.Version,
		Time:         s.getClusterTime(),
		HasQuorum:    s.HasQuorum(),
		Alarms:       s.listAlarms(c.principal.Role),
		Nodes:        s.describeNodes(storage),
		CameraTotals: summarizeCameras(s.describeCameras(c.ctx, s.Fleet.ListCameras(), c.principal.CoversGroup)),
		Archive:      describeArchive(storage.Archive),
		Storage: client.StorageStatus{
			DaysLeft: storage.DaysLeft, CheckedAt: storage.CheckedAt, RepairComplete: storage.RepairComplete,
			RepairProgress:       storage.RepairProgress,
			UnderReplicatedBytes: storage.UnderReplicatedBytes, UnavailableBytes: storage.UnavailableBytes,
		},
	}
	loads := s.Ownership.Loads()
	for index, node := range status.Nodes {
		status.Nodes[index].OwnedCameraCount = loads[mesh.NodeID(node.ID)].Owned
		if node.Reachable {
			status.Storage.UsedBytes += node.UsedBytes
			status.Storage.FreeBytes += node.FreeBytes
		}
	}
	return status, nil
}

func summarizeCameras(cameras iter.Seq[client.Camera]) client.CameraTotals {
	totals := client.CameraTotals{CameraCounts: map[client.CameraState]int{}}
	for _, state := range cameraStates {
		totals.CameraCounts[state] = 0
	}
	largest := make([]client.Camera, 0, largestBacklogCount+1)
	for camera := range cameras {
		totals.CameraCounts[camera.State]++
		totals.BacklogBytes += camera.BacklogBytes
		if camera.SpoolFull {
			totals.FullSpoolCount++
		}
		if camera.BacklogBytes > 0 {
			index, _ := slices.BinarySearchFunc(largest, camera.BacklogBytes,
				func(other client.Camera, size int64) int { return cmp.Compare(size, other.BacklogBytes) })
			largest = slices.Insert(largest, index, camera)[:min(len(largest)+1, largestBacklogCount)]
		}
	}
	totals.LargestBacklogs = largest
	return totals
}
