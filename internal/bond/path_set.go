package bond

import (
	"slices"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// pathSet is the part of a Sender that describes its modems.
type pathSet struct {
	// paths are those of presentPaths that are not dormant. pathsByID also keeps removed ones, with their packet numbers.
	paths, presentPaths []*path
	pathsByID           [wire.MaxPaths]*path
	// primary carries the messages of an idle sender, or is nil.
	primary *path
	// meteredBackfillAt is when metered paths may carry backfill again.
	meteredBackfillAt media.Instant
}

// AddPath starts using modem. id must be less than wire.MaxPaths.
func (s *Sender) AddPath(now media.Instant, id wire.PathID, modem *Modem) {
	previous := s.pathsByID[id]
	if slices.Contains(s.presentPaths, previous) {
		return
	}
	added := newPath(now, id, modem, &s.tuning)
	modem.paths = append(modem.paths, added)
	if previous != nil {
		// A packet number is an AEAD nonce, so a returning path must not start again from zero.
		added.firstNumber, added.ackedEnd = previous.nextNumber(), previous.nextNumber()
		added.port = previous.port
	}
	s.pathsByID[id], s.presentPaths = added, append(s.presentPaths, added)
	s.listActivePaths()
}

// RemovePath stops using a modem, and sends what it had in flight on the others.
func (s *Sender) RemovePath(_ media.Instant, id wire.PathID) {
	if index := slices.Index(s.presentPaths, s.pathsByID[id]); index >= 0 {
		removed := s.presentPaths[index]
		removed.reinjectPackets()
		removed.modem.paths = slices.DeleteFunc(removed.modem.paths, func(p *path) bool { return p == removed })
		s.presentPaths = slices.Delete(s.presentPaths, index, index+1)
		if s.listActivePaths(); s.primary == removed {
			s.primary = nil
		}
	}
}
