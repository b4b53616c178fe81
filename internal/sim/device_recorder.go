package sim

import (
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/emulator"
	"example.com/fieldcam/internal/sim/history"
)

type runSeries struct {
	run    media.RunID
	series media.Series
}

// deviceRecorder writes one device's events to its history. Only the device's event loop calls it.
type deviceRecorder struct {
	device   *history.Device
	emulated *emulator.Device
	// revokeTime is when the revocation of the key is requested, or media.Never.
	revokeTime media.Instant
	// firstFrames holds the index of each agent run's first frame in each series.
	firstFrames map[runSeries]int
	// plannedAlerts are the presses that have yet to happen, and pressedAlerts those with no acknowledgement.
	plannedAlerts []*history.Alert
	pressedAlerts map[core.FrameID]*history.Alert
	findNodeIndex func(id int) int
	// unacknowledgedCount may be read by any goroutine.
	unacknowledgedCount atomic.Int64
}

func newDeviceRecorder(expectedFrameCount int, revokeTime media.Instant, findNodeIndex func(id int) int) *deviceRecorder {
	return &deviceRecorder{
		device:      &history.Device{Series: [media.SeriesCount][]history.Frame{make([]history.Frame, 0, expectedFrameCount)}},
		revokeTime:  revokeTime,
		firstFrames: map[runSeries]int{},

		pressedAlerts: map[core.FrameID]*history.Alert{},
		findNodeIndex: findNodeIndex,
	}
}

func (r *deviceRecorder) newObserver() emulator.Observer {
	return emulator.Observer{
		Observer: core.Observer{
			OnFirstSent: r.recordFirstSend, OnDurable: r.recordAck, OnSession: r.recordSession, OnRefusal: r.recordRefusal,
		},
		OnCapture: r.recordCapture, OnUplink: r.recordUplink, OnRemoteKeyframeRequest: r.recordKeyframeRequest,
		OnMeteredPacket: r.recordMeteredPacket,
	}
}

func (r *deviceRecorder) recordCapture(id core.FrameID, sample core.Sample) {
	series := sample.Track.Series()
	if series == media.SeriesEvent {
		r.pressedAlerts[id], r.plannedAlerts = r.plannedAlerts[0], r.plannedAlerts[1:]
		r.unacknowledgedCount.Add(1)
		return
	}
	if id.Index == 0 {
		r.firstFrames[runSeries{id.Run, series}] = len(r.device.Series[series])
	}
	r.device.Series[series] = append(r.device.Series[series], history.Frame{
		Captured:     sample.Captured,
		FirstSent:    media.Never,
		Acknowledged: media.Never,
		Hash:         history.HashPayload(sample.Payload),
		Size:         int32(len(sample.Payload)),
		Track:        sample.Track,
		IsKeyframe:   sample.Keyframe,
	})
	if series.IsBackfilled() {
		r.unacknowledgedCount.Add(1)
	}
}

// findFrame returns nil for an alert, and for an event that the agent made by itself.
func (r *deviceRecorder) findFrame(id core.FrameID, series media.Series) *history.Frame {
	if series == media.SeriesEvent {
		return nil
	}
	return &r.device.Series[series][r.firstFrames[runSeries{id.Run, series}]+int(id.Index)]
}

func (r *deviceRecorder) recordFirstSend(now media.Instant, id core.FrameID, sequence media.Sequence, _ media.Epoch) {
	if frame := r.findFrame(id, sequence.Series()); frame != nil && frame.FirstSent == media.Never {
		frame.FirstSent, frame.Sequence = now, sequence
	}
}

func (r *deviceRecorder) recordAck(now media.Instant, id core.FrameID, sequence media.Sequence, epoch media.Epoch) {
	if id.Series == media.SeriesEvent && r.pressedAlerts[id] != nil {
		r.pressedAlerts[id].Acknowledged = now
		delete(r.pressedAlerts, id)
		r.unacknowledgedCount.Add(-1)
	}
	if frame := r.findFrame(id, sequence.Series()); frame != nil && frame.Acknowledged == media.Never {
		frame.Acknowledged, frame.Sequence, frame.AckEpoch = now, sequence, epoch
		r.unacknowledgedCount.Add(-1)
	}
}

func (r *deviceRecorder) recordSession(now media.Instant, session core.SessionInfo) {
	r.device.Sessions = append(r.device.Sessions, history.Session{
		Time: now, Epoch: session.Epoch, Owner: session.OwnerProcess, OwnerNode: r.findNodeIndex(int(session.OwnerNode)),
	})
}

func (r *deviceRecorder) recordRefusal(now media.Instant, reason error) {
	r.device.Refusals = append(r.device.Refusals, history.Refusal{Time: now, Reason: reason.Error()})
}

func (r *deviceRecorder) recordUplink(now media.Instant, size int) {
	if now < r.revokeTime {
		r.device.UplinkBytes += int64(size)
	}
}

func (r *deviceRecorder) recordMeteredPacket(now media.Instant, size int) {
	if second := int(now.Sub(0) / time.Second); second < len(r.device.MeteredBytes) {
		r.device.MeteredBytes[second] += int32(size)
	}
}

func (r *deviceRecorder) recordKeyframeRequest(now media.Instant) {
	r.device.KeyframeRequests = append(r.device.KeyframeRequests, now)
}
