package main

import (
	"slices"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
)

// fetchVideoTimeline returns the timeline of main video, with low_rate where that has nothing to report and low-rate video is recorded.
func fetchVideoTimeline(in invocation, id client.CameraID, period client.TimeRange) (client.Timeline, error) {
	timeline, err := in.client.GetTimeline(in.ctx, id, period)
	if err != nil || !slices.ContainsFunc(timeline.Ranges, deniesRecording) {
		return timeline, err
	}
	withLowRate, err := in.client.GetTimeline(in.ctx, id, period, media.TrackLowVideo)
	timeline.Ranges = markLowRate(timeline.Ranges, withLowRate.Ranges)
	return timeline, err
}

// deniesRecording is false for the states that say what has become of main video, which low_rate would hide.
func deniesRecording(part client.TimelineRange) bool {
	return part.State == "never_captured" || part.State == "unknown"
}

// markLowRate replaces the parts of ranges that deny a recording with the low_rate parts of withLowRate. Both are sorted by time.
func markLowRate(ranges, withLowRate []client.TimelineRange) (marked []client.TimelineRange) {
	appendRange := func(start, end media.Timestamp, state string) {
		if last := len(marked) - 1; last >= 0 && start < end && marked[last].State == state {
			marked[last].End = end
		} else if start < end {
			marked = append(marked, client.TimelineRange{TimeRange: client.TimeRange{Start: start, End: end}, State: state})
		}
	}
	for _, part := range ranges {
		for _, low := range withLowRate {
			if deniesRecording(part) && low.State == stateLowRate && low.Overlaps(part.TimeRange) {
				start, end := max(part.Start, low.Start), min(part.End, low.End)
				appendRange(part.Start, start, part.State)
				appendRange(start, end, stateLowRate)
				part.Start = end
			}
		}
		appendRange(part.Start, part.End, part.State)
	}
	return marked
}
