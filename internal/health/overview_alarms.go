package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/directory"
)

// listOverviewAlarms returns the alarms that the index nodes find. It counts only the cameras of the groups of grant.
func listOverviewAlarms(overview *directory.Overview, grant auth.Grant) (alarms alarmList) {
	groups := slices.DeleteFunc(slices.Collect(maps.Keys(overview.Outages)), func(group string) bool { return !grant.CoversGroup(group) })
	slices.SortFunc(groups, func(a, b string) int { return cmp.Or(overview.Outages[b]-overview.Outages[a], cmp.Compare(a, b)) })
	totalCount := 0
	for index, group := range groups {
		totalCount, groups[index] = totalCount+overview.Outages[group], fmt.Sprintf("%s (%s)", group, humanize.Comma(int64(overview.Outages[group])))
	}
	alarms.add(totalCount > 0, client.AlarmCamerasOffline, "Many cameras went offline within a minute. Still offline: %s, in %s.",
		english.Plural(totalCount, "camera", ""), formatSample(groups, len(groups)))
	failing := overview.FailingWebhooks
	alarms.add(len(failing) > 0 && grant.Role == auth.RoleAdministrator && grant.CoversGroup(auth.AllGroups), client.AlarmWebhookFailing,
		`Events are not reaching these webhooks: %s. "fieldcam webhook list" shows why.`, formatSample(failing, len(failing)))
	return alarms
}
