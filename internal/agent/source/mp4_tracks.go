package source

import (
	"bytes"
	"cmp"
	"io"
	"time"

	"github.com/abema/go-mp4"

	"example.com/fieldcam/internal/media"
)

var audioSampleEntries = map[string]media.AudioCodec{
	"mp4a": media.CodecAAC,
	"Opus": media.CodecOpus,
	"ulaw": media.CodecMuLaw,
	"alaw": media.CodecALaw,
}

// mp4Track is the boxes of one trak that describe, locate and time its samples. Any of them may be nil.
type mp4Track struct {
	id                        uint32
	timescale, movieTimescale uint32
	handler, sampleEntry      string
	matrix                    [9]int32
	// The edit list presents the sample at startTicks after delay.
	startTicks int64
	delay      time.Duration
	// err is the error of the first malformed box.
	err error

	codecConfigs             []decoderConfig
	aacConfig                []byte
	channelCount, sampleRate int

	durations      []mp4.SttsEntry
	offsets        *mp4.Ctts
	chunks         []mp4.StscEntry
	sizes          *mp4.Stsz
	chunkPositions []uint64
}

func init() {
	mp4.AddAnyTypeBoxDef(&mp4.VisualSampleEntry{}, mp4.StrToBoxType("avc3"))
	mp4.AddAnyTypeBoxDef(&mp4.AudioSampleEntry{}, mp4.StrToBoxType("ulaw"))
	mp4.AddAnyTypeBoxDef(&mp4.AudioSampleEntry{}, mp4.StrToBoxType("alaw"))
}

// readMP4Tracks returns the tracks of a file. A malformed box ends only the track that contains it.
func readMP4Tracks(file io.ReadSeeker) ([]*mp4Track, error) {
	const maxDepth = 9 // moov/trak/mdia/minf/stbl/stsd/mp4a/wave/esds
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
			track = &mp4Track{movieTimescale: track.movieTimescale}
			tracks = append(tracks, track)
			_, track.err = handle.Expand()
		case "moov", "mdia", "minf", "stbl", "stsd":
			return handle.Expand()
		case "edts", "avc1", "avc3", "hvc1", "hev1", "mp4a", "wave":
			// A fault in one of these matters only if it leaves the codec's configuration unread.
			_, _ = handle.Expand()
		case "avcC", "hvcC":
			return nil, track.readDecoderConfig(handle)
		case "esds":
			track.aacConfig = readAACConfig(handle)
		case "mvhd", "tkhd", "elst", "mdhd", "hdlr", "Opus", "ulaw", "alaw", "stts", "ctts", "stsc", "stsz", "stco", "co64":
			box, _, err := handle.ReadPayload()
			track.addBox(box)
			return nil, err
		}
		return nil, nil
	})
	return tracks, err
}

func (t *mp4Track) readDecoderConfig(handle *mp4.ReadHandle) error {
	codec, isRecordable := videoSampleEntries[t.sampleEntry]
	if !isRecordable || handle.BoxInfo.Size > maxUnparsedBytes {
		return nil
	}
	var data bytes.Buffer
	if _, err := handle.ReadData(&data); err != nil {
		return err
	}
	config, err := parseDecoderConfig(codec, data.Bytes())
	if err == nil {
		t.codecConfigs = append(t.codecConfigs, config)
	}
	return err
}

// readAACConfig returns the AudioSpecificConfig of an esds box, or nil.
func readAACConfig(handle *mp4.ReadHandle) []byte {
	if box, _, err := handle.ReadPayload(); err == nil {
		for _, descriptor := range box.(*mp4.Esds).Descriptors {
			if descriptor.Tag == mp4.DecSpecificInfoTag {
				return descriptor.Data
			}
		}
	}
	return nil
}

func (t *mp4Track) addBox(box mp4.IBox) {
	switch box := box.(type) {
	case *mp4.Tkhd:
		t.id, t.matrix = box.TrackID, box.Matrix
	case *mp4.Mvhd:
		t.movieTimescale = box.Timescale
	case *mp4.Elst:
		t.addEditList(box)
	case *mp4.AudioSampleEntry:
		t.channelCount, t.sampleRate = int(box.ChannelCount), int(box.GetSampleRateInt())
	case *mp4.Mdhd:
		t.timescale = box.Timescale
	case *mp4.Hdlr:
		t.handler = cmp.Or(t.handler, string(box.HandlerType[:]))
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

// addEditList takes the start of the presentation, which aligns the tracks. No sample is cut.
func (t *mp4Track) addEditList(list *mp4.Elst) {
	for index := range list.Entries {
		if start := list.GetMediaTime(index); start >= 0 {
			t.startTicks = start
			return
		}
		t.delay += convertTicks(int64(list.GetSegmentDuration(index)), int64(max(t.movieTimescale, 1)))
	}
}

// convertTime converts a time of the track to the clock that all tracks share.
func (t *mp4Track) convertTime(ticks int64) time.Duration {
	timescale := int64(t.timescale)
	return convertTicks(ticks, timescale) - convertTicks(t.startTicks, timescale) + t.delay
}

func (t *mp4Track) parseAudioFormat() (media.AudioPacket, error) {
	switch codec := audioSampleEntries[t.sampleEntry]; codec {
	case 0:
		return media.AudioPacket{}, newAudioCodecError(t.sampleEntry)
	case media.CodecAAC:
		return parseAACFormat(t.aacConfig)
	case media.CodecOpus:
		return newAudioFormat(codec, t.channelCount, opusSampleRate)
	default:
		return newAudioFormat(codec, t.channelCount, t.sampleRate)
	}
}
