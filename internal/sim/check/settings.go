package check

import (
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/report"
)

// settingsTotals accumulates the figures of settings_change events.
type settingsTotals struct {
	ApplyTime      report.Distribution
	UnappliedCount int
}

func (t *settingsTotals) merge(other *settingsTotals) {
	t.ApplyTime.Merge(&other.ApplyTime)
	t.UnappliedCount += other.UnappliedCount
}

func (t *settingsTotals) summarize(result *report.Report) {
	result.Settings = report.Settings{AppliedMs: t.ApplyTime.Summarize(), Unapplied: t.UnappliedCount}
}

func (c *cameraChecker) measureSettingsChanges() {
	for _, change := range c.camera.SettingsChanges {
		if c.Settings.ApplyTime.Add(c.completeAtEnd(change.Applied).Sub(change.Requested)); change.Applied == media.Never {
			c.Settings.UnappliedCount++
		}
	}
}
