package source

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"example.com/fieldcam/internal/media"
)

// maxAudioHold limits how long packets wait for the measurement of their rate, or for pictures.
const maxAudioHold = 3 * time.Second

// audioOutput is the state of the audio of one input.
type audioOutput struct {
	estimator audioRateEstimator
	held      []timedAudio
	// lastStart is the timestamp of the latest written packet, if hasStarted is set, and position its corrected value.
	lastStart, position time.Duration
	hasStarted          bool
	// followsLoss is set from a loss of input to the next packet.
	followsLoss bool
	// awaitedPictureCount is the number of pictures that must yet show whether the held packets follow a loss.
	awaitedPictureCount int
}

// reportAudioError logs that audio is skipped. That never affects the video.
func (s *stream) reportAudioError(err error) {
	if err != nil && !s.config.NoAudio {
		s.audio.followsLoss = true
		s.audioLog.Do(func() { s.config.Logger.Warn("skipped audio that cannot be recorded", "error", err) })
	}
}

func (s *stream) setAudioError(err error) {
	if s.config.OnAudioError != nil {
		s.config.OnAudioError(err)
	}
}

// writeAudio outputs consecutive packets from the time start on the video's clock, and returns the time of their end.
func (s *stream) writeAudio(packets []media.AudioPacket, start time.Duration) time.Duration {
	return s.writeOffsetAudio(packets, start, new(time.Duration))
}

// writeOffsetAudio is writeAudio for a track with a clock of its own. Adding videoOffset to a time on that clock gives
// the time on the video's. It is nil if it is unknown.
func (s *stream) writeOffsetAudio(packets []media.AudioPacket, start time.Duration, videoOffset *time.Duration) time.Duration {
	for _, packet := range packets {
		if s.config.NoAudio || packet.Codec == 0 || len(packet.Data) == 0 {
			continue
		}
		if len(packet.Data) > maxAudioPacketSize {
			s.reportAudioError(fmt.Errorf("a packet of %d bytes exceeds the limit of %d", len(packet.Data), maxAudioPacketSize))
			continue
		}
		packet.Data = bytes.Clone(packet.Data)
		audio := timedAudio{packet: packet, start: start, arrived: s.getArrivalTime(), followsLoss: s.audio.followsLoss}
		s.audio.followsLoss = false
		if videoOffset != nil {
			audio.videoTime = new(start + *videoOffset)
		}
		s.measureAudioRate(audio)
		s.audio.held = append(s.audio.held, audio)
		s.flushDueAudio()
		start += packet.Duration()
	}
	return start
}

func isG711(codec media.AudioCodec) bool {
	return codec == media.CodecALaw || codec == media.CodecMuLaw
}

func (s *stream) measureAudioRate(audio timedAudio) {
	estimator, videoLateness := &s.audio.estimator, s.videoLateness
	if s.isRecorded {
		audio.arrived, videoLateness = media.Instant(audio.start), 0
	} else if s.frameCount == 0 {
		return
	}
	previous := estimator.rate.sampleRate
	if estimator.addPacket(audio, videoLateness); estimator.rate.sampleRate == previous {
		return
	}
	if estimator.rate.sampleRate == 0 {
		s.setAudioError(nil)
		return
	}
	consequence := "it will play at the wrong pitch; correct the encoder's audio settings"
	if isG711(audio.packet.Codec) {
		consequence = "it is recorded at the measured rate"
	} else {
		s.setAudioError(fmt.Errorf("the sample rate is %d Hz, not the declared %d Hz, so %s", estimator.rate.sampleRate, audio.packet.SampleRate, consequence))
	}
	s.config.Logger.Warn("the sound does not have its declared sample rate, so "+consequence,
		"codec", audio.packet.Codec, "declared_hz", audio.packet.SampleRate, "measured_hz", estimator.rate.sampleRate)
}

// flushDueAudio writes the held packets, unless they await pictures, or are the first and their rate may yet be corrected.
func (s *stream) flushDueAudio() {
	a := &s.audio
	if len(a.held) == 0 {
		return
	}
	isRateKnown := a.hasStarted || a.estimator.isSettled || s.isRecorded && !isG711(a.held[0].packet.Codec) || s.isPiped
	if isRateKnown && a.awaitedPictureCount == 0 || len(a.held) >= maxQueuedFrames/2 || s.getArrivalTime().Sub(a.held[0].arrived) > maxAudioHold {
		s.flushAudio()
	}
}

func (s *stream) flushAudio() {
	a, rate := &s.audio, s.audio.estimator.rate
	for _, audio := range a.held {
		if isG711(audio.packet.Codec) { // The other codecs cannot be decoded at another rate.
			audio.packet.SampleRate = cmp.Or(rate.sampleRate, audio.packet.SampleRate)
		}
		if rate.clockRatio != 0 {
			audio.videoTime = nil
		}
		a.position, a.lastStart = a.position+rate.scaleInterval(audio.start-a.lastStart), audio.start
		frame := Frame{Track: media.TrackAudio, Keyframe: true, FollowsLoss: audio.followsLoss, Payload: audio.packet.Append(nil)}
		frame.MayFollowLoss = !a.hasStarted && (s.mayFollowLoss || s.isReopened && s.frameCount == 0)
		s.writeFrame(&timedFrame{
			Frame:      frame,
			decodeTime: a.position,
			arrived:    audio.arrived,
			isFirst:    !a.hasStarted,
			videoTime:  audio.videoTime,
		})
		a.hasStarted = true
	}
	a.held, a.awaitedPictureCount = nil, 0
}
