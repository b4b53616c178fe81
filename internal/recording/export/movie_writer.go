package export

import (
	"bytes"
	"io"
	"time"

	"github.com/abema/go-mp4"

	"example.com/fieldcam/internal/media"
)

const (
	movieTimescale = 90_000
	fullVolume     = 1 << 8
	// Buffered samples are written when they reach either of these limits.
	chunkBytes    = 1 << 20
	chunkDuration = 2 * time.Second
	// secondsFrom1904To1970 converts Unix time to MP4 time.
	secondsFrom1904To1970 = 2_082_844_800
)

// movieWriter streams an unfragmented MP4 file: ftyp, one mdat box per chunk, then moov. Unlike a
// fragmented file, it needs to know neither its tracks nor their parameter sets in advance.
type movieWriter struct {
	output io.Writer
	// start is the capture time of the first frame, and origin its presentation time, at which playback starts.
	start, origin media.Timestamp
	flushedAt     media.Timestamp
	size          int64
	err           error

	video videoTrack
	audio []*audioTrack
}

func newMovieWriter(output io.Writer, first *media.Frame) *movieWriter {
	m := &movieWriter{output: output, start: first.CaptureTime, origin: first.CaptureTime.Add(first.PresentationOffset)}
	brand := mp4.BrandAVC1()
	if m.video.codec = first.VideoCodec(); m.video.codec != media.CodecH264 {
		brand = mp4.BrandISO2()
	}
	m.writeBox(newBox(&mp4.Ftyp{MajorBrand: mp4.BrandISOM(), CompatibleBrands: []mp4.CompatibleBrandElem{
		{CompatibleBrand: mp4.BrandISOM()}, {CompatibleBrand: brand}, {CompatibleBrand: mp4.BrandMP41()},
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

func (m *movieWriter) iterateTables(yield func(*sampleTable) bool) {
	isOpen := yield(&m.video.sampleTable)
	for i := 0; isOpen && i < len(m.audio); i++ {
		isOpen = yield(&m.audio[i].sampleTable) && (m.audio[i].flac == nil || yield(&m.audio[i].flac.sampleTable))
	}
}

// countTableEntries returns the number of sample sizes in memory.
func (m *movieWriter) countTableEntries() (count int) {
	for t := range m.iterateTables {
		count += len(t.sizes.EntrySize)
	}
	return count
}

func (m *movieWriter) flushIfDue(captureTime media.Timestamp) error {
	for t := range m.iterateTables {
		if len(t.chunk) >= chunkBytes || captureTime.Sub(m.flushedAt) >= chunkDuration {
			m.flushedAt = captureTime
			m.flushChunks()
		}
	}
	return m.err
}

func (m *movieWriter) flushChunks() {
	for t := range m.iterateTables {
		if t.chunkSampleCount == 0 {
			continue
		}
		m.writeBytes(encodeBoxHeader(mp4.BoxTypeMdat(), len(t.chunk)))
		t.chunkOffsets = append(t.chunkOffsets, uint64(m.size))
		t.chunkLayouts = append(t.chunkLayouts, mp4.StscEntry{
			FirstChunk:             uint32(len(t.chunkOffsets)),
			SamplesPerChunk:        t.chunkSampleCount,
			SampleDescriptionIndex: uint32(t.descriptionIndex + 1),
		})
		m.writeBytes(t.chunk)
		t.chunk, t.chunkSampleCount = t.chunk[:0], 0
	}
}

// finish writes the remaining samples and the moov box.
func (m *movieWriter) finish() error {
	m.flushFLACTracks()
	m.flushChunks()
	var tracks []finishedTrack
	if m.video.sizes.SampleCount > 0 {
		tracks = append(tracks, m.video.finish())
	}
	for _, audio := range m.audio {
		tracks = append(tracks, audio.finish(m.origin)...)
	}
	created := uint64(m.start.Time().Unix() + secondsFrom1904To1970)
	header := &mp4.Mvhd{
		FullBox:            version1,
		CreationTimeV1:     created,
		ModificationTimeV1: created,
		Timescale:          movieTimescale,
		Rate:               fixedPointOne,
		Volume:             fullVolume,
		Matrix:             identityMatrix,
		NextTrackID:        uint32(len(tracks) + 1),
	}
	movie := newBox(&mp4.Moov{}, newBox(header))
	for index, track := range tracks {
		header.DurationV1 = max(header.DurationV1, uint64(track.delay+track.duration))
		movie.children = append(movie.children, track.buildBox(uint32(index+1), created))
	}
	m.writeBox(movie)
	return m.err
}
