package health

import (
	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/auth"
)

// listGatewayAlarms tells dispatchers only of an outage that they notice.
func (m *Monitor) listGatewayAlarms(role auth.Role) (alarms alarmList) {
	names, isTotal := m.config.Gateways.ListOutages()
	alarms.add(isTotal, client.AlarmGatewayDown, "Every gateway is down, so their cameras and callers' links do not work: %s.", formatSample(names, len(names)))
	alarms.add(!isTotal && len(names) > 0 && role == auth.RoleAdministrator, client.AlarmGatewayDown, "Gateway down: %s.", formatSample(names, len(names)))
	copied := m.config.Gateways.ListCopies()
	alarms.add(len(copied) > 0 && role == auth.RoleAdministrator, client.AlarmGatewayCopied,
		"Several hosts run as one gateway, and take cameras from each other: %s.", formatSample(copied, len(copied)))
	return alarms
}
