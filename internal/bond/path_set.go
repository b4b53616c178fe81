package bond

import (
	"slices"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// pathSet is the part of a Sender that describes its modems.
type pathSet struct {
	// paths are the present paths. pathsByID also keeps removed ones, with their packet numbers.
	paths     []*path
	pathsByID [wire.MaxPaths]*path
	// meteredBackfillAt is when metered paths may carry backfill again.
	meteredBackfillAt media.Instant
}

// AddPath starts using modem. id must be less than wire.MaxPaths.
func (s *Sender) AddPath(now media.Instant, id wire.PathID, modem *Modem) {
	previous := s.pathsByID[id]
	if slices.Contains(s.paths, previous) {
		return
	}
	added := newPath(now, id, modem, &s.tuning)
	modem.paths = append(modem.paths, added)
	if previous != nil {
		// A packet number is an AEAD nonce, so a returning path must not start again from zero.
		added.firstNumber, added.ackedEnd = previous.nextNumber(), previous.nextNumber()
		added.port = previous.port
	}
	s.pathsByID[id], s.paths = added, append(s.paths, added)
}

// RemovePath stops using a modem, and sends what it had in flight on the others.
func (s *Sender) RemovePath(_ media.Instant, id wire.PathID) {
	if index := slices.Index(s.paths, s.pathsByID[id]); index >= 0 {
		removed := s.paths[index]
		removed.reinjectPackets()
		removed.modem.paths = slices.DeleteFunc(removed.modem.paths, func(p *path) bool { return p == removed })
		s.paths = slices.Delete(s.paths, index, index+1)
	}
}
