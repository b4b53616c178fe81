package ownership

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/fieldcam/internal/ownership/coordinator"
)

type statistics struct {
	control coordinator.Statistics
	load    Load
}

func (s *Service) getStatistics() statistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return statistics{s.coordinator.Statistics(), s.coordinator.View().GetLoad(s.config.Mesh.Self().Node)}
}

// logChanges writes one line for the record changes since previous, and returns the current counters.
func (s *Service) logChanges(previous coordinator.Statistics) coordinator.Statistics {
	current := s.getStatistics().control
	var attributes []any
	for reason := range coordinator.ReasonCount {
		if count := current.Changes[reason] - previous.Changes[reason]; count > 0 {
			attributes = append(attributes, reason.String(), count)
		}
	}
	if len(attributes) > 0 {
		s.config.Logger.Info("changed the ownership of cameras", attributes...)
	}
	if count := current.FailedRequests - previous.FailedRequests; count > 0 {
		s.config.Logger.Warn("ownership changes are waiting for the control store", "failed_requests", count)
	}
	return current
}

func (s *Service) observeRequest(request *coordinator.Request, duration time.Duration, err error) {
	step := "read"
	if request.Proposals != nil {
		step = "commit"
	}
	s.requestDurations.WithLabelValues(step, strconv.FormatBool(request.IsWatched())).Observe(duration.Seconds())
	s.config.Logger.Debug("ownership request ended", "step", step, "cameras", len(request.Cameras), "watched", request.IsWatched(),
		"duration", duration, "error", err)
}

// registerMetrics exposes the coordinator's plain counters, which are read only when scraped.
func (s *Service) registerMetrics() {
	factory := promauto.With(s.config.Registerer)
	s.requestDurations = factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "fieldcam_ownership_request_seconds", Help: "Duration of the reads and commits that change records.",
		Buckets: []float64{0.01, 0.03, 0.1, 0.3, 1},
	}, []string{"step", "watched"})
	addCounter := func(name, help string, labels prometheus.Labels, getValue func(statistics) uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: "fieldcam_ownership_" + name, Help: help, ConstLabels: labels},
			func() float64 { return float64(getValue(s.getStatistics())) })
	}
	addGauge := func(name, help string, getValue func(statistics) int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "fieldcam_ownership_" + name, Help: help},
			func() float64 { return float64(getValue(s.getStatistics())) })
	}

	for reason := range coordinator.ReasonCount {
		addCounter("changes_total", "Committed record changes that this node proposed, and promised epochs that it started.", prometheus.Labels{"reason": reason.String()},
			func(v statistics) uint64 { return v.control.Changes[reason] })
	}
	addCounter("conflicts_total", "Proposals that lost a compare-and-swap.", nil,
		func(v statistics) uint64 { return v.control.Conflicts })
	addCounter("failed_requests_total", "Requests to the control store that failed.", nil,
		func(v statistics) uint64 { return v.control.FailedRequests })
	addCounter("malformed_messages_total", "Messages from other nodes that could not be decoded.", nil,
		func(v statistics) uint64 { return v.control.MalformedMessages })
	addCounter("dropped_messages_total", "Messages from other nodes that found the queue full.", nil,
		func(statistics) uint64 { return s.droppedMessages.Load() })
	addCounter("announcements_total", "Records that this node sent to other nodes ahead of their watch.", nil,
		func(v statistics) uint64 { return v.control.Announcements })
	addCounter("evaluations_total", "Checks of whether a camera's record should change.", nil,
		func(v statistics) uint64 { return v.control.Evaluations })

	addGauge("owned_cameras", "Cameras that this node owns.", func(v statistics) int64 { return int64(v.load.Owned) })
	addGauge("replicated_cameras", "Cameras for which this node is the replica.",
		func(v statistics) int64 { return int64(v.load.Replicated) })
	addGauge("high_epoch_cameras", "Cameras that have used three quarters of their epochs.",
		func(v statistics) int64 { return int64(v.control.HighEpochCameras) })
	addGauge("unsealed_cameras", "Cameras with a configuration that was replaced while two members were unreachable.",
		func(v statistics) int64 { return int64(v.control.UnsealedCameras) })
}
