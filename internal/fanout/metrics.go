package fanout

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	cursors                  prometheus.Gauge
	staleFrames              prometheus.Counter
	evictedFrames            prometheus.Counter
	gaps                     prometheus.Counter
	rateSwitches             prometheus.Counter
	resubscriptions          prometheus.Counter
	sourceChanges            prometheus.Counter
	gopReads, failedGOPReads prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, cachedBytes *atomic.Int64) metrics {
	const prefix = "fieldcam_fanout_"
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "cache_bytes", Help: "Size of the cached live frames."},
		func() float64 { return float64(cachedBytes.Load()) })
	return metrics{
		cursors: factory.NewGauge(prometheus.GaugeOpts{
			Name: prefix + "subscriptions",
			Help: "Feeds that viewers have open on this node.",
		}),
		staleFrames:     newCounter("stale_frames_total", "Frames refused because their epoch had ended."),
		evictedFrames:   newCounter("evicted_frames_total", "Frames dropped from the cache by a byte limit."),
		gaps:            newCounter("gaps_total", "Gaps reported to viewers, whether the camera or a slow viewer skipped frames."),
		rateSwitches:    newCounter("rate_switches_total", "Changes between main and low-rate video in the feeds of viewers."),
		resubscriptions: newCounter("resubscriptions_total", "Upstream subscriptions restarted after lost frames."),
		gopReads:        newCounter("gop_reads_total", "GOPs read from the store for a viewer, because the cache lacked their start."),
		failedGOPReads:  newCounter("failed_gop_reads_total", "Such reads that failed or found their queue full. The viewer waited for a keyframe."),
		sourceChanges:   newCounter("source_changes_total", "Upstream subscriptions moved to another member of their camera."),
	}
}
