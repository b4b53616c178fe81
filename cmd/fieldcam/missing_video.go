package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/fieldcam/client"
)

const (
	stateSaved   = "saved"
	stateLowRate = "low_rate"
)

var missingStateLabels = map[string]string{
	"not_uploaded":    "not uploaded yet",
	"never_captured":  "not recorded",
	"never_connected": "before its first connection",
	stateLowRate:      "at the low rate only",
	"unavailable":     "on nodes that do not answer",
	"unknown":         "without a recording",
}

// warnOfMissingVideo says, for each camera, how much of period is not saved and why.
func warnOfMissingVideo(in invocation, ids []client.CameraID, period client.TimeRange) {
	if period.End = min(period.End, client.NewTimeRange(time.Now(), time.Now()).End); period.End <= period.Start {
		return
	}
	for _, id := range ids {
		timeline, err := in.client.GetTimeline(in.ctx, id, period, client.TrackLowVideo)
		warning := describeMissingVideo(timeline.Ranges)
		if err != nil {
			warning = fmt.Sprintf("may lack video: %v", err)
		}
		if warning != "" {
			camera, _ := in.client.GetCamera(in.ctx, id) // Without it, the warning names the ID.
			in.PrintErrf("Warning: %s %s.\n", cmp.Or(camera.Name, fmt.Sprint("camera ", id)), warning)
		}
	}
}

func describeMissingVideo(ranges []client.TimelineRange) string {
	durations := map[string]time.Duration{}
	for _, part := range ranges {
		durations[part.State] += part.End.Sub(part.Start)
	}
	var parts []string
	for _, state := range slices.Sorted(maps.Keys(durations)) {
		if state != stateSaved {
			parts = append(parts, fmt.Sprint(durations[state].Round(time.Millisecond), " ", cmp.Or(missingStateLabels[state], state)))
		}
	}
	switch {
	case len(parts) == 0:
		return ""
	case durations[stateSaved]+durations[stateLowRate] == 0:
		return "has no video in this period: " + strings.Join(parts, ", ")
	default:
		return "is missing video: " + strings.Join(parts, ", ")
	}
}
