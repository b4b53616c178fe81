package api

import (
	"fmt"
	"strings"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/recording"
	"example.com/fieldcam/internal/timetext"
)

const (
	// copyCount is the number of nodes that must have a frame before it is shown or acknowledged.
	copyCount = 2
	// diskWarningDays leaves administrators the time to order disks.
	diskWarningDays = 14
	// maxClockOffset is far above the error of a clock that NTP sets.
	maxClockOffset = 2 * time.Second
)

var alarmKinds = []client.AlarmKind{
	client.AlarmNodeDown, client.AlarmNodeDegraded, client.AlarmQuorumLost, client.AlarmNotSaving, client.AlarmShortage,
	client.AlarmDiskFault, client.AlarmDiskLow, client.AlarmDiskFilling, client.AlarmClock, client.AlarmDeletionPaused,
	client.AlarmArchiveError, client.AlarmArchiveStalled, client.AlarmArchiveMissing, client.AlarmArchiveNoBackup, client.AlarmArchiveTakeOver,
	client.AlarmArchiveComparisonOverdue,
}

type alarmList []client.Alarm

func (l *alarmList) add(isActive bool, kind client.AlarmKind, format string, arguments ...any) {
	if isActive {
		*l = append(*l, client.Alarm{Kind: kind, Message: fmt.Sprintf(format, arguments...)})
	}
}

func (s *Server) getAlarms(c *call) (client.AlarmList, error) {
	return client.AlarmList{
		Alarms: s.listAlarms(c.principal.Role), Addresses: ListAddresses(s.Nodes.List()), Time: s.getClusterTime(), Role: client.Role(c.principal.Role),
	}, nil
}

// listAlarms returns the alarms for a user of role.
func (s *Server) listAlarms(role auth.Role) []client.Alarm {
	return append(s.computeAlarms(role, s.Recording.Status(), s.Recording.ListRetention()), s.listShortageAlarms(role)...)
}

func (s *Server) computeAlarms(role auth.Role, storage recording.Status, rules []recording.RetentionRule) []client.Alarm {
	nodes := s.describeNodes(storage)
	alarms := alarmList{}
	alarms.addOutages(nodes, s.HasQuorum(), s.DescribeRecovery())
	alarms.addNodeFaults(nodes)
	cutOff := s.listPeersWithoutQuorum()
	alarms.add(s.HasQuorum() && len(cutOff) > 0, client.AlarmNodeDown,
		"Node cut off from the quorum; check its control port: %s.", strings.Join(cutOff, ", "))
	alarms.addArchiveFaults(storage.Archive, nodes, role == administrator)
	alarms.add(role == administrator && storage.DeletionPause != "", client.AlarmDeletionPaused, "%s", storage.DeletionPause)
	if storage.DaysLeft != nil {
		days := *storage.DaysLeft
		alarms.add(days < 1, client.AlarmDiskLow, "The disks will be full in %.1f h. Add storage or set retention.", days*24)
		alarms.add(role == administrator && days >= 1 && days <= diskWarningDays && s.keepsFootageFor(days, rules),
			client.AlarmDiskFilling, "The disks will be full in %.1f days. Add storage or set retention.", days)
	}
	return alarms
}

func (s *Server) listPeersWithoutQuorum() (names []string) {
	for _, peer := range s.Mesh.Peers() {
		if node, exists := s.Nodes.Get(peer.Member.Node); exists && peer.Reachable && peer.Health.LacksQuorum {
			names = append(names, node.Name)
		}
	}
	return names
}

// keepsFootageFor reports whether any camera's recordings may go on growing for days.
func (s *Server) keepsFootageFor(days float64, rules []recording.RetentionRule) bool {
	groups := s.Fleet.CountByGroup()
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
		l.add(len(names) > 0, kind, format, strings.Join(names, ", "))
	}
	addFault(client.AlarmNodeDown, "Node down or unreachable: %s.", func(node client.NodeStatus) bool { return !node.Reachable })
	addFault(client.AlarmNodeDegraded, "Node much slower than the others, and out of service until it recovers: %s.",
		func(node client.NodeStatus) bool { return node.Reachable && node.Degraded })
	addFault(client.AlarmDiskFault, "A disk is full, stalled or failed on: %s.", func(node client.NodeStatus) bool {
		return node.Reachable && (node.DiskFull || node.DiskStalled || node.FailedDiskCount > 0)
	})
	addFault(client.AlarmClock, "The clock of %s disagrees with the other nodes'. Check the time service on every node.",
		func(node client.NodeStatus) bool {
			return max(node.ClockOffsetMs, -node.ClockOffsetMs) > maxClockOffset.Milliseconds()
		})
}
