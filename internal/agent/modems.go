package agent

import (
	"context"
	"path/filepath"

	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/agent/modem"
	"example.com/fieldcam/internal/agent/route"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
)

// cameraModem is one camera's sockets on one modem.
type cameraModem struct {
	*modem.Modem
	// loggedClass is the class of the route that the log last named.
	loggedClass route.Class
	// downSince is when the path was last seen in another state than down.
	downSince, nextProblemLogAt media.Instant
}

// startModems opens the camera's sockets on each modem, unless they are open.
func (c *camera) startModems(ctx context.Context) {
	if c.modemTasks != nil {
		return
	}
	c.modems = nil
	for path, settings := range c.loop.config.Modems {
		added := &cameraModem{downSince: readClock()}
		added.Modem = modem.New(modem.Config{
			Interface:     settings.Interface,
			DSCP:          uint8(c.loop.config.DSCP),
			HostCacheFile: filepath.Join(c.spoolDirectory, "hosts-"+nameModem(settings)+".json"),
			Logger:        c.logger.With("interface", nameModem(settings)),
			OnDatagram: func(port bond.PortIndex, datagram []byte) {
				c.loop.postEvent(ctx, func(now media.Instant) { c.core.HandleDatagram(now, path, port, datagram) })
			},
			OnLinkChange: func(isUp bool) {
				c.loop.postEvent(ctx, func(now media.Instant) {
					c.core.SetPathUp(now, path, isUp)
					c.core.SetBind(now, path, added)
				})
			},
			OnNewRoutes: func() { c.loop.postEvent(ctx, func(media.Instant) { c.core.NoteNewRoutes(path) }) },
			OnPortFailure: func(port bond.PortIndex) {
				c.loop.postEvent(ctx, func(now media.Instant) { c.core.NotePortFailure(now, path, port) })
			},
		})
		c.modems, c.modemTasks = append(c.modems, added), append(c.modemTasks, c.loop.startTask(ctx, added.Run))
	}
}

// reportRoutes adds to status why each modem that is down reaches no node. It logs that, and each change of a route's class.
func (c *camera) reportRoutes(now media.Instant, status *control.Status) {
	for path, m := range c.modems {
		name := status.Modems[path].Name
		if current := c.core.GetRoute(path); current != nil && current.Class != m.loggedClass {
			if m.loggedClass = current.Class; current.Class == route.ClassUDP {
				c.logger.Info("the modem is back on its preferred route", "interface", name, "route", current.String())
			} else {
				c.logger.Warn("the network drops the modem's preferred packets; using a fallback", "interface", name, "route", current.String())
			}
		}
		if status.Modems[path].State != string(bond.PathDown) {
			m.downSince = now
			continue
		}
		problems := m.DescribeProblems()
		if problems == "" {
			continue
		}
		if status.SendErrors[name] = problems; now >= max(m.downSince.Add(contactTimeout), m.nextProblemLogAt) {
			c.logger.Warn("the modem reaches no node", "interface", name, "error", problems)
			m.nextProblemLogAt = now.Add(repeatLogInterval)
		}
	}
}
