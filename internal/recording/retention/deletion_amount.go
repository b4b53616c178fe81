package retention

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/store"
)

// deletionRequest describes a change of the policy. Apart from WasPaused, a pause is ignored, since it only postpones a deletion.
type deletionRequest struct {
	Now                         media.Timestamp
	PeriodsBefore, PeriodsAfter map[string]time.Duration
	ReleasedHold                string
	WasPaused                   bool
	// MaxHorizon is how far ahead to measure if nothing expires within MinDeletionHorizon.
	MaxHorizon time.Duration
}

// DeletionPart is the part of a Deletion that lies in one subcluster.
type DeletionPart struct {
	Horizon      time.Duration
	Cameras      map[media.CameraID]cameraDeletion
	IsIncomplete bool
}

// cameraDeletion has the fields of Deletion for one camera.
type cameraDeletion struct {
	_            struct{} `cbor:",toarray"`
	Bytes        int64
	VideoSeconds float64
	Times        media.TimeRange
	Basis        uint64
}

func (d *cameraDeletion) add(other cameraDeletion) {
	if d.Bytes == 0 {
		d.Times = other.Times
	}
	d.Times = media.TimeRange{Start: min(d.Times.Start, other.Times.Start), End: max(d.Times.End, other.Times.End)}
	d.Bytes, d.VideoSeconds = d.Bytes+other.Bytes, d.VideoSeconds+other.VideoSeconds
}

// AddCamera adds the parts of spans within deleted. holds are the camera's, on which the confirmation's token depends.
func (p *DeletionPart) AddCamera(camera media.CameraID, spans store.SpanSet, deleted []media.TimeRange, holds ...media.TimeRange) {
	var amount cameraDeletion
	for _, times := range deleted {
		for _, span := range spans {
			shared := cameraDeletion{Times: footage.IntersectTimes(span.Time, times)}
			if shared.Times.Start == shared.Times.End {
				continue
			}
			if video := footage.IntersectTimes(span.Video, times); span.Sequences.Start.Series() == media.SeriesMain {
				shared.VideoSeconds = video.End.Sub(video.Start).Seconds()
			}
			shared.Bytes = footage.EstimateBytes(span, times)
			amount.add(shared)
		}
	}
	if amount.Bytes == 0 {
		return
	}
	amount.Basis = computeDigest(uint64(camera))
	for _, hold := range holds {
		amount.Basis += computeDigest(uint64(camera), int64(hold.Start), int64(hold.End))
	}
	if p.Cameras == nil {
		p.Cameras = map[media.CameraID]cameraDeletion{}
	}
	p.Cameras[camera] = amount
}

// MergeDeletions returns the sum of the parts that have the shortest horizon.
func MergeDeletions(parts ...DeletionPart) (deletion Deletion) {
	for _, part := range parts {
		if deletion.IsIncomplete = deletion.IsIncomplete || part.IsIncomplete; part.Horizon != 0 {
			deletion.Horizon = min(cmp.Or(deletion.Horizon, part.Horizon), part.Horizon)
		}
	}
	var total cameraDeletion
	isCounted := map[media.CameraID]bool{}
	for _, part := range parts {
		if part.Horizon != deletion.Horizon {
			continue
		}
		for camera, amount := range part.Cameras {
			if total.add(amount); !isCounted[camera] {
				isCounted[camera], deletion.Basis = true, deletion.Basis+amount.Basis
			}
		}
	}
	deletion.CameraCount, deletion.Bytes, deletion.VideoSeconds, deletion.Times = len(isCounted), total.Bytes, total.VideoSeconds, total.Times
	return deletion
}

func (s *Service) measureDeletion(ctx context.Context, request deletionRequest) Deletion {
	// The backlogs come first, so that footage that is uploaded meanwhile is in either part.
	ctx = s.peers.IncludeSuspects(ctx)
	parts := []DeletionPart{s.measureBacklogDeletion(ctx, request)}
	responses, errs := s.endpoints.deletion.CallAll(ctx, s.peers.ListSubclusters(), request)
	parts = slices.AppendSeq(parts, maps.Values(responses))
	if len(errs) > 0 {
		parts = append(parts, DeletionPart{Horizon: MinDeletionHorizon, IsIncomplete: true})
	}
	return MergeDeletions(parts...)
}

// StoredFootage is the footage to which a DeletionPart refers.
type StoredFootage struct {
	// Spans has a key for each of archived.
	Spans     store.Inventory
	Estimates map[media.CameraID]store.Estimates
	Archived  footage.CameraSet
	// IsIncomplete is set if there may be more.
	IsIncomplete bool
}

func (s *Service) handleDeletion(ctx context.Context, request deletionRequest) (DeletionPart, error) {
	return s.measureFootage(ctx, request, s.config.Footage.ListStoredFootage(ctx))
}

func (s *Service) measureFootage(ctx context.Context, request deletionRequest, stored StoredFootage) (part DeletionPart, _ error) {
	if err := s.config.Control.Sync(ctx); err != nil {
		return part, err
	}
	inputs := policyInputs{request.PeriodsBefore, s.holds.getTimesByCamera(), request.Now, request.WasPaused}
	before := s.derivePolicy(inputs)
	if inputs.periods, inputs.isPaused = request.PeriodsAfter, false; request.ReleasedHold != "" {
		inputs.holds = groupHoldTimes(slices.Values(slices.DeleteFunc(s.ListHolds(), func(hold Hold) bool { return hold.ID == request.ReleasedHold })))
	}
	after := s.derivePolicy(inputs)
	var archiveErr error
	for horizon := MinDeletionHorizon; ; horizon += min(horizon, request.MaxHorizon-horizon) {
		for camera, spans := range stored.Spans {
			// Measured and estimated frames can state the same time, so a time counts if either kind is deleted.
			previous, next := before(camera), after(camera)
			measured := listShortenedTimes(previous, next, horizon)
			// The archived spans of all cameras need not fit in memory.
			var summary store.CameraSummary
			if _, isArchived := stored.Archived[camera]; isArchived && len(measured) > 0 && archiveErr == nil {
				summary, archiveErr = s.config.Footage.ListArchived(ctx, camera)
			}
			previous.Estimates = slices.Concat(stored.Estimates[camera], summary.Estimates)
			next.Estimates = previous.Estimates
			shortened := footage.SubtractRanges(footage.AllTimes, append(measured, listShortenedTimes(previous, next, horizon)...), nil)
			part.AddCamera(camera, summary.Spans.Remove(spans...).Add(spans...), shortened, next.Holds...)
		}
		if part.IsIncomplete = stored.IsIncomplete || archiveErr != nil; part.IsIncomplete || len(part.Cameras) > 0 {
			part.Horizon = horizon
		}
		if part.Horizon != 0 || horizon >= request.MaxHorizon {
			return part, nil
		}
	}
}

// listShortenedTimes returns the capture times that after deletes earlier than before does, and within horizon.
func listShortenedTimes(before, after store.Expiry, horizon time.Duration) (shortened []media.TimeRange) {
	ranges := slices.Concat(before.Holds, before.Inherited, after.Holds, after.Inherited)
	for _, estimate := range after.Estimates {
		ranges = append(ranges, estimate.Stated)
	}
	boundaries := []media.Timestamp{math.MinInt64, math.MaxInt64}
	for _, times := range ranges {
		boundaries = append(boundaries, times.Start, times.End)
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	for i, end := range boundaries[1:] {
		times := media.TimeRange{Start: boundaries[i], End: end}
		if previous, next := findCutoff(before, times), findCutoff(after, times); next > previous {
			shortened = append(shortened, footage.IntersectTimes(times, media.TimeRange{Start: previous, End: next.Add(horizon)}))
		}
	}
	return shortened
}

// findCutoff returns the capture time before which expiry covers the footage of times. It advances with
// the clock, unless it is the lowest time.
func findCutoff(expiry store.Expiry, times media.TimeRange) media.Timestamp {
	candidates := []media.TimeRange{times}
	for _, estimate := range expiry.Estimates {
		if estimate.Stated.Overlaps(times) {
			candidates = append(candidates, estimate.Bounds)
		}
	}
	cutoff := expiry.Before
	for _, captured := range candidates {
		if expiry.Before == 0 || slices.ContainsFunc(expiry.Holds, captured.Overlaps) {
			return math.MinInt64
		}
		for _, inherited := range expiry.Inherited {
			if captured.Start < inherited.End {
				cutoff = min(cutoff, inherited.Start)
			}
		}
	}
	return cutoff
}
