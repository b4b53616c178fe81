package store

import (
	"context"
	"slices"

	"example.com/fieldcam/internal/media"
)

// listSearchable returns the databases that have fixes and are on a working disk.
func (r *ReportedFixes) listSearchable() []*reportedPart {
	return slices.DeleteFunc(slices.Clone(r.parts), func(p *reportedPart) bool { return !p.disk.isWorking() || len(*p.times.Load()) == 0 })
}

// ListTimes returns, for each camera that has any, the periods that overlap times and in which no two fixes are over MaxReportedFixInterval apart.
func (r *ReportedFixes) ListTimes(times media.TimeRange) map[media.CameraID][]media.TimeRange {
	covered := map[media.CameraID][]media.TimeRange{}
	addNear := func(camera media.CameraID, added media.TimeRange) {
		if added.Start.Add(-MaxReportedFixInterval) < times.End && times.Start < added.End.Add(MaxReportedFixInterval) {
			covered[camera] = addTimes(covered[camera], added)
		}
	}
	// A fix that is flushed meanwhile is in either, as long as the pending ones are read first.
	for _, fix := range r.listPending() {
		addNear(fix.Camera, fix.getTimes())
	}
	for _, p := range r.listSearchable() {
		for camera, ranges := range *p.times.Load() {
			for _, stored := range ranges {
				addNear(camera, stored)
			}
		}
	}
	return covered
}

// ListFixes returns up to limit of the fixes of camera within times, in no particular order.
func (r *ReportedFixes) ListFixes(camera media.CameraID, times media.TimeRange, limit int) (fixes []Fix, err error) {
	collect := func(fix Fix) {
		if fix.Camera == camera && times.Contains(fix.Time) && len(fixes) < limit {
			fixes = append(fixes, fix)
		}
	}
	for _, fix := range r.listPending() {
		collect(fix)
	}
	for _, p := range r.listSearchable() {
		if err := p.index.visitFixes(camera, getMinute(times.Start), getMinute(times.End), collect); err != nil {
			return nil, err
		}
	}
	return fixes, nil
}

// FindCameras is Store.FindCameras for the fixes for which isHidden is false.
func (r *ReportedFixes) FindCameras(ctx context.Context, area Area, times media.TimeRange, isHidden func(Fix) bool) (Sightings, error) {
	search := areaSearch{area: area, times: times, isHidden: isHidden, sightings: Sightings{}}
	for _, fix := range r.listPending() {
		search.addFix(fix)
	}
	for _, p := range r.listSearchable() {
		if err := search.addIndex(ctx, p.index); err != nil {
			return nil, err
		}
	}
	return search.sightings, nil
}
