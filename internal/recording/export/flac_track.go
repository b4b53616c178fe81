package export

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/g711"
	"github.com/mewkiz/flac"
	flacframe "github.com/mewkiz/flac/frame"
	"github.com/mewkiz/flac/meta"

	"example.com/fieldcam/internal/media"
)

const (
	flacBlockSize       = 1024
	flacBitsPerSample   = 16
	maxFLACChannelCount = 8
)

// flacTrack holds the decoded samples of a G.711 track, because Firefox plays no G.711 in an MP4 file.
type flacTrack struct {
	sampleTable
	format      media.AudioPacket
	sampleEntry box
	encoder     *flac.Encoder
	encoded     bytes.Buffer
	// pending holds less than one block of G.711 samples.
	pending []byte
	// err is the first error of encoder.
	err error
}

// newFLACTrack returns nil unless format is G.711 with a channel count and a sample rate that a FLAC frame header can hold.
func newFLACTrack(format media.AudioPacket) *flacTrack {
	isG711 := format.Codec == media.CodecMuLaw || format.Codec == media.CodecALaw
	if !isG711 || format.ChannelCount > maxFLACChannelCount || format.SampleRate > math.MaxUint16 {
		return nil
	}
	t := &flacTrack{format: format}
	t.encoder, t.err = flac.NewEncoder(&t.encoded, &meta.StreamInfo{
		BlockSizeMin: flacBlockSize, BlockSizeMax: flacBlockSize,
		SampleRate: uint32(format.SampleRate), NChannels: format.ChannelCount, BitsPerSample: flacBitsPerSample,
	})
	entry := newAudioSampleEntry(format)
	entry.Type = mp4.BoxTypeFLaC()
	t.sampleEntry = newBox(entry, newBox(&mp4.DfLa{Blocks: bytes.Clone(bytes.TrimPrefix(t.encoded.Bytes(), []byte("fLaC")))}))
	return t
}

func (t *flacTrack) addG711(data []byte) {
	blockBytes := flacBlockSize * int(t.format.ChannelCount)
	for t.pending = append(t.pending, data...); len(t.pending) >= blockBytes; t.pending = t.pending[blockBytes:] {
		t.encodeBlock(t.pending[:blockBytes])
	}
}

func (t *flacTrack) encodeBlock(data []byte) {
	if t.err != nil || len(data) == 0 {
		return
	}
	channelCount, linear := int(t.format.ChannelCount), decodeG711(t.format.Codec, data)
	sampleCount := len(data) / channelCount
	block := &flacframe.Frame{Header: flacframe.Header{
		HasFixedBlockSize: true, BlockSize: uint16(sampleCount), SampleRate: uint32(t.format.SampleRate),
		Channels: flacframe.Channels(channelCount - 1), BitsPerSample: flacBitsPerSample,
	}}
	for channel := range channelCount {
		subframe := &flacframe.Subframe{Samples: make([]int32, sampleCount), NSamples: sampleCount}
		for index := range sampleCount {
			subframe.Samples[index] = int32(int16(binary.BigEndian.Uint16(linear[2*(index*channelCount+channel):])))
		}
		if subframe.Pred = flacframe.PredVerbatim; slices.Min(subframe.Samples) == slices.Max(subframe.Samples) {
			subframe.Pred = flacframe.PredConstant
		}
		block.Subframes = append(block.Subframes, subframe)
	}
	t.encoded.Reset()
	t.encoder.EnablePredictionAnalysis(false)
	t.err = t.encoder.WriteFrame(block)
	t.addSamples(t.encoded.Bytes())
	t.addDurations(1, int64(sampleCount))
}

// decodeG711 returns 16-bit big-endian samples.
func decodeG711(codec media.AudioCodec, data []byte) []byte {
	if codec == media.CodecALaw {
		var linear g711.Alaw
		linear.Unmarshal(data)
		return linear
	}
	var linear g711.Mulaw
	linear.Unmarshal(data)
	return linear
}

// flushFLACTracks encodes the last, shorter block of each.
func (m *movieWriter) flushFLACTracks() {
	for _, audio := range m.audio {
		if audio.flac != nil {
			audio.flac.encodeBlock(audio.flac.pending)
			m.err = cmp.Or(m.err, audio.flac.err)
		}
	}
}
