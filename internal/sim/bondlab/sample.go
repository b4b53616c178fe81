package bondlab

import (
	"time"

	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/link"
)

// Sample is the state of one camera at one instant. Rates are in bits per second.
type Sample struct {
	Camera int
	// Time counts from the end of warm-up.
	Time          time.Duration
	PictureAge    time.Duration
	BitrateTarget int
	bond.UplinkStats
	// DurableBytes is the video that has a durable ack.
	DurableBytes int
	BacklogBytes uint64
	Paths        []PathSample
}

// PathSample sets the sender's view of a path beside the link's true state.
type PathSample struct {
	bond.PathStats
	TrueCapacity, QueuedBytes int
}

func (c *camera) takeSample(now media.Instant, index int) Sample {
	sample := Sample{
		Camera:        index,
		Time:          now.Sub(c.schedule.Measured.Start),
		PictureAge:    now.Sub(c.viewer.lastCapture),
		BitrateTarget: c.sender.BitrateTarget(),
		UplinkStats:   c.sender.UplinkStats(now),
		DurableBytes:  c.durableBytes,
		BacklogBytes:  c.countBacklogBytes(),
	}
	for path, stats := range c.sender.AppendPathStats(nil) {
		m := &c.network.modems[path]
		if m.capacity == nil {
			m.capacity = link.NewCapacity(c.plan.Paths[path])
		}
		rate, _ := m.capacity.RateAt(now)
		sample.Paths = append(sample.Paths, PathSample{stats, int(8 * rate), m.link.QueuedBytes(now)})
	}
	return sample
}
