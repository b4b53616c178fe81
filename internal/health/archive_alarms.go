package health

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/archive/driver"
)

// addArchiveFaults gives the server's errors, which name the endpoint and the bucket, only to administrators.
func (l *alarmList) addArchiveFaults(status *driver.Status, nodes []client.NodeStatus, isAdministrator bool) {
	if status == nil {
		return
	}
	addFault := func(kind client.AlarmKind, summary string, getCause func(driver.NodeStatus) string) {
		var names []string
		var detail string
		for _, node := range nodes {
			index := slices.IndexFunc(status.Nodes, func(other driver.NodeStatus) bool { return int(other.Node) == node.ID })
			if index < 0 || getCause(status.Nodes[index]) == "" {
				continue
			}
			if names = append(names, node.Name); isAdministrator && detail == "" {
				detail = " On " + node.Name + ": " + strings.TrimSuffix(getCause(status.Nodes[index]), ".") + "."
			}
		}
		l.add(len(names) > 0, kind, "%s: %s.%s", summary, formatNodeNames(names, nodes), detail)
	}
	addFault(client.AlarmArchiveError, "The archive cannot be used by", func(node driver.NodeStatus) string {
		if !node.Configured {
			return "its configuration has no archive section"
		}
		return node.Error
	})
	addFault(client.AlarmArchiveStalled, "Uploads to the archive have stalled on", func(node driver.NodeStatus) string {
		if !node.Stalled {
			return ""
		}
		return cmp.Or(node.UploadError, "no upload has finished")
	})
	l.add(isAdministrator && status.MissingObjectCount > 0, client.AlarmArchiveMissing, "The archive has %s.",
		english.Plural(int(status.MissingObjectCount), "missing or damaged object", ""))
	l.add(isAdministrator && status.ComparisonOverdue, client.AlarmArchiveComparisonOverdue,
		"The daily comparison of the archive with its index is more than a day overdue, so missing objects may be undetected.")
	l.add(isAdministrator && !status.KeyInBackup, client.AlarmArchiveNoBackup,
		`The archive's key is in no backup, so all footage also stays on the nodes. Run "fieldcam cluster backup".`)
	l.add(isAdministrator && status.AwaitsTakeOver, client.AlarmArchiveTakeOver,
		`This restored cluster deletes nothing that the old one archived. If that one is gone, run "fieldcam archive take-over".`)
}
