package health

import (
	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/auth"
)

func (m *Monitor) listRolloutAlarms(grant auth.Grant) (alarms alarmList) {
	if m.config.ListStoppedRollouts != nil && grant.Role == auth.RoleAdministrator && grant.CoversGroup(auth.AllGroups) {
		ids := m.config.ListStoppedRollouts()
		alarms.add(len(ids) > 0, client.AlarmRolloutStopped,
			`These rollouts have stopped because too many agents failed: %s. "fieldcam fleet upgrade status ID" shows why.`, formatSample(ids, len(ids)))
	}
	return alarms
}
