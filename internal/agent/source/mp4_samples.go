package source

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/abema/go-mp4"
)

// visitAllSamples visits the samples of the track's tables, and then those of the file's fragments.
func (t *mp4Track) visitAllSamples(file *io.SectionReader, visit func(mp4Sample) error) error {
	endTicks, err := t.visitSamples(visit)
	if err != nil {
		return err
	}
	fragments := fragmentReader{trackID: t.id, decodeTicks: endTicks, visit: visit}
	// Each track needs a read position of its own.
	return fragments.readFragments(io.NewSectionReader(file, 0, file.Size()))
}

// visitSamples expands the run-length tables of a track (ISO/IEC 14496-12 sections 8.6 and 8.7) and
// returns the decoding time after its last sample. It consumes the tables.
func (t *mp4Track) visitSamples(visit func(mp4Sample) error) (endTicks int64, err error) {
	if t.sizes == nil {
		return 0, nil
	}
	var sample mp4Sample
	var chunkNumber, samplesLeftInChunk uint32
	for index := range t.sizes.SampleCount {
		for samplesLeftInChunk == 0 {
			if int(chunkNumber) == len(t.chunkPositions) || len(t.chunks) == 0 {
				return 0, fmt.Errorf("the MP4 chunk table ends at sample %d of %d", index, t.sizes.SampleCount)
			}
			sample.position = t.chunkPositions[chunkNumber]
			if chunkNumber++; len(t.chunks) > 1 && t.chunks[1].FirstChunk <= chunkNumber {
				t.chunks = t.chunks[1:]
			}
			samplesLeftInChunk = t.chunks[0].SamplesPerChunk
			sample.descriptionNumber = t.chunks[0].SampleDescriptionIndex
		}
		if sample.size = t.sizes.SampleSize; sample.size == 0 {
			sample.size = t.sizes.EntrySize[index]
		}
		sample.presentationOffset = t.takeOffset()
		if err := visit(sample); err != nil {
			return 0, err
		}
		samplesLeftInChunk--
		sample.position += uint64(sample.size)
		sample.decodeTicks += t.takeDuration()
	}
	return sample.decodeTicks, nil
}

func (t *mp4Track) takeDuration() int64 {
	for ; len(t.durations) > 0; t.durations = t.durations[1:] {
		if entry := &t.durations[0]; entry.SampleCount > 0 {
			entry.SampleCount--
			return int64(entry.SampleDelta)
		}
	}
	return 0
}

func (t *mp4Track) takeOffset() int64 {
	for ; t.offsets != nil && len(t.offsets.Entries) > 0; t.offsets.Entries = t.offsets.Entries[1:] {
		if entry := &t.offsets.Entries[0]; entry.SampleCount > 0 {
			entry.SampleCount--
			// QuickTime writes negative offsets into version 0 of the box.
			return int64(int32(t.offsets.GetSampleOffset(0)))
		}
	}
	return 0
}

// Flags of a trun box.
const (
	trunHasDataOffset = 0x000001
	trunHasDurations  = 0x000100
	trunHasSizes      = 0x000200
)

// fragmentReader follows one track through movie fragments (ISO/IEC 14496-12 section 8.8).
type fragmentReader struct {
	trackID     uint32
	decodeTicks int64
	visit       func(mp4Sample) error

	trackDefaults    map[uint32]mp4.Trex
	defaults         mp4.Trex // of the current track fragment
	fragmentPosition uint64
	basePosition     uint64
	position         uint64 // where the previous sample, of any track, ends
}

func (f *fragmentReader) readFragments(file io.ReadSeeker) error {
	const maxDepth = 3 // moof/traf/trun
	f.trackDefaults = make(map[uint32]mp4.Trex)
	_, err := mp4.ReadBoxStructure(file, func(handle *mp4.ReadHandle) (any, error) {
		if len(handle.Path) > maxDepth {
			return nil, nil
		}
		switch handle.BoxInfo.Type.String() {
		case "moof":
			f.fragmentPosition, f.position = handle.BoxInfo.Offset, handle.BoxInfo.Offset
			return handle.Expand()
		case "moov", "mvex", "traf":
			return handle.Expand()
		case "trun":
			if err := checkRunSampleCount(file, &handle.BoxInfo); err != nil {
				return nil, err
			}
			fallthrough
		case "trex", "tfhd", "tfdt":
			box, _, err := handle.ReadPayload()
			if err != nil {
				return nil, err
			}
			return nil, f.addBox(box)
		}
		return nil, nil
	})
	return err
}

// checkRunSampleCount limits a trun box. Its entries can take no bytes, so its size does not limit
// how many of them go-mp4 allocates.
func checkRunSampleCount(file io.ReadSeeker, box *mp4.BoxInfo) error {
	const maxRunSampleCount = 1 << 18
	if _, err := box.SeekToPayload(file); err != nil {
		return err
	}
	var header struct{ VersionAndFlags, SampleCount uint32 }
	if err := binary.Read(file, binary.BigEndian, &header); err != nil {
		return err
	}
	if header.SampleCount > maxRunSampleCount {
		return fmt.Errorf("the MP4 fragment at byte %d has %d samples, over the limit of %d",
			box.Offset, header.SampleCount, maxRunSampleCount)
	}
	return nil
}

func (f *fragmentReader) addBox(box mp4.IBox) error {
	switch box := box.(type) {
	case *mp4.Trex:
		f.trackDefaults[box.TrackID] = *box
	case *mp4.Tfhd:
		f.startTrackFragment(box)
	case *mp4.Tfdt:
		if f.defaults.TrackID == f.trackID {
			f.decodeTicks = int64(box.GetBaseMediaDecodeTime())
		}
	case *mp4.Trun:
		return f.visitRun(box)
	}
	return nil
}

func (f *fragmentReader) startTrackFragment(header *mp4.Tfhd) {
	f.defaults = f.trackDefaults[header.TrackID]
	f.defaults.TrackID = header.TrackID
	if header.CheckFlag(mp4.TfhdSampleDescriptionIndexPresent) {
		f.defaults.DefaultSampleDescriptionIndex = header.SampleDescriptionIndex
	}
	if header.CheckFlag(mp4.TfhdDefaultSampleDurationPresent) {
		f.defaults.DefaultSampleDuration = header.DefaultSampleDuration
	}
	if header.CheckFlag(mp4.TfhdDefaultSampleSizePresent) {
		f.defaults.DefaultSampleSize = header.DefaultSampleSize
	}
	if header.CheckFlag(mp4.TfhdBaseDataOffsetPresent) {
		f.position = header.BaseDataOffset
	} else if header.CheckFlag(mp4.TfhdDefaultBaseIsMoof) {
		f.position = f.fragmentPosition
	}
	f.basePosition = f.position
}

func (f *fragmentReader) visitRun(run *mp4.Trun) error {
	if run.CheckFlag(trunHasDataOffset) {
		f.position = f.basePosition + uint64(int64(run.DataOffset))
	}
	for i, entry := range run.Entries {
		if !run.CheckFlag(trunHasDurations) {
			entry.SampleDuration = f.defaults.DefaultSampleDuration
		}
		if !run.CheckFlag(trunHasSizes) {
			entry.SampleSize = f.defaults.DefaultSampleSize
		}
		if f.defaults.TrackID == f.trackID {
			sample := mp4Sample{
				position:           f.position,
				size:               entry.SampleSize,
				descriptionNumber:  f.defaults.DefaultSampleDescriptionIndex,
				decodeTicks:        f.decodeTicks,
				presentationOffset: run.GetSampleCompositionTimeOffset(i),
			}
			if err := f.visit(sample); err != nil {
				return err
			}
			f.decodeTicks += int64(entry.SampleDuration)
		}
		f.position += uint64(entry.SampleSize)
	}
	return nil
}
