package deterministic

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// spoolSyncWindow bounds the age of the frames that a spool loses in a power loss.
const spoolSyncWindow = time.Second

func (c *camera) killAgent(isPowerLoss bool) (restart func()) {
	if isPowerLoss {
		c.exemptCaptures(c.sim.now.Add(-spoolSyncWindow))
	}
	c.agent.killRun(isPowerLoss)
	return c.agent.startRun
}

// rollBackSpool restarts the agent, when the fault ends, on an empty spool or on the spool as it is now.
func (c *camera) rollBackSpool() func() {
	replacement := vfs.NewCrashableMem()
	if c.sim.drawBool(0.5) {
		replacement = cloneAfterCrash(c.agent.fileSystem, false)
	}
	return func() {
		c.agent.killRun(true)
		c.exemptCaptures(0)
		c.agent.fileSystem = replacement
		c.agent.startRun()
	}
}

// startClone runs a second device with the camera's key, half of the time while the first is offline.
func (c *camera) startClone() func() {
	clone, reconnect := newAgent(c), func() {}
	if c.sim.drawBool(0.5) {
		reconnect = raiseCounters(&c.agent.outages)
	}
	clone.startRun()
	return func() {
		reconnect()
		c.sim.scheduleAfter(c.sim.drawDuration(0, time.Second), func() { clone.killRun(false) })
	}
}

// changeKey rotates the key, most often after a revocation.
func (c *camera) changeKey() {
	switch {
	case c.isChangingKey:
	case c.gateways != nil:
		c.gateways.changeSecret()
	case c.sim.drawBool(0.25):
		c.rotateKey()
	default:
		c.revokeKey(func() { c.sim.scheduleAfter(c.sim.drawDuration(500*time.Millisecond, 2*time.Second), c.rotateKey) })
	}
}

// changeKeyUnannounced changes a key while no node hears of another's commits, so that only the seal
// stops the old key.
func (s *Simulation) changeKeyUnannounced(*node) func() {
	counters := []*int{&s.control.announcementLosses}
	for _, n := range s.nodes {
		counters = append(counters, &n.watchStalls)
	}
	s.drawCamera().changeKey()
	return raiseCounters(counters...)
}
