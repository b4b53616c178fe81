package shard

import (
	"slices"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// CameraStatus is what a camera's owner last knew of it.
type CameraStatus struct {
	Camera    media.CameraID `cbor:"1,keyasint"`
	Connected bool           `cbor:"2,keyasint,omitempty"`
	// LastContact is the cluster time of the last authenticated packet.
	LastContact media.Timestamp `cbor:"3,keyasint"`
	// LastVideo is the capture time of the newest video frame of either rate, or zero.
	LastVideo media.Timestamp `cbor:"4,keyasint,omitempty"`
	// Position is valid if PositionTime is not zero.
	Position     media.Position  `cbor:"5,keyasint,omitzero"`
	PositionTime media.Timestamp `cbor:"6,keyasint,omitempty"`
	// Spool, Run and Provisional describe the latest session.
	Run         media.RunID   `cbor:"11,keyasint,omitempty"`
	Spool       media.SpoolID `cbor:"7,keyasint"`
	Provisional bool          `cbor:"8,keyasint,omitempty"`
	// Agent is valid if AgentReportedAt is not zero.
	Agent           wire.AgentStatus `cbor:"9,keyasint"`
	AgentReportedAt media.Timestamp  `cbor:"10,keyasint,omitempty"`
	// Epoch, HasSession and Demand are known only on the owner. Epoch is that of the latest session.
	Epoch      media.Epoch  `cbor:"-"`
	HasSession bool         `cbor:"-"`
	Demand     media.Demand `cbor:"-"`
	// OrphanedBytes is this camera's backlog according to the agent of camera OrphanedOn. Only the directory sets them.
	OrphanedBytes int64          `cbor:"-"`
	OrphanedOn    media.CameraID `cbor:"-"`
}

// observeFrame ignores a frame with a capture time in the future, which would hide all later ones.
func (s *CameraStatus) observeFrame(now media.Timestamp, frame *media.Frame) {
	if frame.CaptureTime.Sub(now) > ConnectedTimeout {
		return
	}
	if frame.Track.IsVideo() {
		s.LastVideo = max(s.LastVideo, frame.CaptureTime)
	} else if frame.Track == media.TrackPosition && frame.CaptureTime > s.PositionTime {
		if position, err := media.ParsePosition(frame.Payload); err == nil {
			s.Position, s.PositionTime = position, frame.CaptureTime
		}
	}
}

// observeAgent takes the GPS fix from status too, which is current while main video waits.
func (s *CameraStatus) observeAgent(now media.Timestamp, status wire.AgentStatus) {
	previous := s.Agent
	if details := status.Details; details != nil {
		details.Run, details.UsageRun = s.Run, details.Run
	}
	s.Agent, s.AgentReportedAt = status, now
	s.inheritDetails(&previous)
	if fix := status.Fix; fix != nil {
		s.observeFrame(now, &media.Frame{Track: media.TrackPosition, CaptureTime: fix.Time, Payload: fix.Position})
	}
}

// inheritDetails keeps the details that the same run sent earlier, since most statuses have none.
func (s *CameraStatus) inheritDetails(previous *wire.AgentStatus) {
	if s.Agent.Details != nil || previous.Details == nil || previous.Details.Run != s.Run {
		return
	}
	s.Agent.Details = previous.Details
	if !slices.EqualFunc(s.Agent.Modems, previous.Modems, func(a, b wire.ModemStatus) bool { return a.Name == b.Name }) {
		s.Agent.Details = new(*previous.Details)
		s.Agent.Details.Usage = nil // It is indexed like the previous modems.
	}
}

// ClampTimes replaces the times that a backward step of cluster time has left in the future, where they would
// hide every later report.
func (s *CameraStatus) ClampTimes(now media.Timestamp) {
	for _, field := range []*media.Timestamp{&s.LastContact, &s.LastVideo, &s.PositionTime, &s.AgentReportedAt} {
		if field.Sub(now) > ConnectedTimeout {
			*field = now
		}
	}
}

// AppendStatuses appends the status of each camera that has, or recently had, a session with this shard.
func (s *Shard) AppendStatuses(statuses []CameraStatus, now media.Instant) []CameraStatus {
	clusterTime, _ := s.config.Network.ClusterTime()
	for _, c := range s.cameras {
		if c.hasHadSession() {
			if c.status.ClampTimes(clusterTime); c.session != nil {
				c.status.Epoch = c.session.grant.Epoch
			}
			status := c.status
			status.Connected = c.isConnected
			status.LastContact = clusterTime.Add(c.lastContactAt.Sub(now))
			status.HasSession = c.session != nil
			status.Demand = s.replicator.Status(c.id).Demand
			statuses = append(statuses, status)
		}
	}
	return statuses
}
