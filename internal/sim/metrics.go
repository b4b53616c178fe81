package sim

import (
	"bytes"
	"context"
	"fmt"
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
	text, err := r.api.GetMetrics(ctx, n.baseURL)
	if err != nil {
		return
	}
	timeS := r.clock.now().Sub(r.plan.Measured.Start).Round(time.Millisecond).Seconds()
	fmt.Fprintf(n.metricsLog, "# time_s %v\n%s", timeS, text)
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	if err != nil {
		return
	}
	sumMetric := func(name string) (total float64) {
		for _, metric := range families[name].GetMetric() {
			total += metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
		}
		return total
	}
	sample := report.NodeSample{
		TimeS:       timeS,
		CPUS:        sumMetric("process_cpu_seconds_total"),
		RSSMiB:      report.ToMiB(sumMetric("process_resident_memory_bytes")),
		HeapMiB:     report.ToMiB(sumMetric("go_memstats_heap_inuse_bytes")),
		Goroutines:  int(sumMetric("go_goroutines")),
		Descriptors: int(sumMetric("process_open_fds")),
	}
	if families[reorderPeakMetric] != nil {
		sample.ReorderPeakMiB = new(report.ToMiB(sumMetric(reorderPeakMetric)))
	}
	n.samples = append(n.samples, sample)
}
