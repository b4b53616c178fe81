package core

import "slices"

type durabilityWaiter struct {
	frame  FrameID
	notify func()
}

// NotifyWhenDurable has NextDatagram call notify once a frame of this run is synced to the spool or acknowledged by the cluster.
func (c *Core) NotifyWhenDurable(frame FrameID, notify func()) {
	c.durabilityWaiters = append(c.durabilityWaiters, durabilityWaiter{frame, notify})
}

func (c *Core) notifyDurabilityWaiters() {
	c.durabilityWaiters = slices.DeleteFunc(c.durabilityWaiters, func(waiter durabilityWaiter) bool {
		isDurable := c.spool.IsDurable(waiter.frame.Series, waiter.frame.Index)
		if isDurable {
			waiter.notify()
		}
		return isDurable
	})
}
