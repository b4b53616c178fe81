package index

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	sentBytes, relayedBytes, failedPushes *prometheus.CounterVec
	unansweredCalls                       prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, service *Service) metrics {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "fieldcam_index_node", Help: "1 if this node is an index node."}, func() float64 {
		if service.IsIndexNode() {
			return 1
		}
		return 0
	})
	newStreamCounter := func(name, help string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"stream"})
	}
	return metrics{
		sentBytes:    newStreamCounter("fieldcam_index_sent_bytes_total", "Bytes of this process's changes that it has sent to other nodes."),
		relayedBytes: newStreamCounter("fieldcam_index_relayed_bytes_total", "Bytes of other processes' changes that this node has forwarded."),
		failedPushes: newStreamCounter("fieldcam_index_failed_pushes_total", "Attempts to forward changes that failed and are repeated."),
		unansweredCalls: factory.NewCounter(prometheus.CounterOpts{
			Name: "fieldcam_index_unanswered_calls_total", Help: "Calls of this node that no index node answered.",
		}),
	}
}
