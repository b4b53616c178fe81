package promises

import (
	"fmt"
	"slices"
	"time"
)

// console is one client that followed the alerts.
type console struct {
	id          int
	end         time.Duration
	isConnected bool
	// arrivals has the console_alert line of each alert that the console ever had.
	arrivals map[int]line
}

func (c *console) String() string { return fmt.Sprintf("console %d", c.id) }

func (r *reader) addConsoleLine(l *line) error {
	switch l.Type {
	case "alert":
		r.alerts = append(r.alerts, *l)
	case "console":
		c := &console{id: l.Console, end: l.End, isConnected: l.Connected, arrivals: map[int]line{}}
		r.consolesByID[c.id], r.consoles = c, append(r.consoles, c)
	case "console_alert":
		return updateEntry(r.consolesByID, "console", l.Console, func(c *console) { c.arrivals[l.Alert] = *l })
	}
	return nil
}

// checkAlertsReachConsoles also rejects an alert that a console had and lost, since nobody acknowledges one.
func checkAlertsReachConsoles(h *History, report reportFunc) {
	for _, alert := range h.alerts {
		for _, c := range h.consoles {
			if arrival, hasArrived := c.arrivals[alert.Alert]; c.isConnected && !arrival.Shown && (hasArrived || alert.Ack < c.end) {
				report("%v lacks alert %d of camera %d, pressed at %v (it had it earlier: %t)", c, alert.Alert, alert.Camera, alert.Time, hasArrived)
			}
		}
	}
}

// checkAlertsAreAcknowledged keeps a cluster from satisfying checkAlertsReachConsoles by acknowledging nothing.
func checkAlertsAreAcknowledged(h *History, report reportFunc) {
	for _, alert := range h.alerts {
		isRevoked := slices.ContainsFunc(h.cameras, func(c *camera) bool { return c.id == alert.Camera && c.hasRevokeRequest })
		if alert.Ack == never && !isRevoked {
			report("alert %d of camera %d, pressed at %v, has no durable acknowledgement", alert.Alert, alert.Camera, alert.Time)
		}
	}
}

// checkConsolesReconnect keeps a cluster from satisfying checkAlertsReachConsoles by serving no console.
func checkConsolesReconnect(h *History, report reportFunc) {
	for _, c := range h.consoles {
		if !c.isConnected && h.countFailures(c.end, c.end) < 2 {
			report("%v has no alert stream at %v", c, c.end)
		}
	}
}
