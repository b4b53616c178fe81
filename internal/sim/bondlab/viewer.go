package bondlab

import (
	"bytes"
	"fmt"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/bound"
)

const (
	sampleInterval = 100 * time.Millisecond
	// clusterDelay stands for relay, replication and fan-out.
	clusterDelay = 8 * time.Millisecond
	// failoverWindow is how long after a node fault a picture age counts toward its peak.
	failoverWindow = 10 * time.Second
)

// viewer checks one camera's deliveries and measures them as a viewer of the whole run would.
type viewer struct {
	camera       *camera
	isWatched    bool
	lastSequence media.Sequence
	lastCapture  media.Instant
	nextSample   media.Instant
	onTimeCount  int
	// reconnects are the camera's returns that no on-time frame has followed yet.
	reconnects []media.Instant
	// failoverPeaks is parallel to cluster.faults.
	failoverPeaks []time.Duration
}

func (v *viewer) observeDelivery(delivery *media.Delivery) error {
	c := v.camera
	frame := c.frames[delivery.Sequence.Counter()]
	switch {
	case !bytes.Equal(delivery.Payload, frame.Payload()):
		return fmt.Errorf("frame %d has a corrupt payload", delivery.Sequence)
	case !delivery.Live:
		return nil
	case delivery.Sequence <= v.lastSequence || delivery.Sequence != v.lastSequence+1 && !frame.IsKeyframe:
		return fmt.Errorf("live frame %d is not decodable after frame %d", delivery.Sequence, v.lastSequence)
	case delivery.EarliestCapture > frame.CaptureTime:
		return fmt.Errorf("frame %d has earliest capture %d, after its capture at %d", delivery.Sequence, delivery.EarliestCapture, frame.CaptureTime)
	}
	now := c.now.Add(clusterDelay)
	delay := now.Sub(frame.CaptureTime)
	v.sampleUntil(now)
	v.lastSequence, v.lastCapture = delivery.Sequence, frame.CaptureTime
	if !v.isWatched || !c.schedule.Measured.Contains(frame.CaptureTime) {
		return nil
	}
	for delay <= bound.OnTimeLimit && len(v.reconnects) > 0 && v.reconnects[0] <= now {
		c.result.ReconnectDelay.add(now.Sub(v.reconnects[0]))
		v.reconnects = v.reconnects[1:]
	}
	if v.getWeight(frame.CaptureTime) == 0 {
		return nil
	}
	c.result.Delay.add(delay)
	if delay <= bound.OnTimeLimit {
		v.onTimeCount++
		c.result.OnTimeBytes += frame.Size
	}
	return nil
}

// getWeight returns 1 for the frames that the on-time ratio counts, else 0.
func (v *viewer) getWeight(captureTime media.Instant) int {
	if measured := v.camera.schedule.Measured; captureTime >= measured.Start && captureTime.Add(bound.OnTimeLimit) < measured.End {
		return 1
	}
	return 0
}

func (v *viewer) sampleUntil(now media.Instant) {
	for index, fault := range v.camera.network.cluster.faults {
		if now >= fault.Start && v.lastCapture < fault.Start.Add(failoverWindow) {
			v.failoverPeaks[index] = max(v.failoverPeaks[index], now.Sub(v.lastCapture))
		}
	}
	for end := min(now, v.camera.schedule.Measured.End); v.isWatched && v.nextSample < end; v.nextSample = v.nextSample.Add(sampleInterval) {
		v.camera.result.PictureAge.add(v.nextSample.Sub(v.lastCapture))
	}
}
