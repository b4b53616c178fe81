package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// listedSubsystemCount is the number of each period's busiest subsystems that get a row. listedPeakCount more are those that are
// busiest on any one node, such as an index node.
const (
	listedSubsystemCount = 10
	listedPeakCount      = 5
)

// markdownTable buffers the rows of tables.
type markdownTable struct{ strings.Builder }

func (t *markdownTable) beginTable(headings ...string) {
	t.WriteString("\n")
	t.addRow(headings...)
	t.addRow(slices.Repeat([]string{"---"}, len(headings))...)
}

func (t *markdownTable) addRow(cells ...string) {
	fmt.Fprintf(t, "| %s |\n", strings.Join(cells, " | "))
}

// HasProfiles reports whether any node was profiled.
func (r *Report) HasProfiles() bool {
	return slices.ContainsFunc(r.Nodes, func(node Node) bool { return len(node.Periods) > 0 })
}

// WriteTimeTables prints, in Markdown, where the time of frames, of the run's phases and of the nodes goes.
func (r *Report) WriteTimeTables(output io.Writer) error {
	var table markdownTable
	formatMs := func(value float64) string { return fmt.Sprintf("%.0f", value) }
	table.beginTable("from capture, ms", "p50", "p99")
	for _, row := range []struct {
		name   string
		figure *Percentiles
	}{
		{"to decodable, ideal sender (the limit)", r.Time.IdealDelayMs}, {"to its first byte sent", r.Time.SendDelayMs},
		{"to decodable", r.Live.DelayMs}, {"to durable ack", r.Recording.AckMs},
	} {
		if row.figure != nil {
			table.addRow(row.name, formatMs(row.figure.P50), formatMs(row.figure.P99))
		}
	}
	table.beginTable("phase, ms", "cameras", "limit", "half", "90%", "last", "why the last tenth was last")
	for _, phase := range r.Time.Phases {
		var causes []string
		for _, cause := range sortKeysByValue(phase.TailCauses) {
			causes = append(causes, fmt.Sprintf("%d %s", phase.TailCauses[cause], cause))
		}
		table.addRow(phase.Name, fmt.Sprint(phase.Count), formatMs(phase.LimitMs), formatMs(phase.HalfMs), formatMs(phase.P90Ms), formatMs(phase.LastMs),
			fmt.Sprintf("%s; %d on node %d", strings.Join(causes, ", "), phase.TailNodeCount, phase.TailNode))
	}
	r.addNodeTable(&table)
	_, err := io.WriteString(output, table.String())
	return err
}

func sortKeysByValue[T int | float64](values map[string]T) []string {
	return slices.SortedFunc(maps.Keys(values), func(a, b string) int { return cmp.Or(cmp.Compare(values[b], values[a]), cmp.Compare(a, b)) })
}

// addNodeTable adds a column for each period.
func (r *Report) addNodeTable(table *markdownTable) {
	periodsByName, starts := map[string][]NodePeriod{}, map[string]float64{}
	for _, node := range r.Nodes {
		for _, period := range node.Periods {
			periodsByName[period.Name], starts[period.Name] = append(periodsByName[period.Name], period), period.StartS
		}
	}
	names := sortKeysByValue(starts)
	slices.Reverse(names)
	headings := []string{"millicores: mean (busiest node)"}
	for _, name := range names {
		headings = append(headings, fmt.Sprintf("%s, %d nodes", name, len(periodsByName[name])))
	}
	table.beginTable(headings...)
	addRow := func(label string, getCores func(NodePeriod) float64) {
		cells := []string{label}
		for _, name := range names {
			var total, highest float64
			for _, period := range periodsByName[name] {
				total, highest = total+getCores(period), max(highest, getCores(period))
			}
			cells = append(cells, fmt.Sprintf("%.0f (%.0f)", 1000*total/float64(len(periodsByName[name])), 1000*highest))
		}
		table.addRow(cells...)
	}
	addRow("all CPU time", func(p NodePeriod) float64 {
		return p.Activities[ActivityComputing] + p.Activities[ActivityNetwork] + p.Activities[ActivityDisk]
	})
	addRow("computing", func(p NodePeriod) float64 { return p.Activities[ActivityComputing] })
	addRow("in the kernel, sending and receiving", func(p NodePeriod) float64 { return p.Activities[ActivityNetwork] })
	addRow("in the kernel, for files", func(p NodePeriod) float64 { return p.Activities[ActivityDisk] })
	if r.Run.LoadHostCount == 0 {
		addRow("threads waiting for a core", func(p NodePeriod) float64 { return cmp.Or(p.Waits, &NodeWaits{}).CPU })
		addRow("threads waiting for the disk", func(p NodePeriod) float64 { return cmp.Or(p.Waits, &NodeWaits{}).Disk })
	}
	for _, subsystem := range listBusiestSubsystems(periodsByName) {
		addRow("`"+subsystem+"`", func(p NodePeriod) float64 { return p.Subsystems[subsystem] })
	}
}

// listBusiestSubsystems returns those that are among the busiest in any period, the busiest first.
func listBusiestSubsystems(periodsByName map[string][]NodePeriod) []string {
	listed := map[string]float64{}
	for _, periods := range periodsByName {
		totals, peaks := map[string]float64{}, map[string]float64{}
		for _, period := range periods {
			for subsystem, cores := range period.Subsystems {
				totals[subsystem], peaks[subsystem] = totals[subsystem]+cores, max(peaks[subsystem], cores)
			}
		}
		for _, subsystem := range slices.Concat(sortKeysByValue(totals)[:min(len(totals), listedSubsystemCount)], sortKeysByValue(peaks)[:min(len(peaks), listedPeakCount)]) {
			listed[subsystem] = max(listed[subsystem], totals[subsystem])
		}
	}
	return sortKeysByValue(listed)
}
