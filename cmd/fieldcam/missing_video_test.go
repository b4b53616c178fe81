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
		assert.Equal(t, expected, describeMissingVideo(ranges))
	}
}
