package deterministic

import (
	"time"

	"example.com/fieldcam/internal/ownership/record"
)

const (
	operatorRetryInterval = 300 * time.Millisecond
	handOverTimeout       = 5 * time.Second
)

// submitEdit retries edit on random nodes until it succeeds and is not pending, then calls onSuccess.
// Earlier attempts stay in progress, as they do behind abandoned API requests.
func (c *camera) submitEdit(edit record.Edit, onSuccess func()) {
	// editEpoch is the first epoch that has the edit.
	isDone, editEpoch := false, c.getRecord().GetFirstEpoch()
	// An attempt that outlives the operator's request must not undo the operator's next one.
	guardedEdit := func(r *record.Record) (bool, error) {
		if isDone {
			return false, nil
		}
		isChanged, err := edit(r)
		if isChanged {
			editEpoch = max(editEpoch, r.GetFirstEpoch())
		}
		return isChanged, err
	}
	submit := func() bool {
		if n := c.sim.drawNode(); n.isRunning() && !isDone {
			n.process.coordinator.SubmitEdit(n.process.getNow(), c.id, guardedEdit, func(edited *record.Record, err error) {
				if err == nil && len(edited.Unsealed) == 0 && !isDone {
					c.requireEnded(editEpoch, nil, "an edit succeeds")
					isDone = true
					c.sim.scheduleAfter(0, onSuccess)
				}
			})
		}
		return !isDone
	}
	submit()
	c.sim.scheduleEvery(operatorRetryInterval, submit)
}

func (c *camera) revokeKey(onSuccess func()) {
	c.sim.writeTrace("revocation of camera %d starts", c.id)
	c.isChangingKey = true
	c.submitEdit(record.Revoke(c.sim.getClusterTime()), func() {
		c.sim.writeTrace("revocation of camera %d succeeds", c.id)
		c.firstValidGeneration = c.keyGeneration + 1
		c.sim.summary.Revocations++
		onSuccess()
	})
}

// rotateKey issues a new key, restarts the agent with it, and approves the withheld footage.
func (c *camera) rotateKey() {
	c.sim.writeTrace("key rotation of camera %d starts", c.id)
	c.isChangingKey = true
	key := c.key
	key.Private = c.sim.drawKey()
	c.submitEdit(record.RotateKey(c.sim.getClusterTime(), key.Private.Public()), func() {
		c.keyGeneration++
		c.key, c.firstValidGeneration = key, c.keyGeneration
		c.sim.scheduleAfter(c.sim.drawDuration(0, time.Second), func() {
			c.agent.killRun(false)
			c.agent.key, c.agent.keyGeneration = c.key, c.keyGeneration
			c.agent.startRun()
			c.sim.scheduleAfter(c.sim.drawDuration(0, time.Second), func() {
				c.submitEdit(record.ApproveWithheld, func() { c.isChangingKey = false })
			})
		})
	})
}

// stopGracefully hands over the node's cameras, ends its process and then calls onStopped.
func (n *node) stopGracefully(onStopped func()) {
	p, deadline := n.process, n.sim.now.Add(handOverTimeout)
	if p == nil {
		return
	}
	n.sim.writeTrace("node %d is stopping", n.info.ID)
	p.isStopping = true
	n.sim.scheduleEvery(100*time.Millisecond, func() bool {
		if n.process != p {
			return false
		}
		if p.coordinator.Statistics().MemberCameras > 0 && n.sim.now < deadline {
			return true
		}
		n.killProcess(false)
		onStopped()
		return false
	})
}

func (n *node) setDraining(isDraining bool) {
	n.sim.writeTrace("node %d is draining: %v", n.info.ID, isDraining)
	n.info.Draining = isDraining
	n.sim.announceNodeTable()
}

// removeNode models a forced removal. Each process drops its link to the node.
func (n *node) removeNode() {
	n.killProcess(true)
	n.sim.writeTrace("node %d is removed", n.info.ID)
	n.isRemoved = true
	n.sim.announceNodeTable()
}

func (s *Simulation) announceNodeTable() {
	for _, observer := range s.nodes {
		if observer.process != nil {
			observer.process.isViewStale = true
		}
	}
}
