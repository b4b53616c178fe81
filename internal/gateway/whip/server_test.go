package whip

import (
	"bytes"
	"maps"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pion/webrtc/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"example.com/fieldcam/internal/agent/source"
	"example.com/fieldcam/internal/media"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func countKeyframes(frames []source.Frame) int {
	return len(slices.DeleteFunc(frames, func(frame source.Frame) bool { return !frame.Keyframe }))
}

func TestRefusedRequestsStartNoSession(t *testing.T) {
	f, offer := newFixture(t), offerHeader+videoSection
	for _, test := range []struct {
		method, path, body string
		headers            []string
		expectedStatus     int
	}{
		{"POST", "/whip", offer, nil, http.StatusUnauthorized},
		{"POST", "/whip/other", offer, nil, http.StatusUnauthorized},
		{"POST", "/whip/unavailable", offer, nil, http.StatusServiceUnavailable},
		{"POST", "/whip/SECRET", offer, []string{"Content-Type", "text/plain"}, http.StatusUnsupportedMediaType},
		{"POST", "/whip/SECRET", strings.Repeat("x", maxOfferBytes+1), nil, http.StatusRequestEntityTooLarge},
		{"POST", "/whip/SECRET", offerHeader, nil, http.StatusUnprocessableEntity},
		{"POST", "/whip", offer, []string{"Authorization", "Bearer SECRET"}, http.StatusUnprocessableEntity}, // It has no ICE password.
		{"DELETE", "/whip/sessions/other", "", nil, http.StatusNotFound},
		{"GET", "/whip/other", "", nil, http.StatusNoContent},
		{"OPTIONS", "/whip/other", "", nil, http.StatusOK},
	} {
		status, header, text := f.sendRequest(t, test.method, test.path, test.body, test.headers...)
		assert.Equal(t, test.expectedStatus, status, "%s %s: %s", test.method, test.path, text)
		assert.Equal(t, "*", header.Get("Access-Control-Allow-Origin"))
	}
	assert.Zero(t, f.GetStatistics().SessionCount)
}

func TestSenderOverTCPGivesVideoAndPositionsUntilItsSessionIsDeleted(t *testing.T) {
	f := newFixture(t)
	s := f.startSender(t, nil)
	waitUntil(t, "a second keyframe was requested", func() bool { return countKeyframes(f.camera.listFrames()) >= 2 })
	assert.True(t, f.camera.isDelayKnown.Load())

	require.NoError(t, s.positions.SendText(`{"latitude":100,"longitude":0}`))
	require.NoError(t, s.positions.SendText(`{"latitude":39.5,"longitude":-98.5}`))
	waitUntil(t, "the valid position has arrived", func() bool {
		f.camera.mutex.Lock()
		defer f.camera.mutex.Unlock()
		return slices.Equal(f.camera.positions, []media.Position{{Latitude: 39.5, Longitude: -98.5}})
	})

	status, _, _ := f.sendRequest(t, http.MethodPatch, s.location, candidate)
	assert.Equal(t, http.StatusNoContent, status)
	status, _, _ = f.sendRequest(t, http.MethodPatch, s.location, "", "If-Match", `"*"`)
	assert.Equal(t, http.StatusUnprocessableEntity, status)
	status, _, _ = f.sendRequest(t, http.MethodDelete, s.location, "")
	assert.Equal(t, http.StatusOK, status)
	waitUntil(t, "the session has ended", func() bool { return f.camera.endCount.Load() == 1 && f.GetStatistics().SessionCount == 0 })
}

func TestSenderThatOpensManyDataChannelsIsDisconnected(t *testing.T) {
	f := newFixture(t)
	s := f.startSender(t, newUplink(t))
	for range maxChannelCount {
		_, err := s.connection.CreateDataChannel("surplus", nil)
		require.NoError(t, err)
	}
	waitUntil(t, "the session has ended", func() bool { return f.camera.endCount.Load() == 1 })
}

func TestH265ArrivesAsH265(t *testing.T) {
	f := newFixture(t)
	stream, err := exec.Command("ffmpeg", "-f", "lavfi", "-i", "testsrc2=size=160x120:rate=25", "-frames:v", "25", "-c:v", "libx265",
		"-preset", "ultrafast", "-x265-params", "aud=1:bframes=0:repeat-headers=1:pools=none", "-f", "hevc", "-").Output()
	require.NoError(t, err)
	var pictures [][]byte
	for _, picture := range bytes.Split(stream, []byte{0, 0, 1, 0x46, 1})[1:] { // at each access unit delimiter
		pictures = append(pictures, bytes.TrimRight(picture[1:], "\x00"))
	}
	f.startCodecSender(t, newUplink(t), webrtc.MimeTypeH265, pictures)
	waitUntil(t, "a whole GOP is intact", func() bool {
		frames := f.camera.listFrames()
		return len(frames) > len(pictures) && !slices.ContainsFunc(frames[len(frames)-len(pictures):], func(frame source.Frame) bool { return frame.Damaged })
	})
	assert.Equal(t, media.CodecH265, f.camera.listFrames()[0].Codec)
}

func TestLostPacketsAreRetransmitted(t *testing.T) {
	f, link := newFixture(t), newUplink(t)
	f.startSender(t, link)
	waitUntil(t, "video arrives", func() bool { return len(f.camera.listFrames()) > 0 })
	link.dropsEvery.Store(10)
	// Without retransmissions, no ten packets in a row would arrive.
	const runLength = 40
	waitUntil(t, "many pictures in a row are intact despite the losses", func() bool {
		frames := f.camera.listFrames()
		return link.dropCount.Load() >= 10 && len(frames) > runLength &&
			!slices.ContainsFunc(frames[len(frames)-runLength:], func(frame source.Frame) bool { return frame.Damaged || frame.FollowsLoss })
	})
}

func TestVideoResumesAtAKeyframeAfterAnOutage(t *testing.T) {
	f, link := newFixture(t), newUplink(t)
	f.startSender(t, link)
	waitUntil(t, "video arrives", func() bool { return len(f.camera.listFrames()) > 0 })
	link.dropsEvery.Store(2) // This also drops every other retransmission.
	link.delay.Store(int64(maxGapTimeout))
	waitUntil(t, "a picture is damaged", func() bool {
		return slices.ContainsFunc(f.camera.listFrames(), func(frame source.Frame) bool { return frame.Damaged })
	})
	link.dropsEvery.Store(0)
	waitUntil(t, "a picture is intact again", func() bool { return !f.camera.listFrames()[len(f.camera.listFrames())-1].Damaged })
	frames := f.camera.listFrames()
	for index, frame := range frames[1:] {
		assert.False(t, frames[index].Damaged && !frame.Damaged && !frame.Keyframe, "frame %d refers to a damaged one", index+1)
	}
	assert.Positive(t, f.GetStatistics().LostPackets)
}

func TestRoundTripOfASenderThatAnswersNoKeepaliveIsMeasuredByRetransmissions(t *testing.T) {
	const delay = 300 * time.Millisecond
	f, link := newFixture(t), newUplink(t)
	f.startSender(t, link)
	link.dropsResponses.Store(true)
	link.delay.Store(int64(delay))
	waitUntil(t, "the new round trip is known", func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return slices.ContainsFunc(slices.Collect(maps.Values(f.sessions)), func(s *session) bool { return s.getPath().latestRoundTrip >= delay })
	})
}

// Arrival times alone would hide the first 600 ms, and would take the growing queue for a slow clock.
func TestDelayOfTheUplinkIsPartOfEachFramesAge(t *testing.T) {
	const allowance = 300 * time.Millisecond
	f, link := newFixture(t), newUplink(t)
	link.delay.Store(int64(600 * time.Millisecond))
	s := f.startSender(t, link)
	waitUntil(t, "video has passed a queue of 1.6 s", func() bool {
		count := len(f.camera.listFrames())
		link.delay.Store(int64(time.Duration(600+10*min(count, 100)) * time.Millisecond))
		return count > 200
	})
	require.True(t, f.camera.isDelayKnown.Load())
	intact := slices.DeleteFunc(f.camera.listFrames(), func(frame source.Frame) bool { return frame.Damaged })
	require.NotEmpty(t, intact)
	for _, frame := range intact {
		index := readPictureIndex(t, frame)
		require.Less(t, frame.Captured.Add(-frame.ExtraAge).Sub(s.getCaptureTime(index)), allowance, "frame %d", index)
	}
}
