package ingest

import (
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
	// Spool and Provisional describe the latest session.
	Spool       media.SpoolID `cbor:"7,keyasint"`
	Provisional bool          `cbor:"8,keyasint,omitempty"`
	// Agent is valid if AgentReportedAt is not zero.
	Agent           wire.AgentStatus `cbor:"9,keyasint"`
	AgentReportedAt media.Timestamp  `cbor:"10,keyasint,omitempty"`
}

// observeFrame ignores a frame with a capture time in the future, which would hide all later ones.
func (s *CameraStatus) observeFrame(now media.Timestamp, frame *media.Frame) {
	if frame.CaptureTime.Sub(now) > connectedTimeout {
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

// Statuses returns the status of every camera that has had a session with this process.
func (s *Service) Statuses() []CameraStatus {
	var statuses []CameraStatus
	for _, sh := range s.shards {
		sh.mutex.Lock()
		now := media.Now()
		clusterTime, _ := s.config.Mesh.ClusterTime()
		for _, c := range sh.cameraList {
			if c.sessionCount > 0 {
				statuses = append(statuses, c.getStatus(now, clusterTime))
			}
		}
		sh.mutex.Unlock()
	}
	return statuses
}

func (c *camera) getStatus(now media.Instant, clusterTime media.Timestamp) CameraStatus {
	status := c.status
	status.Camera, status.Connected, status.LastContact = c.id, c.isConnected, clusterTime.Add(c.lastContactAt.Sub(now))
	return status
}
