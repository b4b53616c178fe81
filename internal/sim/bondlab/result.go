package bondlab

import (
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/bound"
	"example.com/fieldcam/internal/sim/link"
	"example.com/fieldcam/internal/wire"
)

const fullPacketSize = wire.MaxPlaintextSize + wire.PacketOverhead + link.HeaderSize

// Result accumulates the figures of one or more runs. Live figures cover the watched cameras, each
// with the same weight.
type Result struct {
	FrameCount, OnTimeCount, BoundCount, HeaderBoundCount, OnTimeBytes int
	// WatchedSeconds and CameraSeconds are summed over cameras.
	WatchedSeconds, CameraSeconds               float64
	Delay, PictureAge, ReconnectDelay, AckDelay Distribution
	// FailoverPictureAge holds each camera's peak picture age after each node fault.
	FailoverPictureAge                           Distribution
	VideoBytes, UplinkBytes                      int
	UplinkPacketCount, AckCount, SenderPollCount int
	// UnacknowledgedCount is the number of frames with no durable ack after the drain.
	UnacknowledgedCount int
	DrainTime           time.Duration
	ReorderPeakBytes    int64

	cameraRatios []float64
}

// OnTimeRatio returns the share of frames that were decodable within the live deadline.
func (r *Result) OnTimeRatio() float64 { return float64(r.OnTimeCount) / float64(r.FrameCount) }

// OnTimeBound returns the on-time ratio of an ideal sender.
func (r *Result) OnTimeBound() float64 { return float64(r.BoundCount) / float64(r.FrameCount) }

// HeaderBound is OnTimeBound for a sender that pays for the frame, encryption, UDP and IP headers.
func (r *Result) HeaderBound() float64 { return float64(r.HeaderBoundCount) / float64(r.FrameCount) }

// OnTimeKbps returns the mean on-time video rate of a watched camera.
func (r *Result) OnTimeKbps() float64 { return float64(r.OnTimeBytes) * 8 / 1000 / r.WatchedSeconds }

// OverheadRatio returns the bytes put on the uplinks over the video bytes captured.
func (r *Result) OverheadRatio() float64 { return float64(r.UplinkBytes) / float64(r.VideoBytes) }

// CameraP5OnTimeRatio returns the 5th percentile of the watched cameras' on-time ratios.
func (r *Result) CameraP5OnTimeRatio() float64 {
	if len(r.cameraRatios) == 0 {
		return 0
	}
	slices.Sort(r.cameraRatios)
	return r.cameraRatios[len(r.cameraRatios)/20]
}

// addTotals adds the figures that are known only at the end of a run.
func (c *camera) addTotals() {
	r, measured := c.result, c.schedule.Measured
	frameCount := 0
	for _, frame := range c.frames {
		r.VideoBytes += frame.Size
		frameCount += c.viewer.getWeight(frame.CaptureTime)
	}
	r.CameraSeconds += c.now.Sub(c.plan.Runs[0].Start).Seconds()
	r.UnacknowledgedCount += int(c.unacknowledged.Count())
	r.DrainTime = max(r.DrainTime, c.lastDurableAt.Sub(measured.End))
	if !c.viewer.isWatched {
		return
	}
	c.viewer.sampleUntil(measured.End)
	for _, peak := range c.viewer.failoverPeaks {
		r.FailoverPictureAge.add(peak)
	}
	r.FrameCount += frameCount
	r.OnTimeCount += c.viewer.onTimeCount
	frames := c.plan.ListNominalFrames(measured.End)
	r.BoundCount += bound.CountOnTime(frames, c.plan.Paths, c.viewer.getWeight)
	for index := range frames {
		frames[index].Size = (frames[index].Size + media.FrameHeaderSize) * fullPacketSize / wire.MaxPlaintextSize
	}
	r.HeaderBoundCount += bound.CountOnTime(frames, c.plan.Paths, c.viewer.getWeight)
	r.WatchedSeconds += (measured.End.Sub(measured.Start) - bound.OnTimeLimit).Seconds()
	r.cameraRatios = append(r.cameraRatios, float64(c.viewer.onTimeCount)/float64(frameCount))
}

// Distribution is a histogram of durations. The zero value is empty.
type Distribution struct{ histogram *hdrhistogram.Histogram }

func (d *Distribution) add(value time.Duration) {
	const maxValue = 24 * time.Hour
	if d.histogram == nil {
		d.histogram = hdrhistogram.New(1, maxValue.Milliseconds(), 3)
	}
	_ = d.histogram.RecordValue(min(value, maxValue).Milliseconds()) // The value is within range.
}

// Milliseconds returns the given percentile, or zero with no sample.
func (d *Distribution) Milliseconds(percentile float64) int64 {
	if d.histogram == nil {
		return 0
	}
	return d.histogram.ValueAtPercentile(percentile)
}
