package api

import (
	"cmp"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/mesh"
)

const (
	largestBacklogCount = 10
	// copyCount is the number of nodes that must store a frame before it is acknowledged.
	copyCount = 2
)

var alarmKinds = []client.AlarmKind{client.AlarmNodeDown, client.AlarmQuorumLost, client.AlarmNotSaving, client.AlarmDiskFault, client.AlarmDiskLow}

func (s *Server) checkLiveness(c *call) error {
	_, err := io.WriteString(c.response, "ok\n")
	return err
}

// checkReadiness does not require a quorum, since streams go on without one.
func (s *Server) checkReadiness(c *call) error {
	self, _ := s.Nodes.Get(s.Mesh.Self().Node)
	reachesPeer := slices.ContainsFunc(s.Mesh.Peers(), func(peer mesh.PeerState) bool { return peer.Reachable })
	switch {
	case s.Health().Stopping:
		return errStopping
	case self.Draining:
		return apierror.Errorf(apierror.Unavailable, "the node is draining")
	case len(s.Nodes.List()) > 1 && !reachesPeer:
		return apierror.Errorf(apierror.Unavailable, "the node reaches no other node")
	}
	return s.checkLiveness(c)
}

func (s *Server) getAlarms(*call) (client.AlarmList, error) {
	return client.AlarmList{Alarms: s.listAlarms(), Addresses: ListAddresses(s.Nodes.List()), Time: s.getClusterTime()}, nil
}

func (s *Server) listAlarms() []client.Alarm {
	storage := s.Recording.Status()
	var downNames, faultyNames []string
	writableCount := 0
	for _, node := range s.describeNodes(storage) {
		isWritable := !node.DiskFull && !node.DiskStalled
		if !node.Reachable {
			downNames = append(downNames, node.Name)
			continue
		}
		if !isWritable || node.FailedDiskCount > 0 {
			faultyNames = append(faultyNames, node.Name)
		}
		if isWritable && !node.VoterOnly {
			writableCount++
		}
	}

	alarms := []client.Alarm{}
	addAlarm := func(isActive bool, kind client.AlarmKind, format string, arguments ...any) {
		if isActive {
			alarms = append(alarms, client.Alarm{Kind: kind, Message: fmt.Sprintf(format, arguments...)})
		}
	}
	addAlarm(writableCount < copyCount, client.AlarmNotSaving, "Frames are not being saved: fewer than %d nodes can store them. Cameras keep their footage until they can.", copyCount)
	addAlarm(!s.HasQuorum(), client.AlarmQuorumLost, "Quorum is lost: running streams go on, but failover and changes do not work.")
	addAlarm(len(downNames) > 0, client.AlarmNodeDown, "Node down or unreachable: %s.", strings.Join(downNames, ", "))
	addAlarm(len(faultyNames) > 0, client.AlarmDiskFault, "A disk is full, stalled or failed on: %s.", strings.Join(faultyNames, ", "))
	if storage.DaysLeft != nil {
		addAlarm(*storage.DaysLeft < 1, client.AlarmDiskLow, "The disks will be full in %.1f h. Add storage or set retention.", *storage.DaysLeft*24)
	}
	return alarms
}

func (s *Server) getStatus(c *call) (client.Status, error) {
	storage := s.Recording.Status()
	status := client.Status{
		Version: s.Version, Time: s.getClusterTime(), HasQuorum: s.HasQuorum(), Alarms: s.listAlarms(), Nodes: s.describeNodes(storage),
		CameraTotals: summarizeCameras(s.describeCameras(c.ctx, s.Fleet.ListCameras(), c.principal.CoversGroup)),
		Storage: client.StorageStatus{
			DaysLeft: storage.DaysLeft, CheckedAt: storage.CheckedAt, RepairComplete: storage.RepairComplete, RepairProgress: storage.RepairProgress,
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
			index, _ := slices.BinarySearchFunc(largest, camera.BacklogBytes, func(other client.Camera, size int64) int { return cmp.Compare(size, other.BacklogBytes) })
			largest = slices.Insert(largest, index, camera)[:min(len(largest)+1, largestBacklogCount)]
		}
	}
	totals.LargestBacklogs = largest
	return totals
}
