package export

import (
	"bytes"
	"io"
	"math"
	"slices"
	"time"

	"github.com/abema/go-mp4"

	"example.com/fieldcam/internal/media"
)

const (
	ticksPerSecond = 90_000
	// chunkBytes is the size at which buffered samples are written, as one mdat box.
	chunkBytes = 1 << 20
	// maxDescriptions limits the distinct parameter sets of one file.
	maxDescriptions = 256
	// defaultDuration is that of the last sample if no earlier one suggests another.
	defaultDuration = ticksPerSecond / 30
	// secondsFrom1904To1970 converts Unix time to MP4 time.
	secondsFrom1904To1970 = 2_082_844_800
)

func convertToTicks(duration time.Duration) int64 {
	return int64(math.Round(duration.Seconds() * ticksPerSecond))
}

// movieWriter streams an unfragmented MP4 file with one H.264 track: ftyp, one mdat box per chunk, then
// moov. Unlike a fragmented file, it can have a sample description for each change of parameter sets
// without knowing them in advance. A gap is one long sample, so the last picture stays on screen.
type movieWriter struct {
	output io.Writer
	start  media.Timestamp
	size   int64
	err    error

	chunk            []byte
	chunkSampleCount uint32
	descriptions     []parameterSets
	descriptionIndex int

	// Times are in ticks. Decoding times count from the first sample.
	lastDecodingTime, lastFrameInterval         int64
	firstPresentationTime, lastPresentationTime int64
	durations                                   []mp4.SttsEntry
	compositionOffsets                          []mp4.CttsEntry
	sampleSizes, syncSamples                    []uint32
	chunkLayouts                                []mp4.StscEntry
	chunkOffsets                                []uint64
}

func newMovieWriter(output io.Writer, start media.Timestamp) *movieWriter {
	m := &movieWriter{output: output, start: start, lastFrameInterval: defaultDuration}
	m.writeBox(newBox(&mp4.Ftyp{MajorBrand: mp4.BrandISOM(), CompatibleBrands: []mp4.CompatibleBrandElem{
		{CompatibleBrand: mp4.BrandISOM()}, {CompatibleBrand: mp4.BrandAVC1()}, {CompatibleBrand: mp4.BrandMP41()},
	}}))
	return m
}

func (m *movieWriter) writeBytes(data []byte) {
	if m.err == nil {
		_, m.err = m.output.Write(data)
		m.size += int64(len(data))
	}
}

func (m *movieWriter) writeBox(b box) {
	var buffer bytes.Buffer
	if m.err == nil {
		m.err = b.encode(&buffer)
	}
	m.writeBytes(buffer.Bytes())
}

// getTimeLag returns how far captureTime is behind the decoding time of the last sample.
func (m *movieWriter) getTimeLag(captureTime media.Timestamp) time.Duration {
	return time.Duration(float64(m.lastDecodingTime)/ticksPerSecond*float64(time.Second)) - captureTime.Sub(m.start)
}

// writeSample appends the payload of frame unchanged. The first frame must be a keyframe.
func (m *movieWriter) writeSample(frame *media.Frame, parameters *parameterSets) error {
	if frame.IsKeyframe() {
		index := slices.IndexFunc(m.descriptions, parameters.equals)
		if index < 0 {
			index, m.descriptions = len(m.descriptions), append(m.descriptions, *parameters)
		}
		if index != m.descriptionIndex {
			m.flushChunk()
			m.descriptionIndex = index
		}
		m.syncSamples = append(m.syncSamples, uint32(len(m.sampleSizes)+1))
	}
	m.addSampleTimes(frame)
	m.sampleSizes = append(m.sampleSizes, uint32(len(frame.Payload)))
	m.chunkSampleCount++
	if m.chunk = append(m.chunk, frame.Payload...); len(m.chunk) >= chunkBytes {
		m.flushChunk()
	}
	return m.err
}

func (m *movieWriter) addSampleTimes(frame *media.Frame) {
	offset := convertToTicks(frame.PresentationOffset)
	if len(m.sampleSizes) == 0 {
		m.firstPresentationTime, m.lastPresentationTime = offset, offset
	} else {
		// Decoding times must rise even where a clock correction made capture times fall.
		duration := min(max(convertToTicks(frame.CaptureTime.Sub(m.start))-m.lastDecodingTime, 1), math.MaxInt32)
		m.addDuration(duration)
		m.lastDecodingTime += duration
		m.lastPresentationTime = max(m.lastPresentationTime, m.lastDecodingTime+offset)
		if duration <= ticksPerSecond {
			m.lastFrameInterval = duration
		}
	}
	if last := len(m.compositionOffsets) - 1; last >= 0 && m.compositionOffsets[last].SampleOffsetV1 == int32(offset) {
		m.compositionOffsets[last].SampleCount++
	} else {
		m.compositionOffsets = append(m.compositionOffsets, mp4.CttsEntry{SampleCount: 1, SampleOffsetV1: int32(offset)})
	}
}

func (m *movieWriter) addDuration(ticks int64) {
	if last := len(m.durations) - 1; last >= 0 && m.durations[last].SampleDelta == uint32(ticks) {
		m.durations[last].SampleCount++
	} else {
		m.durations = append(m.durations, mp4.SttsEntry{SampleCount: 1, SampleDelta: uint32(ticks)})
	}
}

func (m *movieWriter) flushChunk() {
	if m.chunkSampleCount == 0 {
		return
	}
	m.writeBytes(encodeBoxHeader(mp4.BoxTypeMdat(), len(m.chunk)))
	m.chunkOffsets = append(m.chunkOffsets, uint64(m.size))
	m.chunkLayouts = append(m.chunkLayouts, mp4.StscEntry{
		FirstChunk: uint32(len(m.chunkOffsets)), SamplesPerChunk: m.chunkSampleCount, SampleDescriptionIndex: uint32(m.descriptionIndex + 1),
	})
	m.writeBytes(m.chunk)
	m.chunk, m.chunkSampleCount = m.chunk[:0], 0
}

// finish writes the remaining samples and the moov box.
func (m *movieWriter) finish() error {
	m.flushChunk()
	// The last sample lasts until the end of the presentation, which reordering may put later.
	duration := max(m.lastPresentationTime-m.firstPresentationTime, m.lastDecodingTime) + m.lastFrameInterval
	m.addDuration(duration - m.lastDecodingTime)
	// Version 0 of ctts is unsigned and the most widely supported. The edit list undoes the shift.
	var shift int32
	for _, entry := range m.compositionOffsets {
		shift = max(shift, -entry.SampleOffsetV1)
	}
	for i, entry := range m.compositionOffsets {
		m.compositionOffsets[i].SampleOffsetV0 = uint32(entry.SampleOffsetV1 + shift)
	}
	m.writeBox(m.buildMovieBox(uint64(duration), m.firstPresentationTime+int64(shift)))
	return m.err
}

func (m *movieWriter) buildMovieBox(duration uint64, mediaStart int64) box {
	const fixedPointOne, trackEnabledAndInMovie = 1 << 16, 3
	version1 := mp4.FullBox{Version: 1}
	created := uint64(m.start.Time().Unix() + secondsFrom1904To1970)
	identityMatrix := [9]int32{fixedPointOne, 0, 0, 0, fixedPointOne, 0, 0, 0, 1 << 30}
	width, height := m.descriptions[0].getPictureSize()
	return newBox(&mp4.Moov{},
		newBox(&mp4.Mvhd{
			FullBox: version1, CreationTimeV1: created, ModificationTimeV1: created, Timescale: ticksPerSecond,
			DurationV1: duration, Rate: fixedPointOne, Volume: 1 << 8, Matrix: identityMatrix, NextTrackID: 2,
		}),
		newBox(&mp4.Trak{},
			newBox(&mp4.Tkhd{
				FullBox: mp4.FullBox{Version: 1, Flags: [3]byte{2: trackEnabledAndInMovie}}, CreationTimeV1: created, ModificationTimeV1: created,
				TrackID: 1, DurationV1: duration, Matrix: identityMatrix, Width: uint32(width) * fixedPointOne, Height: uint32(height) * fixedPointOne,
			}),
			newBox(&mp4.Edts{}, newBox(&mp4.Elst{
				FullBox: version1, EntryCount: 1, Entries: []mp4.ElstEntry{{SegmentDurationV1: duration, MediaTimeV1: mediaStart, MediaRateInteger: 1}},
			})),
			newBox(&mp4.Mdia{},
				newBox(&mp4.Mdhd{
					FullBox: version1, CreationTimeV1: created, ModificationTimeV1: created, Timescale: ticksPerSecond,
					DurationV1: duration, Language: [3]byte{'u' - 0x60, 'n' - 0x60, 'd' - 0x60},
				}),
				newBox(&mp4.Hdlr{HandlerType: [4]byte{'v', 'i', 'd', 'e'}, Name: "fieldcam"}),
				newBox(&mp4.Minf{},
					newBox(&mp4.Vmhd{FullBox: mp4.FullBox{Flags: [3]byte{2: 1}}}),
					newBox(&mp4.Dinf{}, newBox(&mp4.Dref{EntryCount: 1}, newBox(&mp4.Url{FullBox: mp4.FullBox{Flags: [3]byte{2: mp4.UrlSelfContained}}}))),
					m.buildSampleTable()))))
}

func (m *movieWriter) buildSampleTable() box {
	descriptions := newBox(&mp4.Stsd{EntryCount: uint32(len(m.descriptions))})
	for i := range m.descriptions {
		descriptions.children = append(descriptions.children, m.descriptions[i].buildSampleEntry())
	}
	return newBox(&mp4.Stbl{}, descriptions,
		newBox(&mp4.Stts{EntryCount: uint32(len(m.durations)), Entries: m.durations}),
		newBox(&mp4.Ctts{EntryCount: uint32(len(m.compositionOffsets)), Entries: m.compositionOffsets}),
		newBox(&mp4.Stss{EntryCount: uint32(len(m.syncSamples)), SampleNumber: m.syncSamples}),
		newBox(&mp4.Stsc{EntryCount: uint32(len(m.chunkLayouts)), Entries: m.chunkLayouts}),
		newBox(&mp4.Stsz{SampleCount: uint32(len(m.sampleSizes)), EntrySize: m.sampleSizes}),
		newBox(&mp4.Co64{EntryCount: uint32(len(m.chunkOffsets)), ChunkOffset: m.chunkOffsets}))
}
