package recording

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/peercall"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wait"
)

// A camera that defers its footage sends its position each second, outside its sequences. Its owner and one other node keep those
// fixes, so that a search finds the camera before its footage has been uploaded. See journal/reported-positions.md.
const (
	fixSampleInterval = time.Second
	samplesPerCopy    = 5
	// retentionPassesPerFlush gives a minute by default.
	retentionPassesPerFlush = 6
	// A camera that has moved under minFixDistanceMeters gets a fix each idleFixInterval.
	minFixDistanceMeters = 10
	idleFixInterval      = 10 * time.Second
	// duplicateFixMargin is how far the time of an uploaded fix can be from that of its report.
	duplicateFixMargin = 500 * time.Millisecond
)

// fixSampler selects the reports that add to a camera's track.
type fixSampler struct {
	lastFixes map[media.CameraID]Fix
}

// selectFixes takes the latest report of each camera, and forgets the other cameras.
func (f *fixSampler) selectFixes(now media.Timestamp, reported []Fix) (selected []Fix) {
	previous := f.lastFixes
	f.lastFixes = make(map[media.CameraID]Fix, len(reported))
	for _, fix := range reported {
		last, isKnown := previous[fix.Camera]
		isRedundant := isKnown && (fix.Time <= last.Time ||
			fix.Time.Sub(last.Time) < idleFixInterval && store.NewCircle(last.Position, 1).MeasureDistance(fix.Position) < minFixDistanceMeters)
		// An older fix can be from a time whose footage is withheld.
		if !isRedundant && now.Sub(fix.Time) < idleFixInterval {
			selected, last, isKnown = append(selected, fix), fix, true
		}
		if isKnown {
			f.lastFixes[fix.Camera] = last
		}
	}
	return selected
}

// runFixSampler stores the positions of this node's cameras, and sends them to a second node.
func (s *Service) runFixSampler(ctx context.Context) {
	var sampler fixSampler
	var uncopied []Fix
	var copies sync.WaitGroup
	defer copies.Wait()
	for count := 1; wait.Sleep(ctx, fixSampleInterval) == nil; count++ {
		fixes := sampler.selectFixes(s.GetClusterTime(), s.config.ListDeferredFixes())
		s.config.Store.ReportedFixes().AddFixes(fixes)
		if uncopied = append(uncopied, fixes...); count%samplesPerCopy == 0 && len(uncopied) > 0 {
			batch := uncopied
			copies.Go(func() { s.copyFixes(ctx, batch) })
			uncopied = nil
		}
	}
}

// copyFixes tries two nodes of this subcluster, in another domain if possible. The camera still has the fixes if both fail.
func (s *Service) copyFixes(ctx context.Context, fixes []Fix) {
	self, _ := s.nodes.Get(s.self)
	targets := slices.DeleteFunc(s.nodes.ListSubclusterOf(s.self), func(node control.NodeInfo) bool { return node.ID == s.self || !node.IsServing() })
	rank := func(node control.NodeInfo) int {
		state := s.config.Mesh.GetNodeState(node.ID)
		return peercall.ComputeRank(state.Reachable, state.Health.IsWritable(), node.GetDomain() != self.GetDomain(), !node.Movable)
	}
	slices.SortFunc(targets, func(a, b control.NodeInfo) int {
		return cmp.Or(rank(b)-rank(a), cmp.Compare(peercall.ScoreDelegate(s.self, a.ID), peercall.ScoreDelegate(s.self, b.ID)))
	})
	for _, target := range targets[:min(len(targets), 2)] {
		if _, err := s.endpoints.copyFixes.CallNode(ctx, target.ID, fixes); err == nil {
			return
		}
	}
}

// runFixMaintenance writes the reported fixes each minute and when ctx ends, and deletes those that are obsolete.
func (s *Service) runFixMaintenance(ctx context.Context) {
	reported := s.config.Store.ReportedFixes()
	for isRunning := true; isRunning; {
		err := s.deleteObsoleteFixes(ctx)
		isRunning = wait.Sleep(ctx, retentionPassesPerFlush*s.config.RetentionInterval) == nil
		if err = errors.Join(err, reported.Flush(context.WithoutCancel(ctx))); err != nil && isRunning {
			s.config.Logger.Warn("maintain the reported positions", "error", err)
		}
	}
}

// deleteObsoleteFixes deletes the fixes that have expired, and those whose footage the nodes now hold in two copies.
func (s *Service) deleteObsoleteFixes(ctx context.Context) error {
	view, policy := s.GetView(), store.Policy(func(media.CameraID) store.Expiry { return store.Expiry{} })
	if s.HasRules() && len(s.config.Store.ReportedFixes().ListTimes(footage.AllTimes)) > 0 {
		if loaded, err := s.LoadDeletionPolicy(ctx); err == nil {
			policy = loaded // Without a quorum, nothing expires.
		}
	}
	listUploaded := func(camera media.CameraID) []media.TimeRange {
		if !view.Status.RepairComplete {
			return nil
		}
		return footage.WidenRanges(footage.ListSpanTimes(view.Catalog.Readable[camera], media.SeriesMain), duplicateFixMargin)
	}
	listObsolete := func(camera media.CameraID) []media.TimeRange {
		obsolete := listUploaded(camera)
		if expiry := policy(camera); expiry.Before != 0 {
			obsolete = append(obsolete, footage.SubtractRanges(footage.AllTimes, footage.ListTimesBefore(expiry.Before), slices.Concat(expiry.Holds, expiry.Inherited))...)
		}
		return obsolete
	}
	return s.config.Store.ReportedFixes().DeleteFixes(ctx, listObsolete, func(camera media.CameraID, times media.TimeRange) bool {
		return policy(camera).Covers(store.Span{Time: times}) || len(footage.SubtractRanges(times, []media.TimeRange{times}, listUploaded(camera))) == 0
	})
}

// handleReportedFixes returns the unexpired fixes of the request's camera, or those of its sightings.
func (s *Service) handleReportedFixes(ctx context.Context, request positionRequest) (fixes []Fix, err error) {
	reported, hasExpired := s.config.Store.ReportedFixes(), s.BuildExpiryCheck()
	if request.Camera != 0 {
		fixes, err = reported.ListFixes(request.Camera, request.Times, driver.MaxFixes+1)
		return slices.DeleteFunc(fixes, hasExpired), err
	}
	sightings, err := reported.FindCameras(ctx, request.Area, request.Times, hasExpired)
	for _, sighting := range sightings {
		fixes = append(fixes, sighting.First, sighting.Last, sighting.Closest)
	}
	return fixes, err
}

// fetchReportedTimes returns the periods near times for which the nodes of this subcluster have the reported track of each camera.
func (s *Service) fetchReportedTimes(ctx context.Context, times media.TimeRange) map[media.CameraID][]media.TimeRange {
	covered := map[media.CameraID][]media.TimeRange{}
	for _, response := range s.endpoints.reportedTimes.CallNodes(ctx, peercall.ListNodeIDs(s.ListStorageNodes()), times) {
		for camera, ranges := range response {
			for _, reported := range ranges {
				// A camera that stands still gets its next fix only after idleFixInterval.
				covered[camera] = append(covered[camera], media.TimeRange{Start: reported.Start, End: reported.End.Add(idleFixInterval)})
			}
		}
	}
	return covered
}

// addReportedFixes returns recorded, which is sorted by time, with those of reported that it does not repeat.
func addReportedFixes(recorded, reported []Fix) []Fix {
	reported = slices.DeleteFunc(reported, func(fix Fix) bool {
		index, _ := slices.BinarySearchFunc(recorded, fix.Time.Add(-duplicateFixMargin), func(other Fix, time media.Timestamp) int { return cmp.Compare(other.Time, time) })
		return index < len(recorded) && recorded[index].Time.Sub(fix.Time) <= duplicateFixMargin
	})
	return sortFixes(append(recorded, reported...))
}
