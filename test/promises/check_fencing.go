package promises

import (
	"slices"
	"time"
)

const (
	// maxWelcomeDelay bounds the time from the owner's acceptance of a handshake to its session line.
	maxWelcomeDelay = 3 * time.Second
	// maxConnectedAckInterval is the longest time between acknowledgements that proves a connection.
	maxConnectedAckInterval = time.Second
)

func checkEpochs(h *History, report reportFunc) {
	type cameraEpoch struct {
		camera *camera
		epoch  uint32
	}
	owners := map[cameraEpoch]uint64{}
	for d := range h.iterateDevices {
		var highestEpoch uint32
		for _, s := range d.sessions {
			key := cameraEpoch{d.camera, s.epoch}
			if owner, isKnown := owners[key]; !isKnown {
				owners[key] = s.owner
			} else if owner != s.owner {
				report("%v: the owners %d and %d both announced epoch %d", d, owner, s.owner, s.epoch)
			}
			if s.epoch < highestEpoch {
				report("%v accepted epoch %d at %v, after epoch %d", d, s.epoch, s.time, highestEpoch)
			}
			highestEpoch = max(highestEpoch, s.epoch)
		}
	}
	for _, s := range h.subscriptions {
		var highestEpoch uint32
		for _, d := range s.deliveries {
			if d.epoch < highestEpoch {
				report("%v delivered epoch %d at %v, after epoch %d", s, d.epoch, d.time, highestEpoch)
			}
			highestEpoch = max(highestEpoch, d.epoch)
		}
	}
}

// announcements has the time at which a client first saw each epoch of one camera.
type announcements map[uint32]time.Duration

func (a announcements) addEpoch(epoch uint32, seenAt time.Duration) {
	if earliest, isKnown := a[epoch]; !isKnown || seenAt < earliest {
		a[epoch] = seenAt
	}
}

// isStale reports whether an epoch above epoch was announced before sentAt.
func (a announcements) isStale(epoch uint32, sentAt time.Duration) bool {
	for otherEpoch, announcedAt := range a {
		if otherEpoch > epoch && announcedAt < sentAt {
			return true
		}
	}
	return false
}

func (h *History) collectAnnouncements() map[*camera]announcements {
	byCamera := map[*camera]announcements{}
	for _, c := range h.cameras {
		byCamera[c] = announcements{}
	}
	for d := range h.iterateDevices {
		for _, s := range d.sessions {
			byCamera[d.camera].addEpoch(s.epoch, s.time)
		}
	}
	for _, s := range h.subscriptions {
		for _, d := range s.deliveries {
			byCamera[s.camera].addEpoch(d.epoch, d.time)
		}
	}
	return byCamera
}

func checkStaleEpochsAreRefused(h *History, report reportFunc) {
	byCamera := h.collectAnnouncements()
	for f := range h.iterateFrames {
		if f.ackedAt != never && byCamera[f.device.camera].isStale(f.ackEpoch, f.sentAt) {
			report("%v was sent at %v and acknowledged under the stale epoch %d", f, f.sentAt, f.ackEpoch)
		}
	}
	for _, s := range h.subscriptions {
		for _, d := range s.deliveries {
			if f := s.camera.findMatch(d.identity); f != nil && byCamera[s.camera].isStale(d.epoch, f.sentAt) {
				report("%v: %v was sent at %v and delivered under the stale epoch %d", s, f, f.sentAt, d.epoch)
			}
		}
	}
}

func checkRevokedFramesAreRefused(h *History, report reportFunc) {
	checkFrame := func(f *frame, outcome string) {
		if f != nil && f.sentAt > f.device.camera.revokedAt {
			report("%v was sent at %v, after the revocation at %v, and was %s", f, f.sentAt, f.device.camera.revokedAt, outcome)
		}
	}
	for f := range h.iterateFrames {
		if f.ackedAt != never {
			checkFrame(f, "acknowledged")
		}
	}
	for _, s := range h.subscriptions {
		for _, d := range s.deliveries {
			checkFrame(s.camera.findMatch(d.identity), "delivered")
		}
	}
	for _, p := range h.replays {
		for _, replayed := range p.frames {
			checkFrame(p.camera.findMatch(replayed.identity), "replayed")
		}
	}
}

func checkRevokedHandshakesAreRefused(h *History, report reportFunc) {
	for d := range h.iterateDevices {
		for _, s := range d.sessions {
			if s.time-maxWelcomeDelay > d.camera.revokedAt {
				report("%v received a session at %v, after the revocation at %v", d, s.time, d.camera.revokedAt)
			}
		}
	}
}

// checkOnlyRevokedKeysAreCalledRevoked finds a node that answers a handshake before it has caught up.
func checkOnlyRevokedKeysAreCalledRevoked(h *History, report reportFunc) {
	for d := range h.iterateDevices {
		for _, refusedAt := range d.revokedRefusals {
			isEarlierRequest := func(revocation line) bool {
				return revocation.Time <= refusedAt && slices.Contains(revocation.Cameras, d.camera.id)
			}
			if !slices.ContainsFunc(h.revocations, isEarlierRequest) {
				report("%v was refused as revoked at %v, before any revoke request", d, refusedAt)
			}
		}
	}
}

// checkRevocationsSucceed allows a revocation to stay pending only if two nodes never return.
func checkRevocationsSucceed(h *History, report reportFunc) {
	for _, revocation := range h.revocations {
		if revocation.Success == never && h.countFailures(h.run.End, h.run.End) < 2 {
			report("the revocation of cameras %v at %v never succeeded", revocation.Cameras, revocation.Time)
		}
	}
}

func checkClonesAreRefused(h *History, report reportFunc) {
	for d := range h.iterateDevices {
		for _, s := range d.sessions {
			if d.index > 0 && d.camera.devices[0].wasConnected(s.time-maxWelcomeDelay, s.time) {
				report("%v received a session at %v, while device 0 was connected", d, s.time)
			}
		}
	}
}

// wasConnected reports whether d received acknowledgements from before start until after end, with
// no interval above maxConnectedAckInterval.
func (d *device) wasConnected(start, end time.Duration) bool {
	var ackTimes []time.Duration
	for _, f := range d.frames {
		ackTimes = append(ackTimes, f.ackedAt)
	}
	slices.Sort(ackTimes)
	connectedUntil := start - maxConnectedAckInterval
	for _, ackedAt := range ackTimes {
		if ackedAt <= connectedUntil+maxConnectedAckInterval {
			connectedUntil = max(connectedUntil, ackedAt)
		}
	}
	return connectedUntil >= end
}
