package promises

import (
	"fmt"
	"slices"
	"time"
)

// Summary says how much a history exercises, and what single node faults cost the viewers of
// steadyGroup. Overload may cause gaps and delay, and a history does not show overload, so these are
// figures and not violations.
type Summary struct {
	CameraCount, FaultCount, AckCount, DeliveryCount, LiveSampleCount int
	// SteadyGapCount and SteadyPeakAge cover the unlimited subscriptions to steadyGroup, at the times
	// with at most one faulty node.
	SteadyGapCount int
	SteadyPeakAge  time.Duration
	SteadyPeakTime time.Duration
}

func (s Summary) String() string {
	return fmt.Sprintf("%d cameras, %d node faults, %d acknowledgements, %d deliveries; "+
		"steady cameras under single faults: %d gaps, peak picture age %d ms at %.1f s",
		s.CameraCount, s.FaultCount, s.AckCount, s.DeliveryCount,
		s.SteadyGapCount, s.SteadyPeakAge.Milliseconds(), s.SteadyPeakTime.Seconds())
}

// ComputeSummary returns the summary of h.
func (h *History) ComputeSummary() Summary {
	summary := Summary{CameraCount: len(h.cameras), FaultCount: len(h.faults)}
	for f := range h.iterateFrames {
		if f.ackedAt != never {
			summary.AckCount++
		}
	}
	for _, s := range h.subscriptions {
		summary.DeliveryCount += len(s.deliveries)
		summary.LiveSampleCount += len(s.liveSamples)
		if s.camera.group == steadyGroup && !s.isLimited {
			h.addSteadyFigures(&summary, s)
		}
	}
	return summary
}

func (h *History) addSteadyFigures(summary *Summary, s *subscription) {
	for i := 1; i < len(s.deliveries); i++ {
		previous, next := s.deliveries[i-1], s.deliveries[i]
		if len(next.gaps) == 0 {
			continue
		}
		// The missing frames were captured after the previous one, which may have been delivered up to maxStallDuration later.
		start := previous.time
		if f := s.camera.findMatch(previous.identity); f != nil {
			start = max(f.capturedAt, previous.time-maxStallDuration)
		}
		if h.countFailures(start, next.time) < 2 {
			summary.SteadyGapCount++
		}
	}
	pictures := s.listPictures()
	for i := 1; i < len(pictures); i++ {
		capturedAt, replacedAt := pictures[i-1].capturedAt, pictures[i].decodableAt
		// The cached GOP that a join receives is older than the request.
		if capturedAt >= s.start && replacedAt-capturedAt > summary.SteadyPeakAge && h.countFailures(capturedAt, replacedAt) < 2 {
			summary.SteadyPeakAge, summary.SteadyPeakTime = replacedAt-capturedAt, replacedAt
		}
	}
}

// ComputeFrozenRatio recomputes the report's live.frozen_ratio.
func (h *History) ComputeFrozenRatio() float64 {
	const freezeThreshold = 200 * time.Millisecond
	var frozenTime, countedTime time.Duration
	for _, s := range h.subscriptions {
		start, end := max(s.start, h.run.WarmupEnd), s.end
		for _, revocation := range h.revocations {
			if slices.Contains(revocation.Cameras, s.camera.id) {
				end = min(end, revocation.Time)
			}
		}
		if s.isLimited || start >= end {
			continue
		}
		countedTime += end - start
		previous := s.start
		for _, next := range append(s.listPictures(), picture{displayedAt: end}) {
			if next.displayedAt-previous > freezeThreshold {
				frozenTime += max(min(next.displayedAt, end)-max(previous, start), 0)
			}
			previous = next.displayedAt
		}
	}
	return frozenTime.Seconds() / countedTime.Seconds()
}
