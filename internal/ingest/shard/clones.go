package shard

import (
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// restartTimeout is how long a run must be silent before another run of its spool replaces it.
// Two runs that both keep sending are copies of one disk.
const restartTimeout = time.Second

// waitPeriod is an unbroken period, within one epoch, in which Hellos have waited for a decision.
type waitPeriod struct {
	epoch      media.Epoch
	start, end media.Instant
}

// extend starts a new period after an epoch change, or after a break such as a pause of this node.
func (w *waitPeriod) extend(now media.Instant, epoch media.Epoch) {
	if epoch != w.epoch || now.Sub(w.end) > restartTimeout {
		w.epoch, w.start = epoch, now
	}
	w.end = now
}

// mayReplaceSession decides between agents that hold the same key. The enrolled spool always wins.
func (c *camera) mayReplaceSession(hello wire.Hello) bool {
	record := c.entry.record
	isEnrolled := hello.Spool == record.EnrolledSpool || record.EnrolledSpool == 0
	silence := c.shard.now.Sub(c.lastContactAt)
	// A pause or partition of this node also raises silence, so hasWaited gives the enrolled agent time to reconnect.
	hasWaited := c.shard.now.Sub(c.wait.start) > ConnectedTimeout
	switch {
	case c.session == nil:
		// A provisional run that was live when its epoch ended has waited already.
		return isEnrolled || hasWaited || c.shard.replicator.IsLastLiveRun(c.id, hello.Run)
	case c.session.hello.Run == hello.Run:
		return true
	case c.session.hello.Spool == hello.Spool && c.session.isIdle:
		return silence > restartTimeout+wire.HeartbeatInterval
	case c.session.hello.Spool == hello.Spool:
		return silence > restartTimeout
	default:
		return isEnrolled || silence > ConnectedTimeout && hasWaited
	}
}

// isFenced reports whether spool is not the enrolled one while another epoch may be running. An agent is in one epoch
// at a time, so at most one epoch gets frames if each admits only the enrolled spool.
func (c *camera) isFenced(spool media.SpoolID) bool {
	record := c.entry.record
	return record.AdmitsOnlyEnrolledSpool(!c.shard.lacksQuorum) && spool != record.EnrolledSpool
}

// shouldRejectHello reports whether the current session is active enough to refuse hello.
func (c *camera) shouldRejectHello(hello wire.Hello) bool {
	switch {
	case c.session == nil:
		return false
	case c.session.hello.Spool == hello.Spool:
		return c.lastContactAt.Sub(c.wait.start) > restartTimeout
	default:
		return c.shard.now.Sub(c.lastContactAt) <= ConnectedTimeout
	}
}
