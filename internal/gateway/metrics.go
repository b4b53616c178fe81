package gateway

import (
	"errors"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/time/rate"

	"example.com/fieldcam/client/apierror"
)

type metrics struct {
	registry            *prometheus.Registry
	connections, claims *prometheus.CounterVec
	failedReports       prometheus.Counter
	refusalLog          rate.Sometimes
}

func newMetrics(g *gateway) *metrics {
	m := &metrics{registry: prometheus.NewRegistry(), refusalLog: rate.Sometimes{Interval: time.Second}}
	m.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(m.registry)
	m.connections = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "fieldcam_gateway_connections_total", Help: "Connections that push, by whether they authenticated.",
	}, []string{"protocol", "result"})
	m.claims = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "fieldcam_gateway_claims_total", Help: "Requests for a camera, by the cluster's answer.",
	}, []string{"result"})
	m.failedReports = factory.NewCounter(prometheus.CounterOpts{
		Name: "fieldcam_gateway_failed_reports_total", Help: "Heartbeats that no node accepted.",
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "fieldcam_gateway_cameras", Help: "Cameras that push to this gateway, or that it pulls."},
		func() float64 { return float64(g.summarizeWorkers().sourceCount) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "fieldcam_gateway_backlog_bytes", Help: "Spooled bytes that have no durable acknowledgement."},
		func() float64 { return float64(g.summarizeWorkers().backlogBytes) })
	return m
}

func (m *metrics) countClaim(err error) {
	result := "granted"
	if apiError, isAPIError := errors.AsType[*apierror.Error](err); isAPIError {
		result = string(apiError.Code)
	} else if err != nil {
		result = string(apierror.Unavailable)
	}
	m.claims.WithLabelValues(result).Inc()
}

func (g *gateway) startMetrics(servers *serverGroup) error {
	if g.settings.MetricsListen == "" {
		return nil
	}
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(g.metrics.registry, promhttp.HandlerOpts{}))
	// Profiles hold stacks and sizes, and no data.
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.Handle("GET /debug/pprof/heap", pprof.Handler("heap"))
	return g.startHTTP(servers, "metrics_listen", g.settings.MetricsListen, nil, mux)
}
