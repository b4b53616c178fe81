package check

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/report"
	"example.com/fieldcam/internal/sim/scenario"
)

// reconnectMargin is how long after its recovery a node may still not answer its peers.
const reconnectMargin = 2 * time.Second

// checkTimelines counts at most one false_gap_state for each timeline. isReplayed tells which of the camera's own
// main frames the final replay returned.
func (c *cameraChecker) checkTimelines(isReplayed []bool) {
	if len(c.camera.Timelines) == 0 {
		return
	}
	storedTimes := map[media.Sequence]media.Timestamp{}
	for _, frame := range c.camera.FinalReplay.Frames {
		storedTimes[frame.Sequence] = frame.CaptureTime
	}
	for _, timeline := range c.camera.Timelines {
		frames := c.camera.Devices[0].Series[media.SeriesMain]
		for i := range frames {
			frame := &frames[i]
			if frame.Track != media.TrackVideo {
				continue
			}
			// The cluster's own capture time of a frame that does not replay is unknown, so its range must cover any valid one.
			captureTime, margin := storedTimes[frame.Sequence], time.Duration(0)
			if !isReplayed[i] {
				captureTime, margin = c.history.Origin.Add(frame.Captured.Sub(0)), maxCaptureTimeError
			}
			index := slices.IndexFunc(timeline.Ranges, func(part history.TimelineRange) bool {
				return part.Start <= captureTime.Add(-margin) && captureTime.Add(margin) < part.End
			})
			if index < 0 {
				continue
			}
			if part := timeline.Ranges[index]; part.State == history.StateSaved && !isReplayed[i] || part.DeniesFootage() && c.isHeldByAnsweringNode(frame, timeline) {
				c.addViolation(report.FalseGapState, timeline.Requested, "node %d's timeline says %q for %v that include sequence %d, captured at %.3f s",
					timeline.Node, part.State, part.End.Sub(part.Start), frame.Sequence, frame.Captured.Sub(c.history.WarmupEnd).Seconds())
				break
			}
		}
	}
}

// isHeldByAnsweringNode reports whether a node that answered the timeline's node provably held frame. The holders after
// the drain may include later repairs. But two nodes had the frame at its acknowledgement, so one of those answered
// if at most one possible holder did not.
func (c *cameraChecker) isHeldByAnsweringNode(frame *history.Frame, timeline *history.Timeline) bool {
	if frame.Acknowledged >= timeline.Requested {
		return false
	}
	if c.history.LacksHoldings {
		return c.canOneCopyAnswer(frame, timeline)
	}
	var answeringCount, silentCount int
	for index, node := range c.history.Nodes {
		isHolder := slices.ContainsFunc(c.camera.Holdings, func(holding history.Holding) bool {
			return holding.Node == index && holding.Sequences.Contains(frame.Sequence)
		})
		switch {
		case hasLostDisk(node, frame.FirstSent):
			silentCount++
		case !isHolder:
		case c.isAnswering(index, timeline):
			answeringCount++
		default:
			silentCount++
		}
	}
	return answeringCount > 0 && silentCount <= 1
}

// canOneCopyAnswer reports whether the nodes that may not have answered, or lost frame, are too few to hold both of its
// copies: one node, or nodes of one site of at least three, between the others of which copies are always spread.
func (c *checker) canOneCopyAnswer(frame *history.Frame, timeline *history.Timeline) bool {
	sites, silentSites, silentCount := map[int]bool{}, map[int]bool{}, 0
	for index, node := range c.history.Nodes {
		sites[node.Site] = true
		if slices.ContainsFunc(node.Faults, func(fault history.Fault) bool { return fault.IsNodeUnknown && fault.Start <= timeline.Answered }) {
			return false
		}
		if hasLostDisk(node, frame.FirstSent) || !c.isAnswering(index, timeline) {
			silentSites[node.Site], silentCount = true, silentCount+1
		}
	}
	return silentCount <= 1 || len(silentSites) == 1 && len(sites) >= 3
}

// hasLostDisk reports whether the node may have lost what it stored from since on.
func hasLostDisk(node *history.Node, since media.Instant) bool {
	return slices.ContainsFunc(node.Faults, func(fault history.Fault) bool {
		return (fault.Disk == scenario.DiskEmpty || fault.Disk == scenario.DiskOld) && fault.End > since
	})
}

// isAnswering reports whether no fault kept the node with the given index from answering the timeline's node.
func (c *checker) isAnswering(index int, timeline *history.Timeline) bool {
	overlaps := func(start, end media.Instant) bool {
		return start <= timeline.Answered && end > timeline.Requested.Add(-reconnectMargin)
	}
	holder, asked := c.history.Nodes[index], c.history.Nodes[timeline.Node]
	for _, fault := range slices.Concat(holder.Faults, asked.Faults) {
		isSameSide := index == timeline.Node || fault.IsSiteWide && holder.Site == asked.Site
		if overlaps(fault.Start, fault.Recovered) && (fault.Type != string(scenario.NodePartition) || !isSameSide) {
			return false
		}
	}
	return !slices.ContainsFunc(c.history.LinkFaults, func(fault *history.LinkFault) bool {
		return overlaps(fault.Start, fault.End) && (fault.Sites == [2]int{holder.Site, asked.Site} || fault.Sites == [2]int{asked.Site, holder.Site})
	})
}
