package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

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
		addSiteRows(table, status)
		for _, sentence := range status.Advice {
			table.addRow("Advice:", sentence)
		}
		table.addRow()
		addNodeRows(table, status.Nodes)
		if len(status.LargestBacklogs) > 0 {
			table.addRow()
			table.addRow(`Largest backlogs ("fieldcam camera list --sort backlog" lists all):`)
			addCameraRows(table, status.LargestBacklogs...)
		}
	})
}

// addSiteRows summarizes each failure domain, once one has several nodes.
func addSiteRows(table textTable, status client.Status) {
	type site struct{ nodeCount, upCount, cameraCount int }
	sites, hasSharedDomain := map[string]site{}, false
	for _, node := range status.Nodes {
		totals := sites[node.FailureDomain]
		totals.nodeCount, totals.cameraCount = totals.nodeCount+1, totals.cameraCount+node.OwnedCameraCount
		if node.Reachable || node.BehindCutLink {
			totals.upCount++
		}
		sites[node.FailureDomain], hasSharedDomain = totals, hasSharedDomain || node.FailureDomain != "" && totals.nodeCount > 1
	}
	if !hasSharedDomain {
		return
	}
	for _, domain := range slices.Sorted(maps.Keys(sites)) {
		table.addRow("Domain:", fmt.Sprintf("%s has %d of %d nodes up, and %d cameras",
			cmp.Or(domain, "(none)"), sites[domain].upCount, sites[domain].nodeCount, sites[domain].cameraCount))
	}
}

// addNodeRows groups the nodes by failure domain. It leaves out the columns in which all nodes of a small cluster are equal.
func addNodeRows(table textTable, nodes []client.NodeStatus) {
	hasIndexRole := slices.ContainsFunc(nodes, func(node client.NodeStatus) bool { return !node.Index })
	isDivided := slices.ContainsFunc(nodes, func(node client.NodeStatus) bool { return node.Subcluster != nodes[0].Subcluster })
	addRow := func(before []any, index, subcluster any, after ...any) {
		if hasIndexRole {
			before = append(before, index)
		}
		if isDivided {
			before = append(before, subcluster)
		}
		table.addRow(append(before, after...)...)
	}
	addRow([]any{"ID", "NODE", "STATE", "VOTER"}, "INDEX", "SUBCLUSTER", "DOMAIN", "CAMERAS", "USED", "FREE", "ADDRESS")
	for _, node := range slices.SortedStableFunc(slices.Values(nodes), func(a, b client.NodeStatus) int {
		return cmp.Or(cmp.Compare(a.FailureDomain, b.FailureDomain), cmp.Compare(a.Subcluster, b.Subcluster))
	}) {
		state := joinConditions([]string{"up", "DOWN", "link cut", "draining", "evacuated", "disk full", "disk stalled", "disk failed", "degraded", "stalling"},
			node.Reachable || node.BehindCutLink, !node.Reachable && !node.BehindCutLink, node.BehindCutLink, node.Draining, node.Evacuated,
			node.DiskFull, node.DiskStalled, node.FailedDiskCount > 0, node.Degraded, node.Stalling)
		voter := joinConditions([]string{"yes", "no cameras"}, node.Voter, node.VoterOnly)
		used, free := formatByteCount(node.UsedBytes), formatByteCount(node.FreeBytes)
		if node.UsedBytes+node.FreeBytes == 0 {
			used, free = "", "" // The node has not reported its disks.
		}
		addRow([]any{node.ID, node.Name, state, voter}, joinConditions([]string{"yes"}, node.Index), node.Subcluster,
			node.FailureDomain, node.OwnedCameraCount, used, free, node.Address)
	}
}

func addSummaryRows(table textTable, status client.Status) {
	counts, storage := status.CameraCounts, status.Storage
	table.addRow("Version:", status.Version)
	table.addRow("Quorum:", joinConditions([]string{"yes", "LOST"}, status.HasQuorum, !status.HasQuorum))
	standby := ""
	if counts[client.CameraStandby] > 0 {
		standby = fmt.Sprintf(" %d on demand,", counts[client.CameraStandby])
	}
	table.addRow("Cameras:", fmt.Sprintf(
		"%d live,%s %d on weak links, %d slowed, %d without video, %d offline, %d never connected, %d revoked, %d unknown",
		counts[client.CameraLive], standby, counts[client.CameraWeakLink], counts[client.CameraRateLimited], counts[client.CameraNoVideo],
		counts[client.CameraOffline], counts[client.CameraNeverConnected], counts[client.CameraRevoked], counts[client.CameraUnknown]))
	table.addRow("Backlog:", fmt.Sprintf("%s on cameras, %d full spools, as last reported",
		formatByteCount(status.BacklogBytes), status.FullSpoolCount))
	if status.DeferringCount > 0 {
		table.addRow("One copy:", fmt.Sprintf("%s of that is only on the %d cameras that upload on demand",
			formatByteCount(status.DeferredBytes), status.DeferringCount))
	}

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
	if storage.RepairDeferredBytes > 0 {
		repair += fmt.Sprintf("; %s waits for the nodes that are down, since new video needs the space", formatByteCount(storage.RepairDeferredBytes))
	}
	if storage.SingleDomainBytes > 0 {
		repair += fmt.Sprintf("; %s has both copies in one failure domain", formatByteCount(storage.SingleDomainBytes))
	}
	table.addRow("Replication:", fmt.Sprintf("%s under-replicated, %s unavailable, %s",
		formatByteCount(storage.UnderReplicatedBytes), formatByteCount(storage.UnavailableBytes), repair))
}
