package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/abema/go-mp4"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/h264"
)

var videoCodecNames = map[string]string{
	"hvc1": nameH265, "hev1": nameH265, "av01": "AV1", "vp08": "VP8", "vp09": "VP9",
	"mp4v": "MPEG-4 Visual, MPEG-2 or Motion JPEG", "jpeg": "Motion JPEG",
}

// mp4Track is the boxes of one trak that locate and time its samples. Any of them may be nil.
type mp4Track struct {
	id, timescale        uint32
	handler, sampleEntry string
	codecConfig          *mp4.AVCDecoderConfiguration
	durations            []mp4.SttsEntry
	offsets              *mp4.Ctts
	chunks               []mp4.StscEntry
	sizes                *mp4.Stsz
	chunkPositions       []uint64
}

// mp4Sample locates one access unit. Times are in the track's timescale.
type mp4Sample struct {
	position           uint64
	size               uint32
	decodeTicks        int64
	presentationOffset int64
}

// readMP4 reads the first H.264 track of a plain or fragmented MP4 file.
func readMP4(ctx context.Context, file *io.SectionReader, s *stream) error {
	track, err := selectMP4Video(file, s)
	if err != nil {
		return err
	}
	for _, set := range append(track.codecConfig.SequenceParameterSets, track.codecConfig.PictureParameterSets...) {
		s.normalizer.Normalize([][]byte{set.NALUnit})
	}
	writeSample := func(sample mp4Sample) error {
		if sample.size == 0 || sample.size > media.MaxPayloadSize {
			return fmt.Errorf("sample size %d is outside the range of 1 to %d bytes", sample.size, media.MaxPayloadSize)
		}
		data := make([]byte, sample.size)
		if _, err := file.ReadAt(data, int64(sample.position)); err != nil {
			return fmt.Errorf("read the sample at byte %d; the file is truncated: %w", sample.position, err)
		}
		units, err := h264.SplitLengthPrefixed(data, int(track.codecConfig.LengthSizeMinusOne)+1)
		if err != nil {
			s.reportDamage(err)
			return ctx.Err()
		}
		timescale := int64(track.timescale)
		return s.writeAccessUnit(ctx, units, convertTicks(sample.decodeTicks, timescale), convertTicks(sample.decodeTicks+sample.presentationOffset, timescale))
	}
	endTicks, err := track.visitSamples(writeSample)
	if err != nil {
		return err
	}
	fragments := fragmentReader{trackID: track.id, decodeTicks: endTicks, visit: writeSample}
	return fragments.readFragments(file)
}

func selectMP4Video(file *io.SectionReader, s *stream) (*mp4Track, error) {
	tracks, err := readMP4Tracks(file)
	if len(tracks) == 0 {
		return nil, errors.Join(errors.New("the MP4 file has no track index (moov box); it may be incomplete"), err)
	}
	var selected *mp4Track
	err = cmp.Or(err, errNoVideo)
	for _, track := range tracks {
		switch {
		case track.handler == "soun":
			s.reportAudio(track.sampleEntry)
		case track.codecConfig != nil && track.timescale != 0:
			selected = cmp.Or(selected, track)
		case track.handler == "vide" && track.sampleEntry != "avc1" && track.sampleEntry != "":
			err = CodecError{cmp.Or(videoCodecNames[track.sampleEntry], track.sampleEntry)}
		}
	}
	if selected == nil {
		return nil, err
	}
	return selected, nil
}

func init() {
	// avc3 differs from avc1 only in that its parameter sets may be in the samples.
	mp4.AddAnyTypeBoxDef(&mp4.VisualSampleEntry{}, mp4.StrToBoxType("avc3"))
}

// readMP4Tracks returns the tracks that precede the end of the file or its first malformed box.
func readMP4Tracks(file io.ReadSeeker) ([]*mp4Track, error) {
	const maxDepth = 8 // moov/trak/mdia/minf/stbl/stsd/avc1/avcC
	var tracks []*mp4Track
	track := &mp4Track{}
	_, err := mp4.ReadBoxStructure(file, func(handle *mp4.ReadHandle) (any, error) {
		name, depth := handle.BoxInfo.Type.String(), len(handle.Path)
		if depth > maxDepth {
			return nil, nil
		}
		if depth > 1 && handle.Path[depth-2] == mp4.BoxTypeStsd() {
			track.sampleEntry = name
		}
		switch name {
		case "trak":
			track = &mp4Track{}
			tracks = append(tracks, track)
			return handle.Expand()
		case "moov", "mdia", "minf", "stbl", "stsd", "avc1", "avc3":
			return handle.Expand()
		case "tkhd", "mdhd", "hdlr", "avcC", "stts", "ctts", "stsc", "stsz", "stco", "co64":
			box, _, err := handle.ReadPayload()
			track.addBox(box)
			return nil, err
		}
		return nil, nil
	})
	return tracks, err
}

func (t *mp4Track) addBox(box mp4.IBox) {
	switch box := box.(type) {
	case *mp4.Tkhd:
		t.id = box.TrackID
	case *mp4.Mdhd:
		t.timescale = box.Timescale
	case *mp4.Hdlr:
		t.handler = cmp.Or(t.handler, string(box.HandlerType[:]))
	case *mp4.AVCDecoderConfiguration:
		t.codecConfig = cmp.Or(t.codecConfig, box)
	case *mp4.Stts:
		t.durations = box.Entries
	case *mp4.Ctts:
		t.offsets = box
	case *mp4.Stsc:
		t.chunks = box.Entries
	case *mp4.Stsz:
		t.sizes = box
	case *mp4.Co64:
		t.chunkPositions = box.ChunkOffset
	case *mp4.Stco:
		for _, position := range box.ChunkOffset {
			t.chunkPositions = append(t.chunkPositions, uint64(position))
		}
	}
}
