package shortage

import (
	"context"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/shortage/egress"
	"example.com/fieldcam/internal/wait"
)

const (
	// idleEgressInterval replaces egress.Interval while the viewers cannot be the cause of a congestion.
	idleEgressInterval = 250 * time.Millisecond
	// egressAlarmDelay is how long feeds must be reduced before IsReducingFeeds reports it.
	egressAlarmDelay = 5 * time.Second
)

// EgressConfig configures an EgressService. Every field is required.
type EgressConfig struct {
	Mesh *mesh.Mesh
	// GetViewerBytes returns the bytes sent so far to all viewers, and to those that MeasureDelivery covers.
	GetViewerBytes func() (total, measured int64)
	CountFeeds     func() egress.FeedCounts
	// GetPollDelay returns how long the event loop's work waits.
	GetPollDelay    func() time.Duration
	MeasureDelivery func(media.Instant) egress.Delivery
	DivideBandwidth func(media.Instant, egress.Limit) egress.Division
	Logger          *slog.Logger
	Registerer      prometheus.Registerer
}

// EgressService runs an egress.Regulator for one node's viewers.
type EgressService struct {
	config                          EgressConfig
	pace                            prometheus.Gauge
	feedCounts                      *prometheus.GaugeVec
	hasViewerQueue, isReducingFeeds atomic.Bool

	// Only Run touches these.
	regulator                                        egress.Regulator
	meshRate, urgentRate, viewerRate, unmeasuredRate rateMeter
	loss                                             lossMeter
	division                                         egress.Division
	// fullRateAt is when every feed last had its full rate.
	fullRateAt media.Instant
}

// NewEgressService returns an EgressService that limits nothing.
func NewEgressService(config EgressConfig) *EgressService {
	factory := promauto.With(config.Registerer)
	return &EgressService{
		config: config,
		pace: factory.NewGauge(prometheus.GaugeOpts{
			Name: "fieldcam_live_limit_bytes_per_second", Help: "The part of this node's outgoing bandwidth that viewers may use. It is 0 without a limit.",
		}),
		feedCounts: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "fieldcam_live_limited_feeds", Help: "Feeds that this node reduces or refuses for lack of outgoing bandwidth.",
		}, []string{"level"}),
	}
}

// HasViewerQueue returns the latest result of egress.Regulator.HasViewerQueue.
func (s *EgressService) HasViewerQueue() bool { return s.hasViewerQueue.Load() }

// IsReducingFeeds reports whether feeds have been below their full rate for several seconds.
func (s *EgressService) IsReducingFeeds() bool { return s.isReducingFeeds.Load() }

// Run updates the limit until ctx ends.
func (s *EgressService) Run(ctx context.Context) error {
	interval := idleEgressInterval
	for updatedAt := media.Now(); ; {
		sleptAt := media.Now()
		if wait.Sleep(ctx, interval) != nil {
			return nil
		}
		now := media.Now()
		interval, updatedAt = s.updateLimit(now, now.Sub(updatedAt), max(now.Sub(sleptAt)-interval, s.config.GetPollDelay())), now
	}
}

// updateLimit returns the time until its next call.
func (s *EgressService) updateLimit(now media.Instant, elapsed, pollDelay time.Duration) time.Duration {
	totalBytes, measuredBytes := s.config.GetViewerBytes()
	meshBytes, urgentBytes := s.config.Mesh.GetSentBytes()
	sample := egress.Sample{
		UrgentRate: s.urgentRate.observeCount(urgentBytes, elapsed),
		SentRate:   s.viewerRate.observeCount(totalBytes, elapsed),
		MeshRate:   s.meshRate.observeCount(meshBytes, elapsed),
		ViewerRate: s.unmeasuredRate.observeCount(totalBytes-measuredBytes, elapsed),
		Demand:     s.division.Demand, LowRateDemand: s.division.LowRateDemand, Load: s.division.Load,
		PollDelay: pollDelay,
	}
	sample.Feeds = s.config.CountFeeds()
	wasLimiting := s.regulator.IsLimiting()
	// Half of the mesh's rate starts the measurements before a growing crowd can be cut.
	isMeasuring := 2*sample.SentRate > sample.MeshRate || wasLimiting
	if isMeasuring {
		s.measureQueues(now, &sample)
	} else {
		s.loss = lossMeter{}
	}
	limit := s.regulator.Update(now, sample)
	if wasLimiting || s.regulator.IsLimiting() {
		s.division = s.config.DivideBandwidth(now, limit)
		s.pace.Set(limit.Pace)
		for level := egress.LevelLowRate; level < egress.LevelCount; level++ {
			s.feedCounts.WithLabelValues(level.String()).Set(float64(s.division.FeedCounts[level]))
		}
	}
	if wasLimiting != s.regulator.IsLimiting() {
		s.config.Logger.Info("the limit on viewers' bandwidth changed", "mbit_s", math.Round(limit.Pace*8/1e6))
	}
	s.hasViewerQueue.Store(s.regulator.HasViewerQueue())
	if !s.division.ReducesFeeds() {
		s.fullRateAt = now
	}
	s.isReducingFeeds.Store(now.Sub(s.fullRateAt) >= egressAlarmDelay)
	if isMeasuring {
		return egress.Interval
	}
	return idleEgressInterval
}

func (s *EgressService) measureQueues(now media.Instant, sample *egress.Sample) {
	delivery := s.config.MeasureDelivery(now)
	sample.ViewerRate += delivery.BytesPerSecond
	sample.ViewerDelay, sample.ViewerCount = delivery.Delay, delivery.ConnectionCount
	sample.PeerLoss, sample.HasRecentLoss = s.loss.observeCounts(s.config.Mesh.CountSegments())
	peers := s.config.Mesh.MeasureCongestion()
	if len(peers) == 0 {
		return
	}
	sample.PeerDelay, sample.HasMeshBacklog = math.MaxInt64, true
	for _, peer := range peers {
		if peer.PollDelay < egress.BusyPollDelay {
			peer.PollDelay = 0
		} else {
			peer.HasBacklog = false
		}
		sample.PeerDelay, sample.HasMeshBacklog = min(sample.PeerDelay, peer.Delay-peer.PollDelay), sample.HasMeshBacklog && peer.HasBacklog
	}
}
