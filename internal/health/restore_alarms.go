package health

import (
	"slices"

	"github.com/dustin/go-humanize/english"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/auth"
)

// isQuarantined also explains why every node reports a full disk in its heartbeats.
func (m *Monitor) isQuarantined() bool {
	return m.config.IsQuarantined != nil && m.config.IsQuarantined()
}

func (m *Monitor) addRestoreSteps(alarms *alarmList, role auth.Role) {
	// Monitoring that predates the quarantine watches only this kind.
	alarms.add(m.isQuarantined() && !slices.ContainsFunc(*alarms, func(alarm client.Alarm) bool { return alarm.Kind == client.AlarmNotSaving }),
		client.AlarmNotSaving, "Frames are not being saved until the cluster is promoted.")
	advice, splitNode := `Unless it is a drill, an administrator must run "fieldcam cluster promote".`, ""
	if m.config.GetSplitNode != nil {
		if splitNode = m.config.GetSplitNode(); splitNode != "" {
			advice = "A second cluster is running, so an administrator must stop one of the two."
		}
	}
	alarms.add(m.isQuarantined(), client.AlarmQuarantine, "This restored cluster is in quarantine: no video is saved, and cameras keep "+
		"their footage until their spools are full. %s", advice)
	if role == auth.RoleAdministrator {
		alarms.add(splitNode != "", client.AlarmClusterSplit, "A restore has split the cluster: %s runs in a second one. Stop the nodes of one of the two, "+
			"delete control/ in their state_directory, and join them to the other.", splitNode)
	}
	if role == auth.RoleAdministrator && m.config.CountUnappliedChanges != nil {
		count := m.config.CountUnappliedChanges()
		alarms.add(count > 0, client.AlarmUnappliedChanges, `The restore has not applied %s made after the backup. Run "fieldcam cluster changes".`,
			english.Plural(count, "change", ""))
	}
}
