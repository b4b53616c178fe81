package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.com/fieldcam/client"
)

func init() {
	rootCommand.AddCommand(newClientCommand("status", "Show alarms, nodes, storage, the archive, repair and the largest camera backlogs", cobra.NoArgs,
		showStatus))
}

func showStatus(in invocation) error {
	status, err := in.client.GetStatus(in.ctx)
	if err != nil {
		return err
	}
	return in.printResult(status, func(table textTable) {
		for _, alarm := range status.Alarms {
			table.addRow("ALARM:", alarm.Message)
		}
		addSummaryRows(table, status)
		table.addRow()
		table.addRow("ID", "NODE", "STATE", "VOTER", "DOMAIN", "CAMERAS", "USED", "FREE", "ADDRESS")
		for _, node := range status.Nodes {
			state := joinConditions([]string{"up", "DOWN", "draining", "evacuated", "disk full", "disk stalled", "disk failed", "degraded"},
				node.Reachable, !node.Reachable, node.Draining, node.Evacuated,
				node.DiskFull, node.DiskStalled, node.FailedDiskCount > 0, node.Degraded)
			voter := joinConditions([]string{"yes", "no cameras"}, node.Voter, node.VoterOnly)
			used, free := formatByteCount(node.UsedBytes), formatByteCount(node.FreeBytes)
			if node.UsedBytes+node.FreeBytes == 0 {
				used, free = "", "" // The node has not reported its disks.
			}
			table.addRow(node.ID, node.Name, state, voter, node.FailureDomain, node.OwnedCameraCount, used, free, node.Address)
		}
		if len(status.LargestBacklogs) > 0 {
			table.addRow()
			table.addRow(`Largest backlogs ("fieldcam camera list --sort backlog" lists all):`)
			addCameraRows(table, status.LargestBacklogs...)
		}
	})
}

func addSummaryRows(table textTable, status client.Status) {
	counts, storage := status.CameraCounts, status.Storage
	table.addRow("Version:", status.Version)
	table.addRow("Quorum:", joinConditions([]string{"yes", "LOST"}, status.HasQuorum, !status.HasQuorum))
	table.addRow("Cameras:", fmt.Sprintf(
		"%d live, %d on weak links, %d slowed, %d without video, %d offline, %d never connected, %d revoked, %d unknown",
		counts[client.CameraLive], counts[client.CameraWeakLink], counts[client.CameraRateLimited], counts[client.CameraNoVideo],
		counts[client.CameraOffline], counts[client.CameraNeverConnected], counts[client.CameraRevoked], counts[client.CameraUnknown]))
	table.addRow("Backlog:", fmt.Sprintf("%s on cameras, %d full spools, as last reported",
		formatByteCount(status.BacklogBytes), status.FullSpoolCount))

	timeLeft := "no growth measured"
	if storage.DaysLeft != nil {
		timeLeft = fmt.Sprintf("%.1f days left", *storage.DaysLeft)
	}
	table.addRow("Storage:", fmt.Sprintf("%s used, %s free, %s",
		formatByteCount(storage.UsedBytes), formatByteCount(storage.FreeBytes), timeLeft))
	if status.Archive != nil {
		table.addRow("Archive:", formatArchiveStatus(status.Archive))
	}
	if storage.CheckedAt == 0 {
		table.addRow("Replication:", "not checked yet")
		return
	}
	if !storage.RepairComplete && storage.UnderReplicatedBytes+storage.UnavailableBytes == 0 {
		table.addRow("Replication:", "being checked after a change of nodes")
		return
	}
	repair := fmt.Sprintf("repair at %.0f%%", 100*storage.RepairProgress)
	if storage.RepairComplete {
		repair = "nothing to repair"
	}
	table.addRow("Replication:", fmt.Sprintf("%s under-replicated, %s unavailable, %s",
		formatByteCount(storage.UnderReplicatedBytes), formatByteCount(storage.UnavailableBytes), repair))
}
