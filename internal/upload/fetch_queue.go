package upload

import (
	"context"
	"log/slog"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/fieldcam/internal/media"
)

const (
	maxQueuedFetches = 1024
	fetchWorkerCount = 8
)

// FetchQueue stores, in the background, the requests that replays, exports and alerts make for footage that they lack. It is safe
// for concurrent use.
type FetchQueue struct {
	service *Service
	logger  *slog.Logger
	fetches chan fetch
	dropped prometheus.Counter
}

type fetch struct {
	camera media.CameraID
	Request
}

// NewFetchQueue returns a queue whose requests Run adds to service.
func NewFetchQueue(service *Service, logger *slog.Logger, registerer prometheus.Registerer) *FetchQueue {
	return &FetchQueue{service, logger, make(chan fetch, maxQueuedFetches), promauto.With(registerer).NewCounter(prometheus.CounterOpts{
		Name: "fieldcam_api_dropped_footage_fetches_total", Help: "Footage requests of replays and exports that could not be stored.",
	})}
}

// AddRequest never waits. It drops request if the queue is full.
func (q *FetchQueue) AddRequest(camera media.CameraID, request Request) {
	select {
	case q.fetches <- fetch{camera, request}:
	default:
		q.dropped.Inc()
	}
}

// Run stores the queued requests until ctx ends. The audit log has the replay or export that made each.
func (q *FetchQueue) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for range fetchWorkerCount {
		workers.Go(func() { q.commitFetches(ctx) })
	}
}

func (q *FetchQueue) commitFetches(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case next := <-q.fetches:
			if _, _, err := q.service.AddRequest(ctx, next.camera, next.Request); err != nil && ctx.Err() == nil {
				q.dropped.Inc()
				q.logger.Debug("cannot request footage that is still on the camera", "camera", next.camera, "error", err)
			}
		}
	}
}
