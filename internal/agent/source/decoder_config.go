package source

import (
	"bytes"
	"fmt"

	"github.com/abema/go-mp4"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/nal"
)

// videoSampleEntries has the FourCCs of MP4 and of enhanced RTMP. avc3 and hev1 differ from avc1 and hvc1 only in that their
// parameter sets may be in the samples.
var videoSampleEntries = map[string]media.VideoCodec{"avc1": media.CodecH264, "avc3": media.CodecH264, "hvc1": media.CodecH265, "hev1": media.CodecH265}

// decoderConfig is the content of an avcC or hvcC box (ISO/IEC 14496-15).
type decoderConfig struct {
	codec         media.VideoCodec
	parameterSets [][]byte
	// lengthSize is the size of the length before each NAL unit.
	lengthSize int
}

// parseDecoderConfig parses the content of the box that configures codec.
func parseDecoderConfig(codec media.VideoCodec, data []byte) (config decoderConfig, err error) {
	if codec == media.CodecH265 {
		config, err = parseH265Config(data)
	} else {
		config, err = parseH264Config(data)
	}
	if err != nil {
		return decoderConfig{}, fmt.Errorf("parse the %s configuration: %w", codec.DisplayName(), err)
	}
	return config, nil
}

func parseH264Config(data []byte) (decoderConfig, error) {
	box := mp4.AVCDecoderConfiguration{AnyTypeBox: mp4.AnyTypeBox{Type: mp4.BoxTypeAvcC()}}
	_, err := mp4.Unmarshal(bytes.NewReader(data), uint64(len(data)), &box, mp4.Context{})
	config := decoderConfig{codec: media.CodecH264, lengthSize: int(box.LengthSizeMinusOne) + 1}
	for _, set := range append(box.SequenceParameterSets, box.PictureParameterSets...) {
		config.parameterSets = append(config.parameterSets, set.NALUnit)
	}
	return config, err
}

// parseH265Config reads only the fields that it needs, whereas go-mp4 refuses a box whose reserved bits are clear.
//
//	0        21                        22
//	| format | ..., length size minus 1 | array count |, then for each array | type | count (2) |, then for each unit | size (2) | unit |
func parseH265Config(data []byte) (decoderConfig, error) {
	const formatSize = 21
	r := nal.BitReader{Data: data}
	r.SkipToByte(formatSize)
	config := decoderConfig{codec: media.CodecH265, lengthSize: int(r.ReadBits(8)&3) + 1}
	for range r.ReadBits(8) {
		for count := r.ReadBits(24) & 0xffff; count > 0 && r.Err == nil; count-- {
			size := int(r.ReadBits(16))
			if r.SkipToByte(size); r.Err == nil {
				config.parameterSets = append(config.parameterSets, data[r.Position/8-size:r.Position/8])
			}
		}
	}
	return config, r.Err
}

// addDecoderConfig takes the codec and the parameter sets of config, and returns its lengthSize.
func (a *pictureAssembler) addDecoderConfig(config decoderConfig) (lengthSize int) {
	a.setCodec(config.codec)
	a.addParameterSets(config.parameterSets...)
	return config.lengthSize
}
