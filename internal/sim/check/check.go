// Package check computes a report's figures and violations from a history. docs/history.md states
// each rule.
//
// It does no I/O and starts no goroutine. It imports media, history, report and bound.
package check

import (
	"fmt"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/report"
)

// BoundFunc returns the total weight of the frames that an ideal sender would deliver on time from
// the camera with the given index; see bound.CountOnTime.
type BoundFunc func(cameraIndex int, getWeight func(captureTime media.Instant) int) int

// checker checks one history.
type checker struct {
	*Totals
	history *history.History
	faults  []history.NodeFault
}

// cameraChecker checks one camera.
type cameraChecker struct {
	*checker
	camera *history.Camera
	group  *groupTotals
	frames *history.FrameIndex
	revocationTimes
	// announcements holds the first instant at which any client learned of each epoch.
	announcements []announcement
	// flagged holds the violations that count once for each captured frame.
	flagged map[frameViolation]bool
}

// revocationTimes are media.Never for a camera that was not revoked. Figures leave a camera out
// from revokeRequested on.
type revocationTimes struct{ revokeRequested, revokeSucceeded media.Instant }

type frameViolation struct {
	frame     *history.Frame
	violation report.Violation
}

// Evaluate returns the figures and violations that follow from h.
func Evaluate(h *history.History, countBound BoundFunc) *Totals {
	c := &checker{Totals: NewTotals(), history: h, faults: h.ListNodeFaults()}
	c.CameraCount, c.SiteTrafficBytes = len(h.Cameras), h.SiteTrafficBytes
	revocations := c.measureRevocations()
	for index, camera := range h.Cameras {
		cameraCheck := &cameraChecker{
			checker:         c,
			camera:          camera,
			group:           c.ensureGroup(camera.Group),
			frames:          history.NewFrameIndex(camera),
			revocationTimes: revocations[camera.ID],
			flagged:         map[frameViolation]bool{},
		}
		cameraCheck.checkEpochs()
		cameraCheck.checkRecording()
		cameraCheck.measureReconnects()
		cameraCheck.checkFootageRequests()
		cameraCheck.measureIdleRate()
		cameraCheck.measureSettingsChanges()
		cameraCheck.checkSubscriptions(func(getWeight func(media.Instant) int) int { return countBound(index, getWeight) })
	}
	c.checkNodes()
	c.checkConsoles(revocations)
	c.Counts.Bottleneck.Utilization = h.BottleneckUtilization
	for _, cell := range h.Cells {
		c.Counts.Cells[cell.Name] = report.Cell{Utilization: cell.Utilization}
	}
	return c.Totals
}

func (c *checker) measureRevocations() map[media.CameraID]revocationTimes {
	times := map[media.CameraID]revocationTimes{}
	for _, camera := range c.history.Cameras {
		times[camera.ID] = revocationTimes{media.Never, media.Never}
	}
	for _, revocation := range c.history.Revocations {
		c.RevokeCall.Add(c.completeAtEnd(revocation.Succeeded).Sub(revocation.Requested))
		for _, id := range revocation.Cameras {
			times[id] = revocationTimes{min(times[id].revokeRequested, revocation.Requested), min(times[id].revokeSucceeded, revocation.Succeeded)}
		}
	}
	return times
}

func (c *checker) checkNodes() {
	duration := c.history.CaptureEnd.Sub(c.history.WarmupEnd)
	for index, node := range c.history.Nodes {
		c.Counts.Nodes = append(c.Counts.Nodes, report.Node{
			Site: node.Site, PeakRSSMiB: report.ToMiB(node.PeakRSSBytes),
			Cores: node.CPUTime.Seconds() / duration.Seconds(), FinalCores: node.FinalCPUTime.Seconds() / min(duration, history.FinalWindow).Seconds(),
		})
		if node.PeakRSSBytes > c.history.NodeMemoryBytes {
			c.Counts.AddViolation(report.MemoryBudget, "node %d: RSS reached %.0f MiB", index, report.ToMiB(node.PeakRSSBytes))
		}
		for _, crash := range node.Crashes {
			c.Counts.AddViolation(report.NodeCrash, "node %d: %s", index, crash.Reason)
		}
	}
}

// completeAtEnd returns completion, or the end of the run for an operation that never completed.
func (c *checker) completeAtEnd(completion media.Instant) media.Instant {
	if completion == media.Never {
		return c.history.End
	}
	return completion
}

// isCounted reports whether the figures cover this camera at instant.
func (c *cameraChecker) isCounted(instant media.Instant) bool {
	return c.history.IsMeasured(instant) && instant < c.revokeRequested
}

// measureOperation records an operation that began at start, if the figures cover start. One that
// never completed lasts until the camera's revocation or the end of the run.
func (c *cameraChecker) measureOperation(durations *report.Distribution, start, completion media.Instant) {
	if completion == media.Never {
		completion = c.completeAtEnd(c.revokeRequested)
	}
	if c.isCounted(start) {
		durations.Add(completion.Sub(start))
	}
}

// addViolation counts a violation at instant. The example gives the time as a scenario's at_s does.
func (c *cameraChecker) addViolation(violation report.Violation, instant media.Instant, format string, arguments ...any) {
	c.Counts.AddViolation(violation, "camera %d at %.3f s: %s", c.camera.ID, instant.Sub(c.history.WarmupEnd).Seconds(), fmt.Sprintf(format, arguments...))
}

// flagFrame counts a violation at most once for frame.
func (c *cameraChecker) flagFrame(violation report.Violation, frame *history.Frame, description string) {
	if key := (frameViolation{frame, violation}); !c.flagged[key] {
		c.flagged[key] = true
		c.addViolation(violation, frame.Captured, "sequence %d %s", frame.Sequence, description)
	}
}
