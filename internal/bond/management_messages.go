package bond

import (
	"slices"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// managementSlots holds the next messages of the management channel. Both follow live frames, and neither is sent twice.
type managementSlots struct {
	// control goes at once on controlPath, and bulk where live frames leave room.
	control, bulk []byte
	controlPath   *path
}

// SelectManagementPath returns the path for SendControlMessage: the previous one while no cheaper one works, so that the
// delays of the answers stay comparable.
func (s *Sender) SelectManagementPath() (id wire.PathID, isUnmetered, isUsable bool) {
	selected := s.management.controlPath
	if !slices.Contains(s.paths, selected) || selected.isStalled || s.isTooLossy(selected) {
		selected = s.findFastestPath()
	}
	if s.management.controlPath = selected; selected == nil {
		return 0, false, false
	}
	for _, p := range s.paths {
		if !p.isStalled && !s.isTooLossy(p) && s.getCost(p) < s.getCost(selected) {
			selected = p
		}
	}
	s.management.controlPath = selected
	return selected.id, selected.modem.config.IsUnmetered, true
}

// CanSendControlMessage reports whether the previous control message has left.
func (s *Sender) CanSendControlMessage() bool { return s.management.control == nil }

// SendControlMessage keeps message, and sends it on the latest result of SelectManagementPath if that still works.
func (s *Sender) SendControlMessage(message []byte) { s.management.control = message }

// CanSendBulkMessage reports whether the previous bulk message has left.
func (s *Sender) CanSendBulkMessage() bool { return s.management.bulk == nil }

// SendBulkMessage keeps message, and sends it ahead of backfill and within the same limits.
func (s *Sender) SendBulkMessage(message []byte) { s.management.bulk = message }

// HasDemand reports whether the camera has a viewer or an open alert, as of the latest ack of any session.
func (s *Sender) HasDemand() bool { return s.feedback.Demand.Has(media.DemandWatched) }

func (s *Sender) scheduleControlMessage() (*path, []byte) {
	message, p := s.management.control, s.management.controlPath
	if s.management.control = nil; message == nil || !slices.Contains(s.paths, p) || p.isStalled {
		return nil, nil
	}
	return p, message
}

func (s *Sender) scheduleBulkMessage(now media.Instant) (*path, []byte) {
	m := &s.management
	if m.bulk == nil {
		return nil, nil
	}
	for _, p := range s.paths {
		if p.isStalled || s.isIneligibleForBackfill(now, p) || s.isTooLossy(p) {
			continue
		}
		sendTime := p.claimSendTime(now, classBackfill, s.tuning.BackfillQueueTarget)
		if s.isPathLimited(now, p) {
			sendTime = max(sendTime, min(s.limiter.nextTrainAt, s.limiter.expiresAt))
		}
		if sendTime > now {
			s.lowerDeadline(sendTime)
			continue
		}
		message := m.bulk
		m.bulk = nil
		s.chargeBackfill(now, p, len(message))
		return p, message
	}
	return nil, nil
}

// A chunk must fit a packet with its header.
const _ = uint(codec.MaxMessageSize - wire.ChunkSize - 64)
