package report

import (
	"cmp"
	"maps"
)

// MergeCounts adds the report of other cameras, from another load host, except for the ratios and
// percentiles. The simulator's lag is that of the worst host.
func (r *Report) MergeCounts(other *Report) {
	cpuCount := r.Run.CPUCount
	r.Run = other.Run
	r.Run.CPUCount += cpuCount
	maps.Copy(r.Cells, other.Cells)
	r.Bottleneck = cmp.Or(r.Bottleneck, other.Bottleneck)
	r.Join.KeyframeRequests += other.Join.KeyframeRequests
	r.Reconnect.EpochChanges += other.Reconnect.EpochChanges
	r.Recording.add(other.Recording.FrameCounts)
	r.Recording.WholeRun.add(other.Recording.WholeRun)
	r.Recording.DrainS = max(r.Recording.DrainS, other.Recording.DrainS)
	r.Alerts.Unacknowledged += other.Alerts.Unacknowledged
	r.Replay.Failed += other.Replay.Failed
	for index, node := range other.Nodes { // Each node is observed by one host.
		if index == len(r.Nodes) {
			r.Nodes = append(r.Nodes, node)
		} else if len(node.Samples)+len(node.Periods) > 0 {
			r.Nodes[index] = node
		}
	}
	r.Simulator.merge(other.Simulator)
	for violation, count := range other.Violations {
		r.Violations[violation] += count
	}
	for violation, examples := range other.ViolationExamples {
		examples = append(r.ViolationExamples[violation], examples...)
		r.ViolationExamples[violation] = examples[:min(len(examples), maxExamples)]
	}
	r.MarkUnchecked(other.Unchecked...)
}

func (c *FrameCounts) add(other FrameCounts) {
	c.Captured += other.Captured
	c.Acknowledged += other.Acknowledged
	c.Replayed += other.Replayed
}

func (s *Simulator) merge(other Simulator) {
	s.Cores += other.Cores
	s.RefusedPorts += other.RefusedPorts
	s.LagMs = SelectWorse(s.LagMs, other.LagMs)
	s.PeakRSSMiB = max(s.PeakRSSMiB, other.PeakRSSMiB)
	s.SetupS = max(s.SetupS, other.SetupS)
	s.VerificationS = max(s.VerificationS, other.VerificationS)
}
