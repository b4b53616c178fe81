package core

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// The agent asks whether its alerts are acknowledged every alertQueryInterval, and every oldAlertQueryInterval once all are
// oldAlertAge old. A camera with an open alert sends live video, beside which the queries cost nothing.
const (
	alertQueryInterval    = 500 * time.Millisecond
	oldAlertQueryInterval = 10 * time.Second
	oldAlertAge           = 10 * time.Minute
	// maxAlertAge ends the queries for an alert that the cluster has lost, as by a restore.
	maxAlertAge = 7 * 24 * time.Hour
)

// ListAlerts returns the newest alerts of this spool, oldest first. The caller must not modify them.
func (c *Core) ListAlerts() []spool.AlertReceipt { return c.spool.Metadata().Alerts }

// editAlerts passes a copy of the list to edit, since callers of ListAlerts and the spool's disk jobs keep the old one.
func (c *Core) editAlerts(edit func([]spool.AlertReceipt) []spool.AlertReceipt) {
	metadata := c.spool.Metadata()
	metadata.Alerts = edit(slices.Clone(metadata.Alerts))
	c.spool.SetMetadata(metadata)
}

// trackAlert follows the capture of each event.
func (c *Core) trackAlert(event *media.Frame, index uint32) {
	if marker, err := media.ParseMarker(event.Payload); err == nil && marker.Kind == media.MarkerAlert {
		raisedAt := c.spool.Resolve(spool.Record{Frame: *event, Index: index}).CaptureTime
		c.editAlerts(func(alerts []spool.AlertReceipt) []spool.AlertReceipt {
			return append(alerts[max(len(alerts)+1-wire.MaxQueriedAlerts, 0):], spool.AlertReceipt{Run: c.run, Index: index, Press: marker.PressID, RaisedAt: raisedAt})
		})
	}
}

// markAlertReceived follows the durable ack of each frame of the event series.
func (c *Core) markAlertReceived(run media.RunID, index uint32, sequence media.Sequence) {
	if position := slices.IndexFunc(c.ListAlerts(), func(a spool.AlertReceipt) bool { return a.Run == run && a.Index == index }); position >= 0 {
		c.nextAlertQueryAt = c.now
		c.editAlerts(func(alerts []spool.AlertReceipt) []spool.AlertReceipt {
			alerts[position].Sequence, alerts[position].ReceivedAt = sequence, c.clock.getClusterTime(c.now)
			return alerts
		})
	}
}

// queryAlerts adds nothing to Core.Deadline, since frames and statuses cause polls.
func (c *Core) queryAlerts(now media.Instant) {
	if now < c.nextAlertQueryAt {
		return
	}
	var query wire.AlertQuery
	c.nextAlertQueryAt = now.Add(oldAlertQueryInterval)
	for _, alert := range c.ListAlerts() {
		age := c.clock.getClusterTime(now).Sub(alert.ReceivedAt)
		if alert.Sequence == 0 || alert.AcknowledgedAt != 0 || age > maxAlertAge {
			continue
		}
		if query.Sequences = append(query.Sequences, alert.Sequence); age < oldAlertAge {
			c.nextAlertQueryAt = now.Add(alertQueryInterval)
		}
	}
	if len(query.Sequences) > 0 {
		c.sender.SendUrgentMessage(query.Encode())
	}
}

func (c *Core) handleAlertAnswer(answer wire.AlertAnswer) {
	for _, acknowledgement := range answer.Alerts {
		position := slices.IndexFunc(c.ListAlerts(), func(a spool.AlertReceipt) bool { return a.Sequence == acknowledgement.Sequence })
		if position >= 0 && c.ListAlerts()[position].AcknowledgedAt == 0 {
			c.editAlerts(func(alerts []spool.AlertReceipt) []spool.AlertReceipt {
				alerts[position].AcknowledgedAt, alerts[position].AcknowledgedBy = acknowledgement.Time, acknowledgement.Actor
				return alerts
			})
		}
	}
}
