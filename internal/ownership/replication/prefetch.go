package replication

import (
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/prefetch"
)

// PrefetchStreams starts to load the state of cameras, breadth first.
func (r *Replicator) PrefetchStreams(cameras []media.CameraID) {
	streams := make([]*stream, 0, 64)
	for _, camera := range cameras {
		if s := r.streams.Get(camera); s != nil {
			streams = append(streams, s)
			prefetch.Value(s)
		}
	}
	for _, s := range streams {
		prefetch.Value(s.record)
		prefetch.Last(s.pending)
		prefetch.SpareCapacity(s.unsynced, 1)
		prefetch.Last(s.ledger.unacknowledged)
		if frames := s.histories[media.SeriesMain].frames.Items(); len(frames) > 0 {
			prefetch.Value(&frames[0])
			prefetch.Last(frames)
			prefetch.SpareCapacity(frames, 1)
		}
	}
}
