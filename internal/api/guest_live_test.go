package api

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/media"
)

func TestLiveGuestResumesWithinAGOPAndLearnsOfWithheldFrames(t *testing.T) {
	type step struct {
		sequence               media.Sequence
		shownAt                media.Timestamp
		isKeyframe, isExpected bool
		expectedGap            media.SequenceRange
	}
	for name, test := range map[string]struct {
		after media.Sequence
		steps []step
	}{
		"new subscription": {0, []step{{sequence: 10, shownAt: 90, isKeyframe: true}, {sequence: 11, shownAt: 110}, {sequence: 12, shownAt: 120, isKeyframe: true, isExpected: true}}},
		"resumed":          {12, []step{{sequence: 13, shownAt: 130, isExpected: true}, {sequence: 14, shownAt: 140, isExpected: true}}},
		"claim of an earlier time": {8, []step{
			{sequence: 9, shownAt: 80}, {sequence: 11, shownAt: 110},
			{sequence: 12, shownAt: 120, isKeyframe: true, isExpected: true, expectedGap: media.SequenceRange{Start: 9, End: 12}},
		}},
		"leading picture of an open GOP": {0, []step{
			{sequence: 10, shownAt: 101, isKeyframe: true, isExpected: true}, {sequence: 11, shownAt: 99}, {sequence: 12, shownAt: 110},
			{sequence: 13, shownAt: 120, isKeyframe: true, isExpected: true, expectedGap: media.SequenceRange{Start: 11, End: 13}},
		}},
	} {
		filter := newLiveGuestFilter(&auth.ShareLink{CreatedAt: 100}, media.SeriesSequences{media.SeriesMain: test.after})
		for _, step := range test.steps {
			item := fanout.Item{Frame: media.Frame{Track: media.TrackVideo, Sequence: step.sequence, CaptureTime: step.shownAt}}
			if step.isKeyframe {
				item.Frame.Flags = media.FlagKeyframe
			}
			assert.Equal(t, step.isExpected, filter.admitItem(&item), "%s, sequence %d", name, step.sequence)
			assert.Equal(t, step.expectedGap, item.Gap, "%s, sequence %d", name, step.sequence)
		}
	}
}
