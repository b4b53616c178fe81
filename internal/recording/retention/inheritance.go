package retention

import (
	"math"
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/store"
)

// RemoveDeleted removes from missing the frames that retention may have deleted since observedAt, when
// they existed. The present policy cannot tell: a rule, a hold or a pause may be newer than the deletion.
func (s *Service) RemoveDeleted(
	camera media.CameraID, missing store.SpanSet, deleted store.Expiry, observedAt media.Timestamp,
) store.SpanSet {
	if len(missing) == 0 || deleted.Before == 0 {
		return missing
	}
	for _, hold := range s.holds.listByCamera(camera) {
		if hold.CreatedAt < observedAt {
			deleted.Holds = append(deleted.Holds, hold.TimeRange)
		} else {
			deleted.Holds = append(deleted.Holds, hold.listIntactTimes(camera)...)
		}
	}
	deleted.Inherited = slices.DeleteFunc(slices.Clone(deleted.Inherited), func(inherited media.TimeRange) bool {
		return inherited.End.Add(-store.MaxFrameInterval) > observedAt // The camera left that group later.
	})
	return slices.DeleteFunc(missing, func(span store.Span) bool {
		// The times of a span that was cut reach to the frames on either side, which a hold may have kept.
		step, expiry := footage.ComputeMaxStep(span.Time.End.Sub(span.Time.Start)/time.Duration(span.Sequences.Len())), deleted
		expiry.Holds = footage.WidenRanges(deleted.Holds, -min(step, store.MaxFrameInterval))
		return len(RemoveExpired(store.SpanSet{span}, expiry)) == 0
	})
}

// BuildDeletionFilter returns RemoveDeleted for one comparison.
func (s *Service) BuildDeletionFilter() DeletionFilter {
	listInherited := s.BuildInheritanceLookup()
	return func(camera media.CameraID, missing store.SpanSet, deleted store.Expiry, observedAt media.Timestamp) store.SpanSet {
		deleted.Inherited = listInherited(camera)
		return s.RemoveDeleted(camera, missing, deleted, observedAt)
	}
}

// cutoffSchema has, for each group whose period was lengthened or removed, the capture time before which footage had expired by then.
var cutoffSchema = control.Schema[media.Timestamp]{Prefix: "recording/cutoffs/", Version: 1}

// findGroupCutoff returns the capture time before which footage of group may have expired by the time at.
func (s *Service) findGroupCutoff(inputs policyInputs, group string, at media.Timestamp) media.Timestamp {
	cutoff := media.Timestamp(math.MinInt64)
	if row, exists := s.cutoffs.Get(group); exists {
		cutoff = min(row.Value, at)
	}
	if period, hasRule := inputs.periods[group]; hasRule {
		cutoff = max(cutoff, at.Add(-period))
	}
	return cutoff
}

// buildCutoffLookup returns a function that gives a capture time from which no footage of a camera has expired, under any rule so far.
func (s *Service) buildCutoffLookup() func(media.CameraID) media.Timestamp {
	inputs := s.readPolicyInputs()
	return func(id media.CameraID) media.Timestamp {
		camera, _ := s.config.FindCamera(id)
		cutoff := s.findGroupCutoff(inputs, camera.Group, inputs.now)
		for group, leftAt := range camera.FormerGroups {
			cutoff = max(cutoff, s.findGroupCutoff(inputs, group, leftAt))
		}
		return cutoff
	}
}

// BuildInheritanceLookup returns a function that lists the capture times of a camera that its former groups have always kept.
// store.Expiry.Inherited can be more: a period may have been shorter, and footage may have expired before the camera joined a group.
func (s *Service) BuildInheritanceLookup() func(media.CameraID) []media.TimeRange {
	inputs := s.readPolicyInputs()
	return func(id media.CameraID) (inherited []media.TimeRange) {
		camera, _ := s.config.FindCamera(id)
		for group, leftAt := range camera.FormerGroups {
			kept := media.TimeRange{Start: s.findGroupCutoff(inputs, group, inputs.now), End: leftAt.Add(store.MaxFrameInterval)}
			for other, otherLeftAt := range camera.FormerGroups {
				if otherLeftAt < leftAt {
					kept.Start = max(kept.Start, s.findGroupCutoff(inputs, other, otherLeftAt))
				}
			}
			if kept.Start < kept.End {
				inherited = append(inherited, kept)
			}
		}
		return inherited
	}
}

// ListKeptTimes returns the times of camera from which holds and former groups have prevented any deletion.
func (s *Service) ListKeptTimes(camera media.CameraID) []media.TimeRange {
	kept := s.holds.listIntactTimes(camera)
	if registration, _ := s.config.FindCamera(camera); len(registration.FormerGroups) > 0 {
		kept = append(kept, s.BuildInheritanceLookup()(camera)...)
	}
	return kept
}

// DeletionFilter removes from missing the frames of camera that retention may have deleted.
type DeletionFilter func(camera media.CameraID, missing store.SpanSet, deleted store.Expiry, observedAt media.Timestamp) store.SpanSet
