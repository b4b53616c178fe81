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

// Result accumulates the figures of one or more runs. Live figures are summed over subscriptions.
type Result struct {
	LinkResult
	FrameCount, OnTimeCount, BoundCount, HeaderBoundCount, OnTimeBytes int
	FullRateCount, SwitchCount, AudioFrameCount, AudioOnTimeCount      int
	// WatchedSeconds is the part of FeedSeconds whose frames are counted.
	FeedSeconds, WatchedSeconds, CameraSeconds             float64
	Delay, PictureAge, JoinDelay, ReconnectDelay, AckDelay Distribution
	// FrozenSeconds and DisplayedAge are measured after the viewer's jitter buffer.
	FrozenSeconds float64
	DisplayedAge  Distribution
	// GroupAckDelays is AckDelay by camera group.
	GroupAckDelays map[string]*Distribution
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

// FullRateRatio returns the share of main frames that were on time and displayed.
func (r *Result) FullRateRatio() float64 { return float64(r.FullRateCount) / float64(r.FrameCount) }

// AudioOnTimeRatio returns the share of audio frames that arrived within the live deadline.
func (r *Result) AudioOnTimeRatio() float64 {
	return float64(r.AudioOnTimeCount) / float64(r.AudioFrameCount)
}

// SwitchesPerMinute returns the changes of the displayed track per subscription-minute.
func (r *Result) SwitchesPerMinute() float64 { return float64(r.SwitchCount) * 60 / r.FeedSeconds }

// FrozenRatio returns the share of subscription time in intervals of over 200 ms with no new picture displayed.
func (r *Result) FrozenRatio() float64 { return r.FrozenSeconds / r.FeedSeconds }

// OnTimeBound returns the on-time ratio of an ideal sender.
func (r *Result) OnTimeBound() float64 { return float64(r.BoundCount) / float64(r.FrameCount) }

// HeaderBound is OnTimeBound for a sender that pays for the frame, encryption, UDP and IP headers.
func (r *Result) HeaderBound() float64 { return float64(r.HeaderBoundCount) / float64(r.FrameCount) }

// OnTimeKbps returns the mean on-time video rate of a watched camera.
func (r *Result) OnTimeKbps() float64 { return float64(r.OnTimeBytes) * 8 / 1000 / r.WatchedSeconds }

// OverheadRatio returns the bytes put on the uplinks over the bytes of main video and audio captured.
func (r *Result) OverheadRatio() float64 { return float64(r.UplinkBytes) / float64(r.VideoBytes) }

// CameraP5OnTimeRatio returns the 5th percentile of the watched cameras' on-time ratios.
func (r *Result) CameraP5OnTimeRatio() float64 {
	if len(r.cameraRatios) == 0 {
		return 0
	}
	slices.Sort(r.cameraRatios)
	return r.cameraRatios[len(r.cameraRatios)/20]
}

func (r *Result) addAckDelay(group string, delay time.Duration) {
	if r.GroupAckDelays == nil {
		r.GroupAckDelays = map[string]*Distribution{}
	}
	if r.GroupAckDelays[group] == nil {
		r.GroupAckDelays[group] = &Distribution{}
	}
	r.GroupAckDelays[group].add(delay)
	r.AckDelay.add(delay)
}

// addTotals adds the figures that are known only at the end of a run.
func (c *camera) addTotals() {
	r, measured := c.result, c.schedule.Measured
	r.VideoBytes += c.spooledBytes
	r.CameraSeconds += c.now.Sub(c.plan.Runs[0].Start).Seconds()
	r.UnacknowledgedCount += int(c.unacknowledged.Count())
	r.DrainTime = max(r.DrainTime, c.lastDurableAt.Sub(measured.End))
	earlierFrameCount, earlierOnTimeCount := r.FrameCount, r.OnTimeCount
	var feeds []*feed
	for _, interval := range c.viewer.feeds {
		f := newFeed(c, interval)
		f.measureVideo(r)
		f.measureAudio(r)
		f.measurePictures(r)
		f.measurePlayout(r)
		feeds = append(feeds, f)
	}
	if frameCount := r.FrameCount - earlierFrameCount; frameCount > 0 {
		r.cameraRatios = append(r.cameraRatios, float64(r.OnTimeCount-earlierOnTimeCount)/float64(frameCount))
		c.addBounds(feeds)
	}
}

func (c *camera) addBounds(feeds []*feed) {
	sumWeights := func(captureTime media.Instant) (total int) {
		for _, f := range feeds {
			total += f.getWeight(captureTime)
		}
		return total
	}
	frames := c.plan.ListNominalFrames(c.schedule.Measured.End)
	c.result.BoundCount += bound.CountOnTime(frames, c.plan.Paths, sumWeights)
	for index := range frames {
		frames[index].Size = (frames[index].Size + media.FrameHeaderSize) * fullPacketSize / wire.MaxPlaintextSize
	}
	c.result.HeaderBoundCount += bound.CountOnTime(frames, c.plan.Paths, sumWeights)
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
