package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/media"
)

func TestGuestGetsThePayloadsOfOnlyVideoAndPermittedAudio(t *testing.T) {
	for _, hasAudio := range []bool{false, true} {
		filter := newGuestFilter(&auth.ShareLink{ShareTerms: auth.ShareTerms{HasAudio: hasAudio}}, media.TimeRange{Start: 1, End: 10})
		for track := range media.Track(media.TrackCount) {
			frame := media.Frame{Track: track, Flags: media.FlagKeyframe, CaptureTime: 5, Payload: []byte{1}}
			isExpected := track == media.TrackVideo || track == media.TrackLowVideo || track == media.TrackAudio && hasAudio
			assert.Equal(t, isExpected, filter.admitFrame(&frame) && len(frame.Payload) > 0, "%s, with audio: %t", track, hasAudio)
		}
	}
}

func TestGuestGetsOnlyDecodablePicturesThatAreShownWithinThePeriod(t *testing.T) {
	filter := newGuestFilter(&auth.ShareLink{}, media.TimeRange{Start: 100, End: 200})
	for index, step := range []struct {
		track                  media.Track
		shownAt                media.Timestamp
		isKeyframe, isExpected bool
	}{
		{media.TrackVideo, 90, true, false},
		{media.TrackVideo, 110, false, false},
		{media.TrackPosition, 115, false, false},
		{media.TrackVideo, 120, true, true},
		{media.TrackPosition, 125, false, true},
		{media.TrackLowVideo, 125, false, false},
		{media.TrackVideo, 130, false, true},
		{media.TrackVideo, 200, false, false},
		{media.TrackVideo, 190, false, false}, // A B-frame that refers to the previous picture.
	} {
		frame := media.Frame{Track: step.track, CaptureTime: 80, PresentationOffset: time.Duration(step.shownAt-80) * time.Microsecond}
		if step.isKeyframe {
			frame.Flags = media.FlagKeyframe
		}
		assert.Equal(t, step.isExpected, filter.admitFrame(&frame), "frame %d", index)
	}
}

func TestNodeLimitsTheStreamsOfEachLink(t *testing.T) {
	var streams streamSet
	addStream := func(linkID string) (release func(), err error) {
		_, release, err = streams.addStream(&call{ctx: t.Context(), principal: auth.Principal{Link: &auth.ShareLink{ID: linkID}}})
		return release, err
	}
	var release func()
	for range maxStreamsPerLink {
		var err error
		release, err = addStream("busy")
		require.NoError(t, err)
	}
	_, err := addStream("busy")
	require.ErrorContains(t, err, "limit of 64 connections")
	_, err = addStream("other")
	require.NoError(t, err)
	release()
	_, err = addStream("busy")
	require.NoError(t, err)
}

func FuzzParsedOriginIsOneSourceOfAPolicy(f *testing.F) {
	f.Add("HTTPS://cad.example:443/")
	f.Fuzz(func(t *testing.T, text string) {
		if origin, err := parseOrigin(text); err == nil {
			require.NotRegexp(t, `[\s;,'*]`, origin)
			again, err := parseOrigin(origin)
			require.NoError(t, err)
			require.Equal(t, origin, again)
		}
	})
}
