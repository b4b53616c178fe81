package check

import (
	"fmt"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/report"
)

type announcement struct {
	epoch media.Epoch
	time  media.Instant
}

// checkEpochs finds epoch conflicts, counts epoch changes and collects the announcements.
func (c *cameraChecker) checkEpochs() {
	owners := map[media.Epoch]uint64{}
	for deviceIndex, device := range c.camera.Devices {
		var highest media.Epoch
		for i, session := range device.Sessions {
			c.addAnnouncement(session.Epoch, session.Time)
			if owner, isKnown := owners[session.Epoch]; !isKnown {
				owners[session.Epoch] = session.Owner
			} else if owner != session.Owner {
				c.addViolation(report.EpochConflict, session.Time, "owners %d and %d both announced epoch %d", owner, session.Owner, session.Epoch)
			}
			if session.Epoch < highest {
				c.addViolation(report.EpochConflict, session.Time, "the agent accepted epoch %d after epoch %d", session.Epoch, highest)
			}
			if deviceIndex == 0 && i > 0 && session.Epoch != device.Sessions[i-1].Epoch && session.Time >= c.history.WarmupEnd {
				c.Counts.Reconnect.EpochChanges++
			}
			highest = max(highest, session.Epoch)
		}
	}
	for _, subscription := range c.camera.Subscriptions {
		c.checkDeliveredEpochs(subscription)
	}
}

func (c *cameraChecker) checkDeliveredEpochs(subscription *history.Subscription) {
	var highest media.Epoch
	for _, delivery := range subscription.Deliveries {
		if delivery.Epoch > highest {
			highest = delivery.Epoch
			c.addAnnouncement(delivery.Epoch, delivery.Time)
		} else if delivery.Epoch < highest {
			c.addViolation(report.EpochConflict, delivery.Time, "viewer %d received epoch %d after epoch %d", subscription.Viewer, delivery.Epoch, highest)
		}
	}
}

func (c *cameraChecker) addAnnouncement(epoch media.Epoch, instant media.Instant) {
	for i, known := range c.announcements {
		if known.epoch == epoch {
			c.announcements[i].time = min(known.time, instant)
			return
		}
	}
	c.announcements = append(c.announcements, announcement{epoch, instant})
}

// checkFencing checks a frame that the cluster acknowledged or delivered under epoch.
func (c *cameraChecker) checkFencing(frame *history.Frame, outcome string, epoch media.Epoch) {
	for _, newer := range c.announcements {
		if newer.epoch > epoch && newer.time < frame.FirstSent {
			c.flagFrame(report.StaleEpochFrame, frame, fmt.Sprintf("was first sent %v after epoch %d was announced, and %s under epoch %d",
				frame.FirstSent.Sub(newer.time), newer.epoch, outcome, epoch))
		}
	}
	c.checkRevocation(frame, outcome)
}

// checkRevocation checks a frame that the cluster acknowledged, delivered or replayed.
func (c *cameraChecker) checkRevocation(frame *history.Frame, outcome string) {
	if frame.FirstSent > c.revokeSucceeded {
		c.flagFrame(report.RevokedFrame, frame, fmt.Sprintf("was first sent %v after the revocation, and %s", frame.FirstSent.Sub(c.revokeSucceeded), outcome))
	}
}
