package check

import (
	"maps"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/report"
)

// alertTotals keeps acknowledgements and absences apart, because an alert's camera and a console may be on different
// load hosts. Alerts are named by their index in the history, which is the same on all hosts.
type alertTotals struct {
	Delay    report.Distribution
	Acks     map[int]media.Instant
	Absences []alertAbsence
}

// alertAbsence is an alert that a connected console lacked when it ended.
type alertAbsence struct {
	Alert, Console int
	Time           media.Instant
}

// checkConsoles measures the consoles' positions and alerts, and lists the alerts that they lack.
func (c *checker) checkConsoles(revocations map[media.CameraID]revocationTimes) {
	c.Alerts.Acks = map[int]media.Instant{}
	for index, alert := range c.history.Alerts {
		if alert.Acknowledged != media.Never {
			c.Alerts.Acks[index] = alert.Acknowledged
		} else if alert.Camera != 0 && revocations[alert.Camera].revokeRequested == media.Never {
			c.Counts.Alerts.Unacknowledged++
		}
	}
	for _, console := range c.history.Consoles {
		for _, sample := range console.Positions {
			c.PositionAge.Add(sample.Time.Sub(sample.Captured))
		}
		for index, arrival := range console.Alerts {
			c.Alerts.Delay.Add(min(arrival.Time, console.End).Sub(c.history.Alerts[index].Pressed))
			if console.IsConnected && !arrival.IsShown {
				c.Alerts.Absences = append(c.Alerts.Absences, alertAbsence{Alert: index, Console: console.Index, Time: console.End})
			}
		}
	}
}

func (t *alertTotals) merge(other *alertTotals) {
	if t.Acks == nil {
		t.Acks = map[int]media.Instant{}
	}
	maps.Copy(t.Acks, other.Acks)
	t.Absences = append(t.Absences, other.Absences...)
	t.Delay.Merge(&other.Delay)
}

// summarize counts each alert that was acknowledged and is absent from a console once. It replaces an earlier count.
func (t *alertTotals) summarize(result *report.Report) {
	result.Alerts.DelayMs, result.Violations[report.AlertLost] = t.Delay.Summarize(), 0
	delete(result.ViolationExamples, report.AlertLost)
	isCounted := map[int]bool{}
	for _, absence := range t.Absences {
		if ack, isAcknowledged := t.Acks[absence.Alert]; isAcknowledged && ack < absence.Time && !isCounted[absence.Alert] {
			isCounted[absence.Alert] = true
			result.AddViolation(report.AlertLost, "console %d lacks alert %d, %v after its acknowledgement", absence.Console, absence.Alert, absence.Time.Sub(ack))
		}
	}
}
