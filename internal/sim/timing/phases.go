// Package timing tells where the time of a run goes: it measures each camera's part in the phases of a run beside
// the least that its links allow, and divides a node's CPU profile by subsystem. docs/simulator.md defines each row.
//
// It does no I/O and starts no goroutine. It imports media, scenario, plan, history, bound and report.
package timing

import (
	"fmt"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/bound"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/report"
)

// cameraTimer measures the phases of one camera.
type cameraTimer struct {
	samples *report.TimeSamples
	history *history.History
	faults  []history.NodeFault
	plan    *plan.Camera
	camera  *history.Camera
	device  *history.Device
	// roundTrip is that of the camera's fastest path.
	roundTrip time.Duration
}

// MeasurePhases returns the samples of all cameras of h, which p has planned.
func MeasurePhases(p *plan.Plan, h *history.History) *report.TimeSamples {
	samples, faults := &report.TimeSamples{}, h.ListNodeFaults()
	for index, camera := range h.Cameras {
		t := cameraTimer{samples: samples, history: h, faults: faults, plan: p.Cameras[index], camera: camera, device: camera.Devices[0]}
		t.roundTrip = 2 * t.plan.Paths[0].MinDelay()
		for _, path := range t.plan.Paths {
			t.roundTrip = min(t.roundTrip, 2*path.MinDelay())
		}
		start := t.plan.Runs[0].Start
		t.addSample("start to first session", 0, start, t.findSessionAfter(start, 0), t.roundTrip)
		t.measureFrames()
		for _, fault := range faults {
			if session := t.device.FindSession(fault.Start); session != nil && slices.Contains(fault.Nodes, session.OwnerNode) && t.plan.IsConnected(fault.Start) {
				t.measureTakeover(fault, session.Epoch)
			}
		}
		t.measureDrain()
	}
	return samples
}

// measureFrames adds the stages of the main frames that someone watched, once for each subscription.
func (t *cameraTimer) measureFrames() {
	if len(t.camera.Subscriptions) == 0 {
		return
	}
	frames := t.device.Series[media.SeriesMain]
	bound.VisitIdealDelays(frames, t.plan.Paths, func(frame *history.Frame, delay time.Duration) {
		for _, subscription := range t.camera.Subscriptions {
			if subscription.IsLimited || frame.Captured < max(subscription.Start, t.history.WarmupEnd) || frame.Captured >= subscription.End {
				continue
			}
			t.samples.IdealDelay.Add(delay)
			t.samples.SendDelay.Add(min(frame.FirstSent, t.history.End).Sub(frame.Captured))
		}
	})
}

// findSessionAfter returns when the first session from start on with an epoch above epoch began, or media.Never.
func (t *cameraTimer) findSessionAfter(start media.Instant, epoch media.Epoch) media.Instant {
	for _, session := range t.device.Sessions {
		if session.Time >= start && session.Epoch > epoch {
			return session.Time
		}
	}
	return media.Never
}

// measureTakeover adds the recovery of a camera whose owner, of the given epoch, fault hit. An agent needs one round trip to miss an
// acknowledgement. After that a picture needs one way, and a session or an acknowledgement another round trip.
func (t *cameraTimer) measureTakeover(fault history.NodeFault, epoch media.Epoch) {
	prefix := fmt.Sprintf("%s at %.0f s to ", fault.Type, fault.Start.Sub(t.history.WarmupEnd).Seconds())
	picture, isWatched, frames := media.Never, false, history.NewFrameIndex(t.camera)
	for _, subscription := range t.camera.Subscriptions {
		if subscription.IsLimited || subscription.Start > fault.Start || subscription.End < fault.Start.Add(2*bound.OnTimeLimit) {
			continue
		}
		isWatched = true
		for _, delivery := range subscription.Deliveries {
			if delivery.Time <= fault.Start || delivery.IsHidden {
				continue
			}
			if frame, _ := frames.Find(delivery.Sequence, delivery.Hash, delivery.IsKeyframe); frame != nil && frame.Track.IsVideo() && frame.Captured > fault.Start {
				picture = min(picture, delivery.Time)
				break
			}
		}
	}
	// An owner that returns in time keeps its camera, and gives no sample of a new session.
	session, name := t.findSessionAfter(fault.Start, epoch), "new session, unwatched"
	if isWatched {
		name = "new session, watched"
		t.addSample(prefix+"first newer picture", fault.Start, fault.Start, picture, t.roundTrip*3/2)
	}
	if session != media.Never {
		t.addSample(prefix+name, fault.Start, fault.Start, session, 2*t.roundTrip)
	}
	if t.plan.IsOnDemand() || fault.Start >= t.history.CaptureEnd {
		return
	}
	ack := media.Never
	for _, frame := range t.device.Series[media.SeriesMain] {
		if frame.Captured > fault.Start {
			ack = min(ack, frame.Acknowledged)
		}
	}
	t.addSample(prefix+"first newer durable ack", fault.Start, fault.Start, ack, 2*t.roundTrip)
}

// measureDrain adds the time until the camera's last acknowledgement. Its limit is the transfer of what was unsent at the end of capture.
func (t *cameraTimer) measureDrain() {
	if t.plan.RevokeTime != media.Never {
		return
	}
	start := t.history.CaptureEnd
	end, unsentBytes := start, 0.0
	for series, frames := range t.device.Series {
		for i := range frames {
			if frame := &frames[i]; media.Series(series).IsBackfilled() {
				if end = max(end, min(frame.Acknowledged, t.history.End)); frame.FirstSent > start {
					unsentBytes += float64(frame.Size)
				}
			}
		}
	}
	transferTime := bound.ComputeTransferTime(t.plan.Paths, unsentBytes, start, end, func(media.Instant) float64 { return 0 })
	t.addSample("end of capture to last durable ack", start, start, end, transferTime+t.roundTrip)
}

// addSample adds an operation to the phase with the given name, which is listed at order.
func (t *cameraTimer) addSample(name string, order, start, end media.Instant, limit time.Duration) {
	end = min(end, t.history.End)
	sample := report.PhaseSample{Duration: end.Sub(start), Limit: limit, Node: -1, Cause: t.findCause(start, end, limit)}
	if session := t.device.FindSession(end); session != nil {
		sample.Node = session.OwnerNode
	}
	t.samples.AddPhaseSample(name, order.Sub(0), sample)
}

// findCause returns the first reason for a slow operation that the history shows.
func (t *cameraTimer) findCause(start, end media.Instant, limit time.Duration) string {
	sessionCount := 0
	for _, session := range t.device.Sessions {
		if start <= session.Time && session.Time <= end {
			sessionCount++
		}
	}
	switch duration := end.Sub(start); {
	case duration <= 2*limit:
		return report.CauseWork
	case slices.ContainsFunc(t.faults, func(fault history.NodeFault) bool { return start < fault.Start && fault.Start < end }):
		return report.CauseFault
	case !t.plan.IsConnected(start) || !t.plan.IsConnected(start.Add(duration/2)) ||
		bound.SumCapacity(t.plan.Paths, start, end) < t.plan.GetNominalRate()*duration.Seconds():
		return report.CauseLinks
	case sessionCount > 1:
		return report.CauseSessions
	default:
		return report.CauseWaiting
	}
}
