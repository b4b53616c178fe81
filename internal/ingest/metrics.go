package ingest

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/fieldcam/internal/bond"
)

type dropReason uint8

const (
	dropMalformed dropReason = iota
	dropUnauthenticated
	dropUnknownSession
	dropReplayed
	dropStaleToken
	dropRateLimited
	dropNoOwner
	dropQueueFull
	dropSendError
)

var dropReasonNames = [...]string{
	dropMalformed: "malformed", dropUnauthenticated: "unauthenticated", dropUnknownSession: "unknown_session",
	dropReplayed: "replayed", dropStaleToken: "stale_token", dropRateLimited: "rate_limited", dropNoOwner: "no_owner",
	dropQueueFull: "queue_full", dropSendError: "send_error",
}

type metrics struct {
	receivedDatagrams, startedSessions, refusedHandshakes, refusedFrames, invalidFrames prometheus.Counter

	connectedCameras prometheus.Gauge
	drops            [len(dropReasonNames)]prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, budget *bond.Budget, shedder *shedder) *metrics {
	const prefix = "fieldcam_ingest_"
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	addGauge := func(name, help string, getValue func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addGauge("reorder_bytes", "Memory in reorder buffers.", budget.Used)
	addGauge("reorder_peak_bytes", "Highest memory in reorder buffers since the node started.", budget.Peak)
	addGauge("shed_level", "0 without overload; up to 20 pauses backfill; each level above sheds 1% of unwatched cameras.", func() int64 { return int64(math.Ceil(shedder.getLevel())) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "queue_delay_seconds", Help: "Mean time that recent datagrams waited in the cluster."},
		func() float64 { return time.Duration(shedder.meanDelay.Load()).Seconds() })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: prefix + "reorder_refusals_total", Help: "Requests for reorder memory that the budget refused."}, func() float64 { return float64(budget.Refusals()) })
	m := &metrics{
		receivedDatagrams: newCounter("received_datagrams_total", "Datagrams read from the ingest port."),
		startedSessions:   newCounter("started_sessions_total", "Handshakes that led to a session."),
		refusedHandshakes: newCounter("refused_handshakes_total", "Handshakes refused for a wrong, revoked or cloned key."),
		refusedFrames:     newCounter("refused_frames_total", "Complete frames that the agent was asked to send again later."),
		invalidFrames:     newCounter("invalid_frames_total", "Frames refused permanently: malformed, undecryptable, or with an invalid time or track."),
		connectedCameras:  factory.NewGauge(prometheus.GaugeOpts{Name: prefix + "connected_cameras", Help: "Cameras that are connected to this node as their owner."}),
	}
	drops := factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + "dropped_datagrams_total", Help: "Datagrams that were dropped."}, []string{"reason"})
	for reason, name := range dropReasonNames {
		m.drops[reason] = drops.WithLabelValues(name)
	}
	return m
}

func (m *metrics) countDrops(reason dropReason, count int) { m.drops[reason].Add(float64(count)) }
