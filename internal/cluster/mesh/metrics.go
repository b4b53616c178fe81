package mesh

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	sentBytes, refusedMessages                             [laneCount]prometheus.Counter
	suspicions                                             prometheus.Counter
	reachablePeers, degradedNodes, openLinks, stallSeconds prometheus.Gauge
	portDelay                                              prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) metrics {
	const prefix = "fieldcam_mesh_"
	factory := promauto.With(registerer)
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, labels)
	}
	m := metrics{
		suspicions:     newCounters("suspicions_total", "Times that a reachable peer became unreachable.").WithLabelValues(),
		reachablePeers: newGauge("reachable_peers", "Nodes of this subcluster with which heartbeat round trips complete."),
		openLinks:      newGauge("open_links", "Links to the subcluster, to the voters, and those opened on demand."),
		stallSeconds:   newGauge("stall_seconds", "Time for which this process has stalled in about the last two minutes."),
		portDelay:      newGauge("port_delay_seconds", "Queueing delay that the round trips to all nodes of this subcluster share."),
		degradedNodes:  newGauge("degraded_nodes", "Nodes that most of their peers find much slower than the rest."),
	}
	sentBytes := newCounters("sent_bytes_total", "Message bytes written to peers.", "lane")
	refusedMessages := newCounters("refused_messages_total", "Messages refused by a full or disconnected queue.", "lane")
	for l := range laneCount {
		m.sentBytes[l], m.refusedMessages[l] = sentBytes.WithLabelValues(l.String()), refusedMessages.WithLabelValues(l.String())
	}
	return m
}
