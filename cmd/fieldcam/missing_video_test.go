package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/client"
)

func TestMissingVideoWarningCountsLowRateVideo(t *testing.T) {
	for expected, states := range map[string][]string{
		"":                            {"saved"},
		"is missing video: 2m0s lost": {"lost", "saved", "lost"},
		"is missing video: 1m0s at the low rate only": {"low_rate"},
		"has no video in this period: 1m0s expired":   {"expired"},
	} {
		ranges := make([]client.TimelineRange, len(states))
		for index, state := range states {
			ranges[index].State = state
			ranges[index].End = ranges[index].Start.Add(time.Minute)
		}
		assert.Equal(t, expected, describeMissingFootage(client.Timeline{Ranges: ranges}))
	}
}

func TestWarningNamesMissingAudio(t *testing.T) {
	minute := client.TimeRange{End: 60e6}
	timeline := client.Timeline{
		Ranges:    []client.TimelineRange{{TimeRange: minute, State: "saved"}},
		TrackGaps: []client.ReplayGap{{TimeRange: minute, Reason: "lost", Track: client.TrackAudio}},
	}
	assert.Equal(t, "is missing audio: 1m0s lost", describeMissingFootage(timeline))
}
