package retention

import (
	"context"
	"slices"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/peercall"
	"example.com/fieldcam/internal/store"
)

// MomentRetention is what retention and holds mean for the footage of one camera at one time.
type MomentRetention struct {
	// IsExpired means that the footage is deleted or about to be.
	IsExpired bool
	// CaseNumbers are those of the holds that cover it, sorted.
	CaseNumbers []string
}

// NewRetentionLookup returns a function, for one goroutine, that answers from the cached control state. It asks another
// subcluster only about a time that the present policy keeps and an earlier one did not.
func (s *Service) NewRetentionLookup() func(media.CameraID, media.Timestamp) MomentRetention {
	policy, findCutoff := s.BuildPolicy(), s.buildCutoffLookup()
	fetched := map[media.CameraID]media.Timestamp{}
	findDeletedBefore := func(camera media.CameraID, time media.Timestamp, current store.Expiry) media.Timestamp {
		if _, isFetched := fetched[camera]; !isFetched && time < findCutoff(camera) && (current.Before <= time || len(current.Holds)+len(current.Inherited) > 0) {
			ctx, cancel := context.WithTimeout(context.Background(), peercall.MemoryQueryTimeout)
			defer cancel()
			fetched[camera] = s.config.Footage.FetchExcerpts(ctx, camera)(camera).ExpiredBefore
		}
		return max(fetched[camera], s.config.Footage.GetExpiredBefore(camera))
	}
	holdsByCamera, listInherited := map[media.CameraID][]Hold{}, s.BuildInheritanceLookup()
	return func(camera media.CameraID, time media.Timestamp) (result MomentRetention) {
		if _, isCached := holdsByCamera[camera]; !isCached {
			holdsByCamera[camera] = s.holds.listByCamera(camera)
		}
		current := policy(camera)
		deleted := store.Expiry{Before: findDeletedBefore(camera, time, current), Inherited: listInherited(camera)}
		for _, hold := range holdsByCamera[camera] {
			if deleted.Holds = append(deleted.Holds, hold.listIntactTimes(camera)...); hold.Contains(time) {
				result.CaseNumbers = append(result.CaseNumbers, hold.CaseNumber)
			}
		}
		slices.Sort(result.CaseNumbers)
		moment := store.Span{Time: media.TimeRange{Start: time, End: time + 1}}
		return MomentRetention{IsExpired: current.Covers(moment) || deleted.Covers(moment), CaseNumbers: slices.Compact(result.CaseNumbers)}
	}
}
