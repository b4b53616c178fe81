package api

import (
	"net/http/pprof"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/directory"
)

var (
	alarmMetric = prometheus.NewDesc("fieldcam_api_alarm", "1 while this node shows the alarm in the console banner.", []string{"kind"},
		nil)
	cameraMetric = prometheus.NewDesc("fieldcam_api_cameras", "Cameras of the whole cluster by state, as this node sees them.",
		[]string{"state"}, nil)
	spoolMetric  = prometheus.NewDesc("fieldcam_api_full_spools", "Cameras of the whole cluster whose spool is full.", nil, nil)
	uploadMetric = prometheus.NewDesc("fieldcam_api_camera_backlog_bytes",
		"Footage that the cameras of the whole cluster have not uploaded.", nil, nil)
	deferredMetric = prometheus.NewDesc("fieldcam_api_camera_deferred_bytes",
		"The part of that backlog which cameras keep on purpose, under an upload policy or a modem budget.", nil, nil)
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

// stateCollector computes the alarms at each scrape, and reads the camera totals that the index nodes keep. It calls no peer.
type stateCollector struct{ server *Server }

func (stateCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{alarmMetric, cameraMetric, spoolMetric, uploadMetric, deferredMetric} {
		descriptions <- description
	}
}

func (c stateCollector) Collect(metrics chan<- prometheus.Metric) {
	sendGauge := func(description *prometheus.Desc, value float64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	state := c.server.readClusterState()
	alarms := c.server.listAlarms(state, auth.Grant{Role: administrator, Groups: []string{auth.AllGroups}})
	for _, kind := range alarmKinds {
		value := 0.0
		if slices.ContainsFunc(alarms, func(alarm client.Alarm) bool { return alarm.Kind == kind }) {
			value = 1
		}
		sendGauge(alarmMetric, value, string(kind))
	}
	totals := state.overview.Totals
	if totals == nil {
		return
	}
	for index, name := range directory.CameraStates {
		sendGauge(cameraMetric, float64(totals.CountByState[index]), string(name))
	}
	sendGauge(deferredMetric, float64(totals.DeferredBytes))
	sendGauge(spoolMetric, float64(totals.FullSpoolCount))
	sendGauge(uploadMetric, float64(totals.BacklogBytes))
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
