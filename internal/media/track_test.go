package media

import (
	"bytes"
	"math"
	"testing"
)

func TestSeriesHaveDisjointSequences(t *testing.T) {
	for _, issued := range []Incarnation{NewIncarnation(1, 0), NewIncarnation(MaxEpoch, MaxIncarnationIndex)} {
		for series := range Series(SeriesCount) {
			sequence := NewSequence(issued.WithSeries(series), math.MaxUint32-1)
			if sequence.Series() != series || sequence.Incarnation().Epoch() != issued.Epoch() {
				t.Errorf("sequence %x has series %d and epoch %d", sequence, sequence.Series(), sequence.Incarnation().Epoch())
			}
			if main := sequence.Incarnation().WithSeries(SeriesMain); main != issued {
				t.Errorf("main incarnation of sequence %x is %x, expected %x", sequence, main, issued)
			}
			for other := range Series(SeriesCount) {
				if isContained := other.Sequences().Contains(sequence); isContained != (other == series) {
					t.Errorf("series %d contains sequence %x: %t", other, sequence, isContained)
				}
			}
		}
	}
}

func TestTrackNamesRoundTrip(t *testing.T) {
	var parsed Track
	for track := range Track(TrackCount) {
		if err := parsed.UnmarshalText([]byte(track.String())); err != nil || parsed != track {
			t.Errorf("track %q parses as %q with error %v", track, parsed, err)
		}
	}
	if parsed.UnmarshalText([]byte("subtitles")) == nil {
		t.Error("an unknown track name is accepted")
	}
}

func FuzzParseAudioPacket(f *testing.F) {
	f.Add(AudioPacket{Codec: CodecAAC, ChannelCount: 2, SampleRate: 48000, Config: []byte{0x11, 0x90}, Data: []byte{1}}.Append(nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if packet, err := ParseAudioPacket(payload); err == nil && !bytes.Equal(packet.Append(nil), payload) {
			t.Errorf("payload %x is encoded again as %x", payload, packet.Append(nil))
		}
	})
}
