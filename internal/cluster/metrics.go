package cluster

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	refusedRequests prometheus.Counter
	diskErrors      prometheus.Counter
	spaceReserved   prometheus.Gauge
}

func newMetrics(c *Cluster) metrics {
	factory := promauto.With(c.config.Registerer)
	addCondition := func(name, help string, condition func() bool) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return convertToGauge(condition()) })
	}
	addCondition("fieldcam_cluster_has_quorum", "1 if this node reaches an etcd member that has a leader.", c.HasQuorum)
	addCondition("fieldcam_cluster_is_leader", "1 if this node's etcd member is the leader.", c.IsLeader)
	addCondition("fieldcam_cluster_is_voter", "1 if this node votes in etcd.", func() bool { return c.Self().Voter })
	addCondition("fieldcam_cluster_is_settled", "1 if etcd has a leader and its full number of voters.", c.IsSettled)
	return metrics{
		refusedRequests: factory.NewCounter(prometheus.CounterOpts{
			Name: "fieldcam_cluster_refused_requests_total", Help: "Requests to the control port with no valid certificate or join token.",
		}),
		diskErrors: factory.NewCounter(prometheus.CounterOpts{
			Name: "fieldcam_cluster_disk_errors_total", Help: "Failed updates of the control directory.",
		}),
		spaceReserved: factory.NewGauge(prometheus.GaugeOpts{
			Name: "fieldcam_cluster_space_reserved", Help: "0 if the disk is so full that etcd's reserved space has been released.",
		}),
	}
}

func convertToGauge(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
