package export

import (
	"math"
	"slices"
	"time"

	"github.com/abema/go-mp4"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/h264"
	"example.com/fieldcam/internal/media/nal"
	"example.com/fieldcam/internal/media/video"
)

// defaultFrameInterval is the duration of the last sample if no earlier one suggests another.
const defaultFrameInterval = movieTimescale / 30

// maxAspectRatioError is the distortion that a change of picture size may cause within one track. It allows for rounded sizes.
const maxAspectRatioError = 0.02

// videoTrack is a track of one codec in movieTimescale, with a sample description for each set of parameter
// sets. A gap is one long sample, so the last picture stays on screen.
type videoTrack struct {
	sampleTable
	codec        media.VideoCodec
	descriptions []video.ParameterSets
	orientation  nal.Orientation
	// The first primerCount samples are those of an h264.Primer. Each lasts one tick, and the edit list omits them.
	primerCount uint32
	primerPPS   []byte

	// Decoding times count from the first recorded sample.
	lastDecodingTime, lastFrameInterval         int64
	firstPresentationTime, lastPresentationTime int64
	compositionOffsets                          []mp4.CttsEntry
	syncSamples                                 []uint32
}

// addPrimer must be called before the first picture, whose presentation offset is offset.
func (t *videoTrack) addPrimer(primer h264.Primer, offset time.Duration) {
	if t.primerCount, t.primerPPS = uint32(len(primer.Payloads)), primer.PPS; t.primerCount == 0 {
		return
	}
	for _, payload := range primer.Payloads {
		t.addSamples(payload)
	}
	t.addDurations(int64(t.primerCount), 1)
	t.compositionOffsets = []mp4.CttsEntry{{SampleCount: t.primerCount, SampleOffsetV1: int32(convertToTicks(offset, movieTimescale))}}
}

// writePicture appends the payload of frame unchanged. The first frame must be a keyframe captured at m.start.
func (m *movieWriter) writePicture(frame *media.Frame, parameters *video.ParameterSets) error {
	t := &m.video
	syncSample := t.sizes.SampleCount + 1
	if t.sizes.SampleCount == t.primerCount {
		// Decoding must start at the primer.
		t.orientation, syncSample = video.ParseEntryPoint(frame).Orientation, 1
	}
	if frame.IsKeyframe() {
		index := slices.IndexFunc(t.descriptions, parameters.Equals)
		if index < 0 {
			index = len(t.descriptions)
			t.descriptions = append(t.descriptions, *parameters)
		}
		if index != t.descriptionIndex {
			m.flushChunks()
			t.descriptionIndex = index
		}
		t.syncSamples = append(t.syncSamples, syncSample)
	}
	t.addSampleTimes(convertToTicks(frame.CaptureTime.Sub(m.start), movieTimescale), convertToTicks(frame.PresentationOffset, movieTimescale))
	if len(t.syncSamples) == 1 && video.IsDecodableLeadingPicture(frame) {
		// Playback starts at the earliest picture.
		m.origin = min(m.origin, frame.CaptureTime.Add(frame.PresentationOffset))
		t.firstPresentationTime = min(t.firstPresentationTime, t.lastDecodingTime+convertToTicks(frame.PresentationOffset, movieTimescale))
	}
	t.addSamples(frame.Payload)
	return m.flushIfDue(frame.CaptureTime)
}

// canHold reports whether keyframe, which has parameters, can follow the pictures of t. A track has one codec, one
// orientation and one display size, to which players scale every picture.
func (t *videoTrack) canHold(keyframe *media.Frame, parameters *video.ParameterSets) bool {
	if keyframe.VideoCodec() != t.codec || video.ParseEntryPoint(keyframe).Orientation != t.orientation {
		return false
	}
	if len(t.descriptions) == 0 || slices.ContainsFunc(t.descriptions, parameters.Equals) {
		return true
	}
	first, next := t.descriptions[0].ParseFormat(), parameters.ParseFormat()
	return math.Abs(float64(next.Width*first.Height-first.Width*next.Height)) <= maxAspectRatioError*float64(first.Width*next.Height)
}

// measureLag returns how far a time since the movie's start is behind the decoding time of the last sample.
func (t *videoTrack) measureLag(elapsed time.Duration) time.Duration {
	return time.Duration(float64(t.lastDecodingTime)/movieTimescale*float64(time.Second)) - elapsed
}

func (t *videoTrack) addSampleTimes(decodingTime, offset int64) {
	if t.sizes.SampleCount == t.primerCount {
		t.firstPresentationTime, t.lastPresentationTime = offset, offset
		t.lastFrameInterval = defaultFrameInterval
	} else {
		// Decoding times must rise even where a clock correction made capture times fall.
		duration := min(max(decodingTime-t.lastDecodingTime, 1), math.MaxInt32)
		t.addDurations(1, duration)
		t.lastDecodingTime += duration
		t.lastPresentationTime = max(t.lastPresentationTime, t.lastDecodingTime+offset)
		if duration <= movieTimescale {
			t.lastFrameInterval = duration
		}
	}
	if last := len(t.compositionOffsets) - 1; last >= 0 && t.compositionOffsets[last].SampleOffsetV1 == int32(offset) {
		t.compositionOffsets[last].SampleCount++
	} else {
		t.compositionOffsets = append(t.compositionOffsets, mp4.CttsEntry{SampleCount: 1, SampleOffsetV1: int32(offset)})
	}
}

func (t *videoTrack) finish() finishedTrack {
	// The last sample lasts until the end of the presentation, which reordering may put later.
	duration := max(t.lastPresentationTime-t.firstPresentationTime, t.lastDecodingTime) + t.lastFrameInterval
	t.addDurations(1, duration-t.lastDecodingTime)
	// Version 0 of ctts is unsigned and the most widely supported. The edit list undoes the shift.
	var shift int32
	for _, entry := range t.compositionOffsets {
		shift = max(shift, -entry.SampleOffsetV1)
	}
	for i, entry := range t.compositionOffsets {
		t.compositionOffsets[i].SampleOffsetV0 = uint32(entry.SampleOffsetV1 + shift)
	}
	if pps := &t.descriptions[0].Units[nal.KindPPS]; t.primerCount > 0 && len(*pps) < maxPPSCount {
		*pps = append(slices.Clip(*pps), t.primerPPS)
	}
	var descriptions []box
	for i := range t.descriptions {
		descriptions = append(descriptions, buildSampleEntry(&t.descriptions[i]))
	}
	format := t.descriptions[0].ParseFormat()
	return finishedTrack{
		header:      mp4.Tkhd{Matrix: t.orientation.Matrix(), Width: uint32(uint16(format.Width)) * fixedPointOne, Height: uint32(uint16(format.Height)) * fixedPointOne},
		handler:     "vide",
		mediaHeader: &mp4.Vmhd{FullBox: mp4.FullBox{Flags: [3]byte{2: 1}}},
		sampleTable: t.buildBox(descriptions,
			newBox(&mp4.Ctts{EntryCount: uint32(len(t.compositionOffsets)), Entries: t.compositionOffsets}),
			newBox(&mp4.Stss{EntryCount: uint32(len(t.syncSamples)), SampleNumber: t.syncSamples})),
		timescale:     movieTimescale,
		mediaStart:    t.firstPresentationTime + int64(shift) + int64(t.primerCount),
		mediaDuration: duration + int64(t.primerCount),
		duration:      duration,
	}
}
