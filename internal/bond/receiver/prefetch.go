package receiver

import "example.com/fieldcam/internal/prefetch"

// PrefetchDepth is the longest chain of pointers that HandlePacket follows from a Receiver.
const PrefetchDepth = 3

// PrefetchState starts to load the state that HandlePacket reaches through depth+1 pointers.
func (r *Receiver) PrefetchState(depth int) {
	const maxFrameCount = 3
	newestFrames := r.frames.frames[max(len(r.frames.frames)-maxFrameCount, 0):]
	switch depth {
	case 0:
		for path, log := range r.paths {
			if log != nil {
				prefetch.Value(log)
				prefetch.Value(&r.meters[path])
			}
		}
		prefetch.Last(newestFrames)
		prefetch.Last(r.frames.spareFrames)
		prefetch.Last(r.frames.delivered[0])
		prefetch.Last(r.frames.delivered[1])
	case 1:
		for _, log := range r.paths {
			if log != nil {
				prefetch.Last(log.arrivals.Items())
			}
		}
		for _, frame := range newestFrames {
			prefetch.Value(frame)
		}
		if n := len(r.frames.spareFrames); n > 0 {
			prefetch.Value(r.frames.spareFrames[n-1])
		}
	default:
		for _, frame := range newestFrames {
			prefetch.Last(frame.received.Ranges)
		}
	}
}
