package export

import (
	"math"
	"time"

	"github.com/abema/go-mp4"
)

const fixedPointOne = 1 << 16

var (
	version1       = mp4.FullBox{Version: 1}
	identityMatrix = [9]int32{fixedPointOne, 0, 0, 0, fixedPointOne, 0, 0, 0, 1 << 30}
)

func convertToTicks(duration time.Duration, timescale int) int64 {
	return int64(math.Round(duration.Seconds() * float64(timescale)))
}

// sampleTable holds what every kind of track knows of its samples, and the chunk that is not written yet.
type sampleTable struct {
	chunk            []byte
	chunkSampleCount uint32
	descriptionIndex int

	durations    []mp4.SttsEntry
	sizes        mp4.Stsz
	chunkLayouts []mp4.StscEntry
	chunkOffsets []uint64
}

// addSamples appends one sample, or any number of them if the track has a constant sample size.
func (t *sampleTable) addSamples(data []byte) {
	count := uint32(1)
	if t.sizes.SampleSize == 0 {
		t.sizes.EntrySize = append(t.sizes.EntrySize, uint32(len(data)))
	} else {
		count = uint32(len(data)) / t.sizes.SampleSize
	}
	t.sizes.SampleCount += count
	t.chunkSampleCount += count
	t.chunk = append(t.chunk, data...)
}

func (t *sampleTable) addDurations(sampleCount, ticks int64) {
	if last := len(t.durations) - 1; last >= 0 && t.durations[last].SampleDelta == uint32(ticks) {
		t.durations[last].SampleCount += uint32(sampleCount)
	} else {
		t.durations = append(t.durations, mp4.SttsEntry{SampleCount: uint32(sampleCount), SampleDelta: uint32(ticks)})
	}
}

func (t *sampleTable) buildBox(descriptions []box, more ...box) box {
	return newBox(&mp4.Stbl{}, append([]box{
		newBox(&mp4.Stsd{EntryCount: uint32(len(descriptions))}, descriptions...),
		newBox(&mp4.Stts{EntryCount: uint32(len(t.durations)), Entries: t.durations}),
		newBox(&mp4.Stsc{EntryCount: uint32(len(t.chunkLayouts)), Entries: t.chunkLayouts}),
		newBox(&t.sizes),
		newBox(&mp4.Co64{EntryCount: uint32(len(t.chunkOffsets)), ChunkOffset: t.chunkOffsets}),
	}, more...)...)
}

// finishedTrack holds the parts of a trak box that differ between tracks.
type finishedTrack struct {
	header      mp4.Tkhd
	handler     string
	mediaHeader mp4.IImmutableBox
	sampleTable box
	isDisabled  bool
	// The track is presented from mediaStart on. Both times are in timescale.
	timescale                 int
	mediaStart, mediaDuration int64
	// delay and duration place it in the movie, in movieTimescale.
	delay, duration int64
}

func (t finishedTrack) buildBox(id uint32, created uint64) box {
	const enabled, inMovie, emptyEdit = 1, 2, -1
	header := t.header
	header.FullBox = mp4.FullBox{Version: 1, Flags: [3]byte{2: enabled | inMovie}}
	if t.isDisabled {
		header.RemoveFlag(enabled)
	}
	header.TrackID = id
	header.CreationTimeV1, header.ModificationTimeV1 = created, created
	header.DurationV1 = uint64(t.delay + t.duration)
	var edits []mp4.ElstEntry
	if t.delay > 0 {
		edits = append(edits, mp4.ElstEntry{SegmentDurationV1: uint64(t.delay), MediaTimeV1: emptyEdit, MediaRateInteger: 1})
	}
	edits = append(edits, mp4.ElstEntry{SegmentDurationV1: uint64(t.duration), MediaTimeV1: t.mediaStart, MediaRateInteger: 1})
	selfReference := newBox(&mp4.Url{FullBox: mp4.FullBox{Flags: [3]byte{2: mp4.UrlSelfContained}}})
	return newBox(&mp4.Trak{},
		newBox(&header),
		newBox(&mp4.Edts{}, newBox(&mp4.Elst{FullBox: version1, EntryCount: uint32(len(edits)), Entries: edits})),
		newBox(&mp4.Mdia{},
			newBox(&mp4.Mdhd{
				FullBox:            version1,
				CreationTimeV1:     created,
				ModificationTimeV1: created,
				Timescale:          uint32(t.timescale),
				DurationV1:         uint64(t.mediaDuration),
				Language:           [3]byte{'u' - 0x60, 'n' - 0x60, 'd' - 0x60},
			}),
			newBox(&mp4.Hdlr{HandlerType: [4]byte([]byte(t.handler)), Name: "fieldcam"}),
			newBox(&mp4.Minf{}, newBox(t.mediaHeader), newBox(&mp4.Dinf{}, newBox(&mp4.Dref{EntryCount: 1}, selfReference)), t.sampleTable)))
}
