// Package talktest speaks to a unit and listens at its agent, for tests of talk-back on real processes.
package talktest

import (
	"context"
	"encoding/json"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/pion/opus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

const (
	// PacketDuration is that of each packet of EncodeTone.
	PacketDuration = 20 * time.Millisecond
	// ToneHz is the frequency of EncodeTone.
	ToneHz      = 440
	waitTimeout = 50 * time.Second
)

// EncodeTone returns the packets of media.MaxTalkDuration of a tone, at 24 kbit/s. No two are equal.
var EncodeTone = sync.OnceValue(func() (packets [][]byte) {
	encoder, _ := opus.NewEncoder() // The defaults are valid.
	samples := make([]float32, media.SpeechSampleRate*PacketDuration/time.Second)
	for index := range int(media.MaxTalkDuration / PacketDuration) {
		for i := range samples {
			seconds := float64(index*len(samples)+i) / media.SpeechSampleRate
			samples[i] = float32((0.4 + 0.1*math.Sin(seconds*seconds)) * math.Sin(2*math.Pi*ToneHz*seconds+0.3*math.Sin(7.3*seconds)))
		}
		packet := make([]byte, media.MaxSpeechPacketSize)
		size, _ := encoder.EncodeFloat32(samples, packet) // The frame has the required length.
		packets = append(packets, packet[:size])
	}
	return packets
})

// MeasureFrequency counts the rising zero crossings in the loud part of samples.
func MeasureFrequency(samples []int16, sampleRate int) (hz float64) {
	const threshold = 2000
	var periods []int
	isLow, previous := false, -1
	for index, sample := range samples {
		if isLow && sample > threshold {
			if isLow = false; previous >= 0 {
				periods = append(periods, index-previous)
			}
			previous = index
		}
		isLow = isLow || sample < -threshold
	}
	if slices.Sort(periods); len(periods) < 20 {
		return 0
	}
	return float64(sampleRate) / float64(periods[len(periods)/2])
}

// Speaker holds the key and sends EncodeTone in real time, each packet once its last sample has been captured.
type Speaker struct {
	// StartedAt is the capture time of the first packet.
	StartedAt time.Time
	t         testing.TB
	release   context.CancelFunc
	ended     chan struct{}

	mutex  sync.Mutex
	status client.TalkStatus
	err    error
}

// StartSpeaker presses the key.
func StartSpeaker(t testing.TB, api *client.Client, camera client.CameraID) *Speaker {
	tone, packets := EncodeTone(), make(chan client.SpokenPacket)
	ctx, release := context.WithCancel(t.Context())
	s := &Speaker{StartedAt: time.Now(), t: t, release: release, ended: make(chan struct{})}
	var goroutines sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	goroutines.Go(func() {
		defer close(packets)
		for index, data := range tone {
			packet := client.SpokenPacket{CapturedAt: s.StartedAt.Add(time.Duration(index) * PacketDuration), Data: data}
			if wait.Sleep(ctx, time.Until(packet.CapturedAt.Add(PacketDuration))) != nil {
				return
			}
			select {
			case packets <- packet:
			case <-ctx.Done():
				return
			}
		}
	})
	goroutines.Go(func() {
		defer close(s.ended)
		defer release()
		s.setStatus(api.Talk(t.Context(), camera, packets, func(status client.TalkStatus) { s.setStatus(status, nil) }))
	})
	return s
}

func (s *Speaker) setStatus(status client.TalkStatus, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.status, s.err = status, err
}

// GetStatus returns the latest status, and the error with which the talk has ended.
func (s *Speaker) GetStatus() (client.TalkStatus, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.status, s.err
}

// WaitForStatus returns the first status for which isExpected is true.
func (s *Speaker) WaitForStatus(description string, isExpected func(client.TalkStatus) bool) client.TalkStatus {
	s.t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(PacketDuration) {
		status, err := s.GetStatus()
		require.NoError(s.t, err)
		if isExpected(status) {
			return status
		}
		require.True(s.t, !status.IsFinal && time.Now().Before(deadline), "the status is %+v while waiting until %s", status, description)
	}
}

// WaitUntilPlayed waits until the unit has confirmed a further duration of speech.
func (s *Speaker) WaitUntilPlayed(duration time.Duration) {
	s.t.Helper()
	before, _ := s.GetStatus()
	s.WaitForStatus("the unit plays the speech", func(status client.TalkStatus) bool {
		return status.State == client.TalkReceiving && status.PlayedMs >= before.PlayedMs+duration.Milliseconds()
	})
}

// WaitForEnd returns the result of a talk that ends by itself.
func (s *Speaker) WaitForEnd() (client.TalkStatus, error) {
	<-s.ended
	return s.GetStatus()
}

// ReleaseKey returns the final status.
func (s *Speaker) ReleaseKey() client.TalkStatus {
	s.release()
	status, err := s.WaitForEnd()
	require.NoError(s.t, err)
	return status
}

// Listener reads the speech at an agent's socket until the test ends.
type Listener struct {
	mutex sync.Mutex
	lines []control.SpeechLine
}

// StartListener returns once the agent has the listener.
func StartListener(t testing.TB, socketPath string) *Listener {
	stream, err := control.OpenSpeech(t.Context(), socketPath, control.FormatOpus)
	require.NoError(t, err)
	l := &Listener{}
	var goroutine sync.WaitGroup
	t.Cleanup(goroutine.Wait)
	goroutine.Go(func() {
		defer stream.Close()
		for decoder := json.NewDecoder(stream); ; {
			var line control.SpeechLine
			if decoder.Decode(&line) != nil {
				return
			}
			assert.Less(t, line.AgeMs, media.MaxSpeechAge.Milliseconds())
			l.mutex.Lock()
			l.lines = append(l.lines, line)
			l.mutex.Unlock()
		}
	})
	return l
}

// ListLines returns what the agent has played, without the concealed losses.
func (l *Listener) ListLines() []control.SpeechLine {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(l.lines), func(line control.SpeechLine) bool { return line.Opus == nil })
}

var indexTone = sync.OnceValue(func() map[string]int {
	indexes := map[string]int{}
	for index, packet := range EncodeTone() {
		indexes[string(packet)] = index
	}
	return indexes
})

// FindIndex returns the index of packet in EncodeTone, or -1.
func FindIndex(packet []byte) int {
	if index, exists := indexTone()[string(packet)]; exists {
		return index
	}
	return -1
}

// RequireOrder checks that lines, which are of one Speaker, have packets of EncodeTone, each once and in order.
func RequireOrder(t testing.TB, lines []control.SpeechLine) {
	t.Helper()
	require.NotEmpty(t, lines)
	previous := -1
	for _, line := range lines {
		index := FindIndex(line.Opus)
		require.Greater(t, index, previous)
		previous = index
	}
}
