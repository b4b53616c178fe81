package export

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

// newSpeechFrame returns a second of speech.
func newSpeechFrame(talk media.TalkID, speaker string, delay time.Duration) media.Frame {
	record := media.SpeechRecord{Talk: talk, Speaker: speaker}
	for offsetMs := uint32(0); offsetMs < 1000; offsetMs += 20 {
		record.Packets = append(record.Packets, media.SpeechPacket{OffsetMs: offsetMs, Data: []byte{0xf8, 0xff, 0xfe}})
	}
	return media.Frame{Track: media.TrackSpeech, Flags: media.FlagKeyframe, CaptureTime: testStart.Add(delay), Payload: record.Append(nil)}
}

func TestEachTalkWithinThePeriodIsOneFile(t *testing.T) {
	malformed := newSpeechFrame(3, "ben", time.Minute)
	malformed.Payload = malformed.Payload[:19]
	frames := []media.Frame{
		newSpeechFrame(1, "ana", -time.Second), newSpeechFrame(2, "ana", -400*time.Millisecond),
		{Track: media.TrackEvent, CaptureTime: testStart, Payload: media.Marker{Kind: media.MarkerAlert}.Encode()},
		newSpeechFrame(2, "ana", 2*time.Second), newSpeechFrame(3, "ben", 3*time.Second), malformed,
	}
	_, manifest := extractArchive(t, buildArchive(t, frames))
	files := manifest.Cameras[0].Files
	require.Len(t, files, 2)
	assert.Equal(t, []Talk{{"0000000000000002", "ana"}, {"0000000000000003", "ben"}}, []Talk{*files[0].Talk, *files[1].Talk})
	assert.Equal(t, []int{30 + 50, 50}, []int{files[0].AudioFrameCount, files[1].AudioFrameCount})
	assert.Equal(t, testStart, files[0].FirstCaptureTime)
	assert.Equal(t, media.TrackEvent, files[0].Track, "an earlier verifier knows no other track")
	assert.Contains(t, manifest.Cameras[0].Gaps, Gap{newTestRange(time.Minute, time.Minute+media.MaxSpeechRecordDuration), StateUndecodable, media.TrackEvent})

	var archive bytes.Buffer
	request := testRequest
	request.OmitAudio = true
	require.NoError(t, Exporter{Key: testKey, Now: testStart, ReadTrack: newTrackReader(frames)}.WriteArchive(&archive, request))
	_, manifest = extractArchive(t, archive.Bytes())
	assert.Empty(t, manifest.Cameras[0].Files)
}
