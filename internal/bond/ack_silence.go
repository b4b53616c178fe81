package bond

// IsWatched reports whether the newest ack said that the camera has a viewer. A session starts with that assumption.
func (s *Sender) IsWatched() bool { return s.feedback.IsWatched }

// MissesAllAcks reports whether a viewer waits and every path is stalled, so that the owner has probably failed.
func (s *Sender) MissesAllAcks() bool { return s.feedback.IsWatched && s.findFastestPath() == nil }
