package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
)

// WriteSummary prints the main figures and every violation. Figures with no sample are left out.
func (r *Report) WriteSummary(output io.Writer) error {
	table := summaryTable{tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)}
	cluster := "data on " + r.Run.DataFilesystem
	if r.Run.LoadHostCount > 0 {
		cluster = fmt.Sprintf("an installed cluster and %d load hosts", r.Run.LoadHostCount)
	}
	table.addRow("scenario", "%q, seed %d, scale %g, %d CPUs, %s", r.Run.Scenario, r.Run.Seed, r.Run.Scale, r.Run.CPUCount, cluster)
	table.addOnTimeRow("on time", r.Live)
	if len(r.Groups) > 1 {
		for _, name := range slices.Sorted(maps.Keys(r.Groups)) {
			table.addOnTimeRow(fmt.Sprintf("  group %q", name), r.Groups[name].Live)
		}
	}
	if live := r.Live; live.FullRateRatio != nil && *live.FullRateRatio != *live.OnTimeRatio {
		table.addRow("at the full rate", "%.2f%%, with %.1f switches a minute", *live.FullRateRatio*100, *live.SwitchesPerMinute)
	}
	if r.Live.AudioOnTimeRatio != nil {
		table.addRow("audio on time", "%.3f%%", *r.Live.AudioOnTimeRatio*100)
	}
	for _, name := range slices.Sorted(maps.Keys(r.Cells)) {
		table.addRow(fmt.Sprintf("cell %q", name), "%.1f%% used", r.Cells[name].Utilization*100)
	}
	if utilization := r.Bottleneck.Utilization; utilization != nil {
		table.addRow("bottleneck", "%.1f%% used", *utilization*100)
	}
	if r.Live.DegradedRatio != nil {
		table.addRow("marked degraded", "%.2f%% of samples, %.2f%% falsely", *r.Live.DegradedRatio*100, *r.Live.FalseDegradedRatio*100)
	}
	if r.Live.FrozenRatio != nil {
		table.addRow("frozen", "%.2f%% of the time", *r.Live.FrozenRatio*100)
	}
	table.addPercentileRow("delay", r.Live.DelayMs)
	table.addPercentileRow("picture age", r.Live.PictureAgeMs)
	table.addPercentileRow("picture age, displayed", r.Live.DisplayedAgeMs)
	table.addPercentileRow("picture age, slow viewers", r.SlowViewers.PictureAgeMs)
	table.addPercentileRow("picture age, failover peak", r.Failover.PictureAgeMs)
	table.addPercentileRow("  where the owner was hit", r.Failover.OwnerPictureAgeMs)
	table.addPercentileRow("position age at consoles", r.Console.PositionAgeMs)
	table.addPercentileRow("alert to consoles", r.Alerts.DelayMs)
	if r.Alerts.Unacknowledged > 0 {
		table.addRow("unacknowledged alerts", "%d", r.Alerts.Unacknowledged)
	}
	table.addPercentileRow("join to first frame", r.Join.FirstFrameMs)
	table.addPercentileRow("join to live", r.Join.LiveMs)
	table.addPercentileRow("reconnect to first ack", r.Reconnect.ResumeMs)
	table.addPercentileRow("reconnect to live", r.Reconnect.LiveMs)
	table.addPercentileRow("revoke call", r.Revoke.CallMs)
	table.addPercentileRow("replay to first frame", r.Replay.FirstFrameMs)
	if r.Replay.Failed > 0 {
		table.addRow("failed replays", "%d", r.Replay.Failed)
	}
	if table.addPercentileRow("setting applied", r.Settings.AppliedMs); r.Settings.Unapplied > 0 {
		table.addRow("  not applied", "%d cameras", r.Settings.Unapplied)
	}
	table.addPercentileRow("footage request to replay", r.Request.CompleteMs)
	if r.Request.BoundRatio != nil {
		table.addRow("  median", "%.2f times what the links allow", *r.Request.BoundRatio)
	}
	table.addPercentileRow("capture to durable ack", r.Recording.AckMs)
	table.addRow("frames", "%d captured, %d acknowledged, %d replayed; drained in %.1f s",
		r.Recording.Captured, r.Recording.Acknowledged, r.Recording.Replayed, r.Recording.DrainS)
	if ratio := r.Recording.ArchiveOnlyRatio; ratio != nil && *ratio > 0 {
		table.addRow("only in the archive", "%.2f%% of acknowledged frames", 100**ratio)
	}
	table.addRow("epoch changes", "%d", r.Reconnect.EpochChanges)
	if r.Uplink.OverheadRatio != nil {
		table.addRow("uplink bytes", "%.3f times the recording", *r.Uplink.OverheadRatio)
	}
	if r.Uplink.IdleKbps != nil {
		table.addRow("idle camera", "%.2f kbit/s on metered modems", *r.Uplink.IdleKbps)
	}
	if r.Cost.CamerasPerCore != nil {
		table.addRow("nodes", "%.2f cores, %.0f cameras per core, peak RSS %.0f MiB; the median node has %.2f cores",
			r.Cost.NodeCores, *r.Cost.CamerasPerCore, r.Cost.NodePeakRSSMiB, *r.Cost.MedianNodeCores)
	}
	if r.Cost.Imbalance != nil {
		table.addRow("busiest node", "%.2f times the mean, in the last 5 s", *r.Cost.Imbalance)
	}
	if r.Cost.IdleCoresPerNode != nil {
		table.addRow("idle node", "%.3f cores", *r.Cost.IdleCoresPerNode)
	}
	if r.Sites.TrafficRatio != nil {
		table.addRow("bytes between sites", "%.3f times the recording", *r.Sites.TrafficRatio)
	}
	table.addRow("simulator", "%.2f cores, peak RSS %.0f MiB; set-up %.1f s, verification %.1f s",
		r.Simulator.Cores, r.Simulator.PeakRSSMiB, r.Simulator.SetupS, r.Simulator.VerificationS)
	table.addPercentileRow("simulator lag", r.Simulator.LagMs)
	if r.Simulator.RefusedPorts > 0 {
		table.addRow("refused ports", "%d", r.Simulator.RefusedPorts)
	}
	if len(r.Simulator.InvalidShares) > 0 {
		table.addRow("invalid shares", "%v", r.Simulator.InvalidShares)
		table.addOnTimeRow("  on time without them", r.ValidShares.Live)
		table.addPercentileRow("  delay", r.ValidShares.Live.DelayMs)
		table.addPercentileRow("  failover peak", r.ValidShares.Failover.PictureAgeMs)
	}
	table.addRow("violations", "%d", r.CountViolations())
	for _, violation := range allViolations {
		if count := r.Violations[violation]; count > 0 {
			table.addRow("  "+string(violation), "%d, such as %s", count, r.ViolationExamples[violation][0])
		}
	}
	if len(r.Unchecked) > 0 {
		table.addRow("not checked", "%s", r.Unchecked)
	}
	return table.Flush()
}

// summaryTable buffers its rows, so only Flush can fail.
type summaryTable struct{ *tabwriter.Writer }

func (t summaryTable) addRow(label, format string, arguments ...any) {
	fmt.Fprintf(t, "%s\t%s\n", label, fmt.Sprintf(format, arguments...))
}

func (t summaryTable) addOnTimeRow(label string, live Live) {
	if live.OnTimeRatio != nil && live.OnTimeBound != nil {
		t.addRow(label, "%.3f%% (ideal sender %.3f%%), %.0f kbit/s", *live.OnTimeRatio*100, *live.OnTimeBound*100, *live.OnTimeKbps)
	}
}

func (t summaryTable) addPercentileRow(label string, figure *Percentiles) {
	if figure != nil {
		t.addRow(label, "p50 %.1f ms, p99 %.1f ms, max %.1f ms", figure.P50, figure.P99, figure.Max)
	}
}
