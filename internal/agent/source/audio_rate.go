package source

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// minAccumulatedError is how far the sound must have drifted from real time before its rate is changed. It is above any jitter
	// between the tracks, and below what a factor of two gives in two rate windows.
	minAccumulatedError = 350 * time.Millisecond
	// maxRateError is the largest relative error of one window's measurement.
	maxRateError = 0.15
)

var standardSampleRates = []int{8000, 11_025, 12_000, 16_000, 22_050, 24_000, 32_000, 44_100, 48_000, 88_200, 96_000}

// timedAudio is an audio packet as the source declares it.
type timedAudio struct {
	followsLoss bool
	packet      media.AudioPacket
	start       time.Duration
	arrived     media.Instant
	// videoTime is start on the video's clock, or nil if that is unknown.
	videoTime *time.Duration
}

// audioRate corrects what a source declares. A zero field needs no correction.
type audioRate struct {
	sampleRate int
	// clockRatio is the real time per unit of the timestamps.
	clockRatio float64
}

// audioRateEstimator compares a track's samples and timestamps with real time. Unlike a clockRateEstimator, it can tell a fast
// clock from buffered input at once, because the video shows the latter too.
type audioRateEstimator struct {
	rate audioRate
	// isSettled is set once a window has suggested no other rate.
	isSettled bool
	// candidate is what the latest candidateCount windows measured instead, and the errors are their totals under rate.
	candidate               audioRate
	candidateCount          int
	sampleError, clockError time.Duration

	// first and last are the current window's packets, and videoLateness was the video's at the first.
	first, last   timedAudio
	videoLateness time.Duration
	playingTime   time.Duration
	// countsSamples is set if a timestamp of the window was the end of the packet before it. Any other step is then a gap.
	countsSamples bool
}

// addPacket takes the next packet, and the arrival time minus the timestamp of the latest picture.
func (e *audioRateEstimator) addPacket(audio timedAudio, videoLateness time.Duration) {
	if audio.packet.Codec != e.last.packet.Codec || audio.packet.SampleRate != e.last.packet.SampleRate {
		*e = audioRateEstimator{first: audio, videoLateness: videoLateness}
	} else if (audio.start - e.last.start - e.last.packet.Duration()).Abs() <= e.last.packet.Duration()/20 {
		e.countsSamples = true
	}
	if realTime := audio.arrived.Sub(e.first.arrived); realTime >= rateWindow {
		if videoTime := realTime - (videoLateness - e.videoLateness); float64((videoTime - realTime).Abs()) <= maxRateError*float64(realTime) {
			// The sound is right if it agrees with either, as when a whole stream falls behind.
			e.addWindow(min(max(e.playingTime, min(realTime, videoTime)), max(realTime, videoTime)), audio.start-e.first.start)
		}
		e.first, e.videoLateness, e.playingTime, e.countsSamples = audio, videoLateness, 0, false
	}
	e.last, e.playingTime = audio, e.playingTime+audio.packet.Duration()
}

func (e *audioRateEstimator) addWindow(realTime, clockTime time.Duration) {
	declared := e.first.packet
	if e.countsSamples {
		e.playingTime = max(e.playingTime, clockTime)
	}
	sampleCount := e.playingTime.Seconds() * float64(declared.SampleRate)
	measureError := func(sampleRate int) float64 { return math.Abs(sampleCount/float64(sampleRate)/realTime.Seconds() - 1) }
	sampleRate := declared.SampleRate
	if measureError(sampleRate) > rateTolerance {
		sampleRate = slices.MinFunc(standardSampleRates, func(a, b int) int { return cmp.Compare(measureError(a), measureError(b)) })
	}
	if measureError(sampleRate) > maxRateError || clockTime <= 0 {
		e.candidateCount, e.isSettled = 0, true
		return
	}
	var measured audioRate
	if sampleRate != declared.SampleRate {
		measured.sampleRate = sampleRate
	}
	if ratio := sampleCount / float64(sampleRate) / clockTime.Seconds(); math.Abs(ratio-1) > rateTolerance {
		measured.clockRatio = ratio
	}
	if e.candidateCount == 0 || !measured.isNear(e.candidate) {
		e.candidate, e.candidateCount, e.sampleError, e.clockError = measured, 0, 0, 0
	}
	e.candidateCount++
	e.sampleError += time.Duration(measureError(cmp.Or(e.rate.sampleRate, declared.SampleRate)) * float64(realTime))
	e.clockError += e.rate.scaleInterval(clockTime) - realTime
	if e.candidateCount > 1 && e.sampleError >= minAccumulatedError {
		e.rate.sampleRate = e.candidate.sampleRate
	}
	if e.candidateCount > 1 && e.clockError.Abs() >= minAccumulatedError {
		e.rate.clockRatio = e.candidate.clockRatio
	}
	e.isSettled = e.isSettled || measured.isNear(e.rate)
}

func (r audioRate) isNear(other audioRate) bool {
	return r.sampleRate == other.sampleRate && math.Abs(r.clockRatio-other.clockRatio) <= rateTolerance*r.clockRatio
}

// scaleInterval converts a difference of timestamps to real time.
func (r audioRate) scaleInterval(interval time.Duration) time.Duration {
	return time.Duration(float64(interval) * cmp.Or(r.clockRatio, 1))
}
