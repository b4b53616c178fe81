package source

import (
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func TestSampleRateIsCorrectedOrReportedOnlyIfItIsWrong(t *testing.T) {
	for name, test := range map[string]struct {
		codec                                media.AudioCodec
		declaredRate, trueRate, recordedRate int
		clockSpeed, lossShare                float64
		bufferedTime                         time.Duration
	}{
		"double rate, timestamps count samples": {media.CodecALaw, 8000, 16000, 16000, 2, 0, 0},
		"double rate, right timestamps":         {media.CodecALaw, 8000, 16000, 16000, 1, 0, 0},
		"double rate after a buffer":            {media.CodecALaw, 8000, 16000, 16000, 2, 0, 2 * time.Second},
		"half rate":                             {media.CodecMuLaw, 16000, 8000, 8000, 0.5, 0, 0},
		"AAC at 48 kHz declared as 44.1 kHz":    {media.CodecAAC, 44100, 48000, 44100, 1, 0, 0},
		"Opus at a third of its rate":           {media.CodecOpus, 48000, 16000, 48000, 1.0 / 3, 0, 0},
		"only the clock is wrong":               {media.CodecAAC, 16000, 16000, 16000, 90.0 / 16, 0, 0},
		"half of the packets are missing":       {media.CodecALaw, 16000, 16000, 16000, 1, 0.5, 0},
		"buffered input":                        {media.CodecALaw, 8000, 8000, 8000, 1, 0, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			var frames []*timedFrame
			var log strings.Builder
			var now time.Duration
			s, random := newTestStream(&frames), rand.New(rand.NewPCG(1, 2))
			s.config.Now, s.config.Logger = func() media.Instant { return media.Instant(now) }, slog.New(slog.NewTextHandler(&log, nil))
			packet := media.AudioPacket{Codec: test.codec, ChannelCount: 1, SampleRate: test.declaredRate, Data: make([]byte, 320)}
			for nominal := time.Duration(0); nominal < time.Minute; nominal += convertTicks(int64(packet.SampleCount()), int64(test.trueRate)) {
				// The buffer is sent at twice the real speed.
				sent := max(nominal, test.bufferedTime/2+nominal/2*min(test.bufferedTime, 1))
				now = max(now, sent+time.Duration(random.Int64N(int64(10*time.Millisecond))))
				if s.frameCount, s.videoLateness = 1, sent-nominal; random.Float64() >= test.lossShare {
					s.writeOffsetAudio([]media.AudioPacket{packet}, time.Duration(float64(nominal)*test.clockSpeed), nil)
				}
			}
			for _, frame := range frames {
				recorded, err := media.ParseAudioPacket(frame.Payload)
				require.NoError(t, err)
				require.Equal(t, test.recordedRate, recorded.SampleRate)
			}
			assert.InEpsilon(t, time.Minute, frames[len(frames)-1].decodeTime, 0.01)
			assert.Equal(t, test.trueRate != test.declaredRate, strings.Contains(log.String(), "declared sample rate"))
		})
	}
}

func TestWrongAACSampleRateIsReportedUntilItIsCorrected(t *testing.T) {
	const interval = 64 * time.Millisecond
	var frames []*timedFrame
	var reported error
	var now time.Duration
	s := newTestStream(&frames)
	s.frameCount, s.config.Now, s.config.OnAudioError = 1, func() media.Instant { return media.Instant(now) }, func(err error) { reported = err }
	packet := media.AudioPacket{Codec: media.CodecAAC, ChannelCount: 1, SampleRate: 8000, Config: []byte{0x15, 0x88}, Data: []byte{1}}
	for ; now < 8*time.Second; now += interval {
		s.writeAudio([]media.AudioPacket{packet}, now)
	}
	require.Equal(t, 16000, s.audio.estimator.rate.sampleRate)
	require.ErrorContains(t, reported, "the sample rate is 16000 Hz, not the declared 8000 Hz")
	packet.SampleRate, packet.Config = 16000, []byte{0x14, 0x08}
	s.writeAudio([]media.AudioPacket{packet}, now)
	require.NoError(t, reported)
}
