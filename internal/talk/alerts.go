package talk

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	alertQueueLength   = 1024
	alertLookupCount   = 4
	alertLookupTimeout = 2 * time.Second
)

// AlertLog is the part of audit.Log that a Service uses.
type AlertLog interface {
	FindOpenAlert(camera media.CameraID, number uint64) *audit.Event
	FetchMarkers(context.Context, audit.Freshness, audit.MarkerQuery) ([][]audit.Marker, audit.Coverage, error)
}

type alertQuery struct {
	camera    media.CameraID
	sequences []media.Sequence
}

// Run answers the agents' queries about their alerts until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	var lookups sync.WaitGroup
	for range alertLookupCount {
		lookups.Go(func() {
			for {
				select {
				case query := <-s.alertQueries:
					s.answerAlertQuery(ctx, query)
				case <-ctx.Done():
					return
				}
			}
		})
	}
	lookups.Wait()
	return nil
}

// answerAlertQuery asks an index node only about an alert that is not open, so an unacknowledged one costs no call.
func (s *Service) answerAlertQuery(ctx context.Context, query alertQuery) {
	ctx, cancel := context.WithTimeout(ctx, alertLookupTimeout)
	defer cancel()
	var answer wire.AlertAnswer
	for _, sequence := range query.sequences {
		number := uint64(sequence)
		if sequence.Series() != media.SeriesEvent || s.config.Alerts.FindOpenAlert(query.camera, number) != nil {
			continue
		}
		// After a failure the agent asks again.
		markers, _, _ := s.config.Alerts.FetchMarkers(ctx, audit.Stored, audit.MarkerQuery{Cameras: []media.CameraID{query.camera}, FirstNumber: number, LastNumber: number})
		if found := slices.Concat(markers...); len(found) > 0 && found[0].Acknowledged != nil {
			event := found[0].Acknowledged
			answer.Alerts = append(answer.Alerts, wire.AlertAcknowledgement{Sequence: sequence, Time: event.Time, Actor: media.TruncateSpeaker(event.Actor)})
		}
	}
	if len(answer.Alerts) > 0 {
		s.config.Agents.SendAlertAnswer(query.camera, answer)
	}
}
