package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
)

// Package recording, which defines the states, builds only on Linux.
const (
	stateSaved       = "saved"
	stateLowRate     = "low_rate"
	stateNotUploaded = "not_uploaded"
)

var stateLabels = map[string]string{
	stateSaved:        "saved",
	stateNotUploaded:  "not uploaded yet",
	"never_captured":  "not recorded",
	"never_connected": "before its first connection",
	stateLowRate:      "at the low rate only",
	"lost":            "lost",
	"expired":         "expired",
	"unavailable":     "in an archive or on nodes that do not answer",
	"unknown":         "without a recording",
}

var trackLabels = map[media.Track]string{
	media.TrackVideo:    "video",
	media.TrackPosition: "positions",
	media.TrackLowVideo: "low-rate video",
	media.TrackAudio:    "audio",
	media.TrackEvent:    "events",
	media.TrackSpeech:   "speech",
}

// warnOfMissingVideo says, for each camera, how much of period is not saved and why.
func warnOfMissingVideo(in invocation, ids []client.CameraID, period client.TimeRange) {
	if period.End = min(period.End, client.NewTimeRange(time.Now(), time.Now()).End); period.End <= period.Start {
		return
	}
	for _, id := range ids {
		timeline, err := in.client.GetTimeline(in.ctx, id, period, slices.Sorted(maps.Keys(trackLabels))...)
		warning := describeMissingFootage(timeline)
		if err != nil {
			warning = fmt.Sprintf("may lack video: %v", err)
		}
		if slices.ContainsFunc(timeline.Ranges, func(part client.TimelineRange) bool { return part.State == stateNotUploaded }) {
			warning += ". What is not uploaded has one copy, on the camera; `fieldcam footage list` shows its progress"
		}
		if warning != "" {
			camera, _ := in.client.GetCamera(in.ctx, id) // Without it, the warning names the ID.
			in.PrintErrf("Warning: %s %s.\n", cmp.Or(camera.Name, fmt.Sprint("camera ", id)), warning)
		}
	}
}

func describeMissingFootage(timeline client.Timeline) string {
	gaps, hasVideo := slices.Clone(timeline.TrackGaps), false
	for _, part := range timeline.Ranges {
		if hasVideo = hasVideo || part.State == stateSaved || part.State == stateLowRate; part.State != stateSaved {
			gaps = append(gaps, client.ReplayGap{TimeRange: part.TimeRange, Reason: part.State})
		}
	}
	var clauses []string
	for track := range media.Track(media.TrackCount) {
		summary := "is missing " + trackLabels[track]
		if track == media.TrackVideo && !hasVideo {
			summary = "has no video in this period"
		}
		if reasons := formatGapDurations(gaps, track); reasons != "" {
			clauses = append(clauses, summary+": "+reasons)
		}
	}
	return strings.Join(clauses, "; it ")
}

// formatGapDurations returns the total duration of each reason among the gaps of track.
func formatGapDurations(gaps []client.ReplayGap, track media.Track) string {
	durations := map[string]time.Duration{}
	for _, gap := range gaps {
		if gap.Track == track {
			durations[gap.Reason] += gap.End.Sub(gap.Start)
		}
	}
	var parts []string
	for _, state := range slices.Sorted(maps.Keys(durations)) {
		parts = append(parts, fmt.Sprint(durations[state].Round(time.Millisecond), " ", cmp.Or(stateLabels[state], state)))
	}
	return strings.Join(parts, ", ")
}
