package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"example.com/fieldcam/internal/sim/report"
)

const (
	minMetricsInterval = 2 * time.Second
	// maxMetricsSamples is the number of samples that a long run takes of each node before the drain.
	maxMetricsSamples = 120
	reorderPeakMetric = "fieldcam_ingest_reorder_peak_bytes"
)

func (r *run) getMetricsInterval() time.Duration {
	return max(minMetricsInterval, r.plan.Scenario.CaptureEnd()/maxMetricsSamples)
}

// sampleMetrics reads a node's Prometheus metrics. A node that does not answer gets no sample.
func (r *run) sampleMetrics(ctx context.Context, n *node) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	text, err := r.api.GetMetrics(ctx, n.BaseURL)
	if err != nil {
		return
	}
	timeS := r.clock.now().Sub(r.plan.Measured.Start).Round(time.Millisecond).Seconds()
	if r.options.LogDirectory != "" {
		n.metricsText = fmt.Appendf(n.metricsText, "# time_s %v\n%s", timeS, text)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	if err != nil {
		return
	}
	getGauge := func(name string) (total float64) {
		for _, metric := range families[name].GetMetric() {
			total += metric.GetGauge().GetValue()
		}
		return total
	}
	sample := report.NodeSample{
		TimeS:       timeS,
		RSSMiB:      report.ToMiB(getGauge("process_resident_memory_bytes")),
		HeapMiB:     report.ToMiB(getGauge("go_memstats_heap_inuse_bytes")),
		Goroutines:  int(getGauge("go_goroutines")),
		Descriptors: int(getGauge("process_open_fds")),
	}
	if families[reorderPeakMetric] != nil {
		sample.ReorderPeakMiB = new(report.ToMiB(getGauge(reorderPeakMetric)))
	}
	n.samples = append(n.samples, sample)
}

// writeMetricsFiles writes each node's samples beside its log, if the logs are kept.
func (r *run) writeMetricsFiles() (err error) {
	for _, n := range r.nodes {
		if len(n.metricsText) > 0 {
			err = errors.Join(err, os.WriteFile(strings.TrimSuffix(n.LogFile, ".log")+".metrics", n.metricsText, 0o644))
		}
	}
	return err
}

// addNodeMetrics adds the figures that come from the nodes' own metrics to result.
func (r *run) addNodeMetrics(result *report.Report) {
	for _, n := range r.nodes {
		result.Nodes = append(result.Nodes, report.Node{Samples: n.samples})
		for _, sample := range n.samples {
			if peak := result.Cost.ReorderPeakMiB; peak == nil || sample.ReorderPeakMiB != nil && *sample.ReorderPeakMiB > *peak {
				result.Cost.ReorderPeakMiB = sample.ReorderPeakMiB
			}
		}
	}
}
