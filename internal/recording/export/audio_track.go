package export

import (
	"bytes"
	"time"

	"github.com/abema/go-mp4"

	"example.com/fieldcam/internal/media"
)

const (
	// syncTolerance is how far a packet may be from its capture time before the track is corrected.
	syncTolerance = 30 * time.Millisecond
	// maxSilence is the longest gap that is filled. Audio after a longer one starts another track.
	maxSilence = 10 * time.Minute
	// A packet gives up at most one part in shorteningDivisor of its duration.
	shorteningDivisor = 16
	maxAudioTracks    = 16
)

// audioTrack holds packets of one format. Many players ignore the times of audio samples and play them
// back to back, so a gap is filled with silence.
type audioTrack struct {
	sampleTable
	audioCodec
	// formatHeader is the part of each frame's payload before its data.
	formatHeader []byte
	start        media.Timestamp
	lastCaptured media.Timestamp
	tickCount    int64
	// flac is nil unless the format is G.711.
	flac *flacTrack
}

// writeAudio appends a TrackAudio frame, and reports whether it was valid.
func (m *movieWriter) writeAudio(frame *media.Frame) (isWritten bool, err error) {
	t := m.selectAudioTrack(frame)
	if t == nil {
		return false, nil
	}
	data, tolerance := frame.Payload[len(t.formatHeader):], convertToTicks(syncTolerance, t.timescale)
	if silenceTicks := t.measurePacket(t.silence); t.measureGap(frame) > tolerance {
		for t.measureGap(frame) > max(silenceTicks/2, silenceTicks-tolerance) {
			t.addPacket(t.silence, silenceTicks)
		}
	}
	ticks := t.measurePacket(data)
	if excess := -t.measureGap(frame) - tolerance; excess > 0 {
		limit := ticks / shorteningDivisor // The camera's audio clock is fast.
		// A codec that declares too low a sample rate has packets that are longer than their interval.
		if interval := convertToTicks(frame.CaptureTime.Sub(t.lastCaptured), t.timescale); t.sampleSize == 0 && interval > 0 {
			limit = max(limit, ticks-interval)
		}
		ticks -= min(excess, limit)
	}
	t.lastCaptured = frame.CaptureTime
	t.addPacket(data, ticks)
	return true, m.flushIfDue(frame.CaptureTime)
}

// parseAudioFrame also returns the part of the payload before the packet's data.
func parseAudioFrame(frame *media.Frame) (packet media.AudioPacket, formatHeader []byte, isValid bool) {
	packet, err := media.ParseAudioPacket(frame.Payload)
	return packet, frame.Payload[:len(frame.Payload)-len(packet.Data)], err == nil && len(packet.Data) > 0 && packet.SampleCount() > 0
}

// changesAudioFormat reports whether frame is valid and has another format than the movie's audio.
func (m *movieWriter) changesAudioFormat(frame *media.Frame) bool {
	packet, header, isValid := parseAudioFrame(frame)
	if !isValid || len(m.audio) == 0 || bytes.Equal(header, m.audio[0].formatHeader) {
		return false
	}
	_, err := newAudioCodec(packet)
	return err == nil
}

// selectAudioTrack returns the last track if frame continues it, and else a new one, or nil for an invalid frame.
func (m *movieWriter) selectAudioTrack(frame *media.Frame) *audioTrack {
	packet, header, isValid := parseAudioFrame(frame)
	if !isValid {
		return nil
	}
	if len(m.audio) > 0 {
		t := m.audio[len(m.audio)-1]
		gap := t.measureGap(frame)
		if bytes.Equal(header, t.formatHeader) && gap <= convertToTicks(maxSilence, t.timescale) &&
			-gap <= convertToTicks(maxBackwardStep, t.timescale) {
			return t
		}
	}
	codec, err := newAudioCodec(packet)
	if err != nil || len(m.audio) == maxAudioTracks {
		return nil
	}
	t := &audioTrack{audioCodec: codec, formatHeader: bytes.Clone(header), start: frame.CaptureTime, flac: newFLACTrack(codec.format)}
	t.sizes.SampleSize = uint32(codec.sampleSize)
	if frame.CaptureTime.Sub(m.origin) <= maxSilence {
		t.start = min(t.start, m.origin) // Not every player honors a delay in the edit list.
	}
	m.audio = append(m.audio, t)
	return t
}

// measureGap returns the ticks from the end of the track to the capture of frame.
func (t *audioTrack) measureGap(frame *media.Frame) int64 {
	return convertToTicks(frame.CaptureTime.Sub(t.start), t.timescale) - t.tickCount
}

func (t *audioTrack) addPacket(data []byte, ticks int64) {
	t.tickCount += ticks
	if t.sampleSize == 0 {
		t.addSamples(data)
		t.addDurations(1, ticks)
	} else {
		t.addSamples(data[:int(ticks)*t.sampleSize])
		t.addDurations(ticks, 1)
	}
	if t.flac != nil {
		t.flac.addG711(data[:int(ticks)*t.sampleSize])
	}
}

// finish places the track in a movie whose playback starts at origin. A FLAC copy precedes it, and is the enabled one.
func (t *audioTrack) finish(origin media.Timestamp) []finishedTrack {
	mediaStart := min(max(convertToTicks(origin.Sub(t.start), t.timescale), 0), t.tickCount)
	original := finishedTrack{
		header:        mp4.Tkhd{Matrix: identityMatrix, Volume: fullVolume, AlternateGroup: 1},
		handler:       "soun",
		mediaHeader:   &mp4.Smhd{},
		sampleTable:   t.buildBox([]box{t.sampleEntry}),
		timescale:     t.timescale,
		mediaStart:    mediaStart,
		mediaDuration: t.tickCount,
		delay:         max(convertToTicks(t.start.Sub(origin), movieTimescale), 0),
		duration:      (t.tickCount - mediaStart) * movieTimescale / int64(t.timescale),
	}
	if t.flac == nil {
		return []finishedTrack{original}
	}
	playable := original
	playable.sampleTable, original.isDisabled = t.flac.buildBox([]box{t.flac.sampleEntry}), true
	return []finishedTrack{playable, original}
}
