package api

import (
	"net/http/pprof"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// requestMetrics label requests by route pattern, so their cardinality is bounded.
type requestMetrics struct {
	counts    *prometheus.CounterVec
	durations *prometheus.HistogramVec
}

func newRequestMetrics(registerer prometheus.Registerer) requestMetrics {
	factory := promauto.With(registerer)
	return requestMetrics{
		counts: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "fieldcam_api_requests_total", Help: "Finished HTTP requests by route and status.",
		}, []string{"route", "status"}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "fieldcam_api_request_duration_seconds", Help: "Duration of HTTP requests other than streams.",
			Buckets: prometheus.ExponentialBuckets(0.001, 4, 8),
		}, []string{"route"}),
	}
}

func (m requestMetrics) countRequest(pattern string, status int) {
	m.counts.WithLabelValues(pattern, strconv.Itoa(status)).Inc()
}

func (m requestMetrics) observeRequest(route route, status int, duration time.Duration) {
	m.countRequest(route.pattern, status)
	if !route.isStream {
		m.durations.WithLabelValues(route.pattern).Observe(duration.Seconds())
	}
}

func (s *Server) serveMetrics(c *call) error {
	promhttp.HandlerFor(s.Registry, promhttp.HandlerOpts{}).ServeHTTP(c.response, c.request)
	return nil
}

func serveProfile(c *call) error {
	if err := c.requireAllGroups(); err != nil {
		return err
	}
	switch name := c.request.PathValue("profile"); name {
	case "profile":
		pprof.Profile(c.response, c.request)
	case "trace":
		pprof.Trace(c.response, c.request)
	default:
		pprof.Handler(name).ServeHTTP(c.response, c.request)
	}
	return nil
}
