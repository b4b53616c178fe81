package recording

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
)

// readSeries is Replay without the charge for its start.
func (r *replay) readSeries(ctx context.Context, times media.TimeRange, requested ...media.Series) iter.Seq2[Item, error] {
	s, camera := r.service, r.camera
	return func(yield func(Item, error) bool) {
		s.startingReplays.Add(1)
		reportStart := sync.OnceFunc(func() { s.startingReplays.Add(-1) })
		defer reportStart()
		c, timeline, err := s.fetchTimeline(ctx, camera, times, requested...)
		if err == nil {
			r.coverage, r.reportStart = c, reportStart
			err = mergeByTime(r.listSources(ctx, times, timeline, requested), func(item Item) bool {
				reportStart() // before yield, which a slow client blocks
				return yield(item, nil)
			})
		}
		if err != nil {
			yield(Item{}, fmt.Errorf("replay camera %d: %w", camera, err))
		}
	}
}

// listSources returns the items of each requested series.
func (r *replay) listSources(
	ctx context.Context, times media.TimeRange, timeline []footage.Interval, requested []media.Series,
) (sources []iter.Seq2[Item, error]) {
	selected, primary := footage.SelectSeries(requested)
	for series := range media.Series(media.SeriesCount) {
		if !selected.Contains(series) {
			continue
		}
		source, ranges := *r, []media.TimeRange{times}
		source.series, source.duplicates = series, newDuplicateFilter(r.coverage, series, times)
		source.reportsGaps, source.gaps = true, slices.Clone(timeline)
		if series != primary {
			source.isOptional, source.gaps = true, r.coverage.BuildTimeline(times, series)
			if series == media.SeriesLow {
				ranges = footage.ListTimes(timeline, footage.StateLowRate)
			}
		}
		source.gaps = slices.DeleteFunc(source.gaps, func(interval footage.Interval) bool {
			return interval.State == footage.StateSaved || source.isOptional && !r.coverage.IsTrackGap(series, interval)
		})
		sources = append(sources, source.readRanges(ctx, ranges))
	}
	return sources
}

func (i *Item) startTime() media.Timestamp {
	if i.Gap != nil {
		return i.Gap.Start
	}
	return i.Frame.CaptureTime
}

// mergeByTime passes the earliest next item of any source to visit, until it returns false or a source
// fails. It keeps the order within each source.
func mergeByTime(sources []iter.Seq2[Item, error], visit func(Item) bool) error {
	type head struct {
		next    func() (Item, error, bool)
		item    Item
		hasItem bool
	}
	heads := make([]head, len(sources))
	for i, source := range sources {
		next, stop := iter.Pull2(source)
		defer stop()
		heads[i].next = next
	}
	for {
		var earliest *head
		for i := range heads {
			h := &heads[i]
			if !h.hasItem {
				var err error
				if h.item, err, h.hasItem = h.next(); err != nil {
					return err
				}
			}
			if h.hasItem && (earliest == nil || h.item.startTime() < earliest.item.startTime()) {
				earliest = h
			}
		}
		if earliest == nil || !visit(earliest.item) {
			return nil
		}
		earliest.hasItem = false
	}
}
