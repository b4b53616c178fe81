package main

import (
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"example.com/fieldcam/internal/sim/bondlab"
)

type cell struct{ column, text string }

func writeTable(rows []*row, columnPattern *regexp.Regexp) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 1, ' ', 0)
	for index, r := range rows {
		columns, texts := []string{"scenario"}, []string{r.spec.Name}
		for _, c := range listCells(&r.result) {
			if columnPattern.MatchString(c.column) {
				columns = append(columns, c.column)
				texts = append(texts, strings.ReplaceAll(c.text, "NaN", "-"))
			}
		}
		if index == 0 {
			fmt.Fprintln(table, strings.Join(append(columns, "tuning"), "\t"))
		}
		fmt.Fprintln(table, strings.Join(append(texts, r.override), "\t"))
	}
	return table.Flush()
}

func listCells(r *bondlab.Result) []cell {
	toRate := func(count int) float64 { return float64(count) / r.CameraSeconds }
	var groupAckDelays []string
	for _, group := range slices.Sorted(maps.Keys(r.GroupAckDelays)) {
		groupAckDelays = append(groupAckDelays, group+":"+formatPercentiles(r.GroupAckDelays[group], 99))
	}
	return []cell{
		{"on_time", fmt.Sprintf("%.5f", r.OnTimeRatio())},
		{"full_rate", fmt.Sprintf("%.3f", r.FullRateRatio())},
		{"switches", fmt.Sprintf("%.2f", r.SwitchesPerMinute())},
		{"audio", fmt.Sprintf("%.5f", r.AudioOnTimeRatio())},
		{"bound/headers", fmt.Sprintf("%.4f/%.4f", r.OnTimeBound(), r.HeaderBound())},
		{"p5", fmt.Sprintf("%.3f", r.CameraP5OnTimeRatio())},
		{"delay_p50/p99", formatPercentiles(&r.Delay, 50, 99)},
		{"age_p99/max", formatPercentiles(&r.PictureAge, 99, 100)},
		{"frozen", fmt.Sprintf("%.4f", r.FrozenRatio())},
		{"displayed_p50/p99", formatPercentiles(&r.DisplayedAge, 50, 99)},
		{"kbps", fmt.Sprintf("%.0f", r.OnTimeKbps())},
		{"bytes", fmt.Sprintf("%.3f", r.OverheadRatio())},
		{"cell_use", fmt.Sprintf("%.3f", r.MinCellUtilization())},
		{"site_use", fmt.Sprintf("%.3f", r.SiteUsage.Utilization())},
		{"limited", fmt.Sprintf("%.3f", r.LimitedSeconds/r.CameraSeconds)},
		{"tcp", fmt.Sprintf("%.0f", r.UploadKbps())},
		{"ack_p50/p99", formatPercentiles(&r.AckDelay, 50, 99)},
		{"group_ack_p99", strings.Join(groupAckDelays, ",")},
		{"drain_s", fmt.Sprintf("%.1f", r.DrainTime.Seconds())},
		{"unacked", strconv.Itoa(r.UnacknowledgedCount)},
		{"join", formatPercentiles(&r.JoinDelay, 50, 99)},
		{"reconnect", formatPercentiles(&r.ReconnectDelay, 50, 99)},
		{"failover", formatPercentiles(&r.FailoverPictureAge, 50, 99, 99.9, 100)},
		{"reorder_mib", fmt.Sprintf("%.1f", float64(r.ReorderPeakBytes)/(1<<20))},
		{"packets/acks/polls", fmt.Sprintf("%.0f/%.0f/%.0f", toRate(r.UplinkPacketCount), toRate(r.AckCount), toRate(r.SenderPollCount))},
	}
}

func formatPercentiles(distribution *bondlab.Distribution, percentiles ...float64) string {
	var texts []string
	for _, percentile := range percentiles {
		texts = append(texts, strconv.FormatInt(distribution.Milliseconds(percentile), 10))
	}
	return strings.Join(texts, "/")
}
