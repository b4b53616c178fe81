package mesh

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	sentBytes, refusedMessages [laneCount]prometheus.Counter
	suspicions                 prometheus.Counter
	reachablePeers             prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	m := metrics{
		suspicions:     factory.NewCounter(prometheus.CounterOpts{Name: "fieldcam_mesh_suspicions_total", Help: "Times that a reachable peer became unreachable."}),
		reachablePeers: factory.NewGauge(prometheus.GaugeOpts{Name: "fieldcam_mesh_reachable_peers", Help: "Peers with which heartbeat round trips complete."}),
	}
	sentBytes := factory.NewCounterVec(prometheus.CounterOpts{Name: "fieldcam_mesh_sent_bytes_total", Help: "Message bytes written to peers."}, []string{"lane"})
	refusedMessages := factory.NewCounterVec(prometheus.CounterOpts{Name: "fieldcam_mesh_refused_messages_total", Help: "Messages refused by a full or disconnected queue."}, []string{"lane"})
	for l := range laneCount {
		m.sentBytes[l], m.refusedMessages[l] = sentBytes.WithLabelValues(l.String()), refusedMessages.WithLabelValues(l.String())
	}
	return m
}
