package source

import (
	"errors"
	"fmt"
	"slices"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/nal"
	"example.com/fieldcam/internal/media/video"
)

var errMissingFragment = errors.New("an RTP fragment of a NAL unit is missing")

// rtpPayloadFormat describes the packets of one codec. Each starts like a NAL unit, with a type in its first byte.
type rtpPayloadFormat struct {
	headerSize          int
	typeMask, typeShift byte
	// The types below aggregationType are single NAL units. Receivers ignore those above lastType.
	aggregationType, fragmentType, lastType byte
}

// rtpPayloadFormats follows RFC 6184 and RFC 7798.
var rtpPayloadFormats = [...]rtpPayloadFormat{
	media.CodecH264: {headerSize: 1, typeMask: 0x1f, aggregationType: 24, fragmentType: 28, lastType: 29},
	media.CodecH265: {headerSize: 2, typeMask: 0x7e, typeShift: 1, aggregationType: 48, fragmentType: 49, lastType: 50},
}

func (f rtpPayloadFormat) getType(payload []byte) byte { return payload[0] & f.typeMask >> f.typeShift }

// splitWholeUnits returns copies of the NAL units of a packet that is no fragment.
func (f rtpPayloadFormat) splitWholeUnits(payload []byte) ([][]byte, error) {
	switch packetType := f.getType(payload); {
	case packetType < f.aggregationType:
		return splitUnit(payload), nil
	case packetType == f.aggregationType && len(payload) >= f.headerSize:
		return nal.SplitLengthPrefixed(slices.Clone(payload[f.headerSize:]), 2)
	case packetType > f.lastType:
		return nil, nil
	default:
		return nil, fmt.Errorf("RTP packet type %d is not supported; set the camera to non-interleaved packetization (mode 1)", packetType)
	}
}

// splitUnit returns a copy of unit, or of its parts: some cameras send several NAL units with start codes as one.
func splitUnit(unit []byte) [][]byte { return nal.SplitAnnexB(slices.Concat(startCode, unit)) }

// followCodecChange changes the codec if payload has the other codec's first parameter set, since a camera may keep its
// session and payload type when its encoder is reconfigured.
func (v *rtpVideo) followCodecChange(payload []byte) {
	for index, format := range rtpPayloadFormats {
		codec := media.VideoCodec(index)
		if codec == v.stream.normalizer.Codec() {
			continue
		}
		units := [][]byte{payload}
		if format.getType(payload) == format.aggregationType {
			units, _ = format.splitWholeUnits(payload)
		}
		if slices.ContainsFunc(units, func(unit []byte) bool {
			detected, isDetected := video.DetectCodec(unit)
			return isDetected && detected == codec
		}) {
			v.abandonFragment()
			v.pictures.setCodec(codec)
			return
		}
	}
}

// extractUnits returns the NAL units that payload completes.
//
//	| header | start flag, end flag, type of the NAL unit | data |   is a fragment
func (v *rtpVideo) extractUnits(payload []byte) ([][]byte, error) {
	const startFlag, endFlag = 0x80, 0x40
	if len(payload) == 0 {
		return nil, nil
	}
	v.followCodecChange(payload)
	format := rtpPayloadFormats[v.stream.normalizer.Codec()]
	if format.getType(payload) != format.fragmentType || len(payload) <= format.headerSize {
		v.abandonFragment()
		return format.splitWholeUnits(payload)
	}
	flags := payload[format.headerSize]
	if flags&startFlag != 0 {
		v.abandonFragment()
		v.fragment = slices.Clone(payload[:format.headerSize])
		v.fragment[0] = payload[0]&^format.typeMask | flags<<format.typeShift&format.typeMask
	} else if v.fragment == nil {
		return nil, errMissingFragment
	}
	if v.fragment = append(v.fragment, payload[format.headerSize+1:]...); flags&endFlag == 0 {
		return nil, nil
	}
	units := splitUnit(v.fragment)
	v.fragment = nil
	return units, nil
}
