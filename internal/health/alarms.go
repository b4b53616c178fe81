package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/directory"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/timetext"
)

const (
	// copyCount is the number of nodes that must have a frame before it is shown or acknowledged.
	copyCount = 2
	// diskWarningDays leaves administrators the time to order disks.
	diskWarningDays = 14
	// maxClockOffset is far above the error of a clock that NTP sets.
	maxClockOffset = 2 * time.Second
	// minPartialDuration exceeds the time in which a node that starts connects to the index nodes.
	minPartialDuration = 2 * time.Second
	// maxNamedCount is the most nodes or cameras that an alarm names.
	maxNamedCount = 5
	// maxUngroupedCount is the most nodes that an alarm names although they are a whole failure domain.
	maxUngroupedCount = 3
)

// AlarmKinds lists every kind of alarm.
var AlarmKinds = []client.AlarmKind{
	client.AlarmNodeDown, client.AlarmNodeDegraded, client.AlarmQuorumLost, client.AlarmNotSaving, client.AlarmShortage,
	client.AlarmDiskFault, client.AlarmDiskLow, client.AlarmDiskFilling, client.AlarmClock, client.AlarmDeletionPaused,
	client.AlarmArchiveError, client.AlarmArchiveStalled, client.AlarmArchiveMissing, client.AlarmArchiveNoBackup, client.AlarmArchiveTakeOver,
	client.AlarmArchiveComparisonOverdue, client.AlarmNoIndexNode, client.AlarmModemBudget, client.AlarmGatewayDown, client.AlarmLinkCut,
	client.AlarmGatewayCopied, client.AlarmCamerasOffline, client.AlarmWebhookFailing, client.AlarmRolloutStopped,
	client.AlarmQuarantine, client.AlarmClusterSplit, client.AlarmUnappliedChanges,
}

type alarmList []client.Alarm

func (l *alarmList) add(isActive bool, kind client.AlarmKind, format string, arguments ...any) {
	if isActive {
		*l = append(*l, client.Alarm{Kind: kind, Message: fmt.Sprintf(format, arguments...)})
	}
}

// ListAlarms returns the alarms for a user with grant.
func (m *Monitor) ListAlarms(state *State, grant auth.Grant) []client.Alarm {
	alarms := append(m.computeAlarms(grant.Role, state, m.config.Recording.ListRetention()), m.listGatewayAlarms(grant.Role)...)
	alarms = append(append(alarms, listOverviewAlarms(state.Overview, grant)...), m.listRolloutAlarms(grant)...)
	return append(append(alarms, m.listShortageAlarms(state, grant.Role)...), m.listBudgetAlarms(state.Overview, grant)...)
}

func (m *Monitor) computeAlarms(role auth.Role, state *State, rules []retention.Rule) []client.Alarm {
	nodes, storage := state.Nodes, state.Storage
	alarms := alarmList{}
	recovery := ""
	if !state.HasQuorum {
		recovery = m.config.DescribeRecovery()
	}
	alarms.addOutages(nodes, state.HasQuorum, recovery)
	m.addRestoreSteps(&alarms, role)
	alarms.addNodeFaults(nodes)
	alarms.addCutLinks(state.cutLinks)
	alarms.add(state.HasQuorum && len(state.cutOffNames) > 0, client.AlarmNodeDown,
		"Node cut off from the quorum; check its control port: %s.", formatNodeNames(state.cutOffNames, nodes))
	alarms.add(state.IsPartial(), client.AlarmNoIndexNode,
		"This node is cut off from the index nodes. It lacks the states and positions of most cameras, and may lack alerts.")
	alarms.addArchiveFaults(storage.Archive, nodes, role == auth.RoleAdministrator)
	alarms.add(role == auth.RoleAdministrator && storage.DeletionPause != "", client.AlarmDeletionPaused, "%s", storage.DeletionPause)
	if storage.DaysLeft != nil {
		days := *storage.DaysLeft
		alarms.add(days < 1, client.AlarmDiskLow, "The disks will be full in %.1f h. Add storage or set retention.", days*24)
		alarms.add(role == auth.RoleAdministrator && days >= 1 && days <= diskWarningDays && m.keepsFootageFor(days, rules),
			client.AlarmDiskFilling, "The disks will be full in %.1f days. Add storage or set retention.", days)
	}
	return alarms
}

// formatNodeNames lists a few names. Of more, it names the failure domains that are affected whole, and counts what it leaves out.
func formatNodeNames(names []string, nodes []client.NodeStatus) string {
	if len(names) <= maxUngroupedCount {
		return strings.Join(names, ", ")
	}
	namesByDomain := map[string][]string{}
	for _, node := range nodes {
		namesByDomain[node.FailureDomain] = append(namesByDomain[node.FailureDomain], node.Name)
	}
	var parts []string
	others := slices.Clone(names)
	for _, domain := range slices.Sorted(maps.Keys(namesByDomain)) {
		members := namesByDomain[domain]
		if domain != "" && len(members) > 1 && !slices.ContainsFunc(members, func(name string) bool { return !slices.Contains(names, name) }) {
			parts = append(parts, fmt.Sprintf("all %d nodes of %s", len(members), domain))
			others = slices.DeleteFunc(others, func(name string) bool { return slices.Contains(members, name) })
		}
	}
	if len(others) > 0 {
		parts = append(parts, formatSample(others, len(others)))
	}
	return strings.Join(parts, ", ")
}

// formatSample lists the first few of names, which are some of totalCount.
func formatSample(names []string, totalCount int) string {
	names = names[:min(len(names), maxNamedCount)]
	if totalCount > len(names) {
		return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), totalCount-len(names))
	}
	return strings.Join(names, ", ")
}

// listBudgetAlarms names only cameras of the groups of grant.
func (m *Monitor) listBudgetAlarms(overview *directory.Overview, grant auth.Grant) (alarms alarmList) {
	var names []string
	totalCount := 0
	for _, group := range slices.Sorted(maps.Keys(overview.OverBudget)) {
		if grant.Role != auth.RoleAdministrator || !grant.CoversGroup(group) {
			continue
		}
		totalCount += overview.OverBudget[group].Count
		for _, id := range overview.OverBudget[group].IDs {
			if camera := m.config.Fleet.GetCamera(id); camera != nil && grant.CoversGroup(camera.Group) {
				names = append(names, camera.Name)
			}
		}
	}
	alarms.add(len(names) > 0, client.AlarmModemBudget,
		"A modem is past its monthly data budget on: %s. A camera with no other modem uploads only on demand.", formatSample(names, totalCount))
	return alarms
}

// keepsFootageFor reports whether any camera's recordings may go on growing for days.
func (m *Monitor) keepsFootageFor(days float64, rules []retention.Rule) bool {
	groups := m.config.Fleet.CountByGroup()
	for _, rule := range rules {
		if float64(rule.Period) < days*float64(timetext.Day) {
			delete(groups, rule.Group)
		}
	}
	return len(groups) > 0
}

func (l *alarmList) addOutages(nodes []client.NodeStatus, hasQuorum bool, recovery string) {
	var runningCount, writableCount int
	for _, node := range nodes {
		// Cameras return to a draining node only with a quorum.
		if node.Reachable && !node.VoterOnly && (hasQuorum || !node.Draining) {
			runningCount++
			if !node.DiskFull && !node.DiskStalled {
				writableCount++
			}
		}
	}
	effect, exception := "Frames are not being saved", " A camera is live only while both of its nodes are up."
	if runningCount < copyCount {
		effect, exception = "Live video has stopped, and frames are not being saved", ""
	}
	l.add(writableCount < copyCount, client.AlarmNotSaving,
		"%s: fewer than %d nodes can store them. Cameras keep their footage until they can.", effect, copyCount)
	l.add(!hasQuorum, client.AlarmQuorumLost, "Quorum is lost: failover and changes do not work.%s",
		strings.TrimRight(exception+" "+recovery, " "))
}

func (l *alarmList) addNodeFaults(nodes []client.NodeStatus) {
	addFault := func(kind client.AlarmKind, format string, isFaulty func(client.NodeStatus) bool) {
		var names []string
		for _, node := range nodes {
			if isFaulty(node) {
				names = append(names, node.Name)
			}
		}
		l.add(len(names) > 0, kind, format, formatNodeNames(names, nodes))
	}
	addFault(client.AlarmNodeDown, "Node down or unreachable: %s.", func(node client.NodeStatus) bool { return !node.Reachable && !node.BehindCutLink })
	addFault(client.AlarmNodeDegraded, "Node much slower than the others, and out of service until it recovers: %s.",
		func(node client.NodeStatus) bool { return node.Reachable && node.Degraded })
	addFault(client.AlarmNodeDegraded, "Node keeps being paused by its host, so others take its video: %s.",
		func(node client.NodeStatus) bool { return node.Reachable && node.Stalling && !node.Degraded })
	addFault(client.AlarmDiskFault, "A disk is full, stalled or failed on: %s.", func(node client.NodeStatus) bool {
		return node.Reachable && (node.DiskFull || node.DiskStalled || node.FailedDiskCount > 0)
	})
	addFault(client.AlarmClock, "The clock of %s disagrees with the other nodes'. Check the time service on every node.",
		func(node client.NodeStatus) bool {
			return max(node.ClockOffsetMs, -node.ClockOffsetMs) > maxClockOffset.Milliseconds()
		})
}
