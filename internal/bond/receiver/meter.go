package receiver

import (
	"iter"
	"time"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// meterTimeout is the silence after which a path is no longer measured. Its base delay then starts anew, so
// the old frames that follow an outage do not look like a queue.
const meterTimeout = time.Second

// Measurement is what one path carried between two calls of TakeMeasurements.
type Measurement struct {
	ID wire.PathID
	// GapCount counts the packets that followed missing ones.
	PacketCount, GapCount int
	// LinkBytes includes all headers, and the other two none.
	LinkBytes, LiveMainBytes, BackfillBytes int
	// Delay is the standing delay of live video from capture to the edge. It is valid if HasDelay is set.
	Delay    time.Duration
	HasDelay bool
}

type pathMeter struct {
	Measurement
	delay media.DelayMeter
}

func (m *pathMeter) addPacket(payloadSize int) {
	m.PacketCount++
	m.LinkBytes += payloadSize + codec.LinkOverhead
}

// addFragment takes no delay from audio, which waits to fill a packet.
func (m *pathMeter) addFragment(sessionTime time.Duration, fragment *codec.FragmentHeader, size int) {
	series := fragment.Sequence.Series()
	if !fragment.IsLive {
		m.BackfillBytes += size
	} else if series == media.SeriesMain {
		m.LiveMainBytes += size
	}
	if fragment.HasCaptureTime() && (series == media.SeriesMain || series == media.SeriesLow) {
		m.delay.ObserveAge(sessionTime - fragment.EarliestCapture)
	}
}

// DiscardMeasurements starts the measurement of each path anew.
func (r *Receiver) DiscardMeasurements() { clear(r.meters[:]) }

// TakeMeasurements ends the current measurement of each path, and yields those of the paths in use.
func (r *Receiver) TakeMeasurements(now media.Instant) iter.Seq[Measurement] {
	return func(yield func(Measurement) bool) {
		for path, log := range r.paths {
			if log == nil {
				continue
			}
			meter := &r.meters[path]
			if now.Sub(log.lastPacketAt) > meterTimeout {
				*meter = pathMeter{}
				continue
			}
			taken := meter.Measurement
			taken.ID, meter.Measurement = wire.PathID(path), Measurement{}
			if taken.Delay, taken.HasDelay = meter.delay.TakeDelay(now); !yield(taken) {
				return
			}
		}
	}
}
