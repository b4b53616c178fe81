// Package video converts what encoders send into the payload format of media.TrackVideo, and reads that format, for
// every media.VideoCodec. It starts no goroutine, and imports media and its packages nal, h264 and h265.
package video

import (
	"bytes"
	"slices"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/h264"
	"example.com/fieldcam/internal/media/h265"
	"example.com/fieldcam/internal/media/nal"
)

// minSPSSize covers the NAL header, profile, constraint flags and level of H.264.
const minSPSSize = 4

// GetSyntax returns the implementation of codec.
func GetSyntax(codec media.VideoCodec) nal.Syntax {
	if codec == media.CodecH265 {
		return h265.Syntax{}
	}
	return h264.Syntax{}
}

// DetectCodec returns the codec whose first parameter set unit is, if it is one. Neither is a valid NAL unit of the other codec.
func DetectCodec(unit []byte) (codec media.VideoCodec, isDetected bool) {
	if h265.IsVPS(unit) {
		return media.CodecH265, true
	}
	return media.CodecH264, h264.IsSPS(unit)
}

// getFirstKind returns the first kind of parameter set that codec has. It has all later kinds too.
func getFirstKind(codec media.VideoCodec) nal.ParameterSetKind {
	if codec == media.CodecH265 {
		return nal.KindVPS
	}
	return nal.KindSPS
}

// ParameterSets are the parameter sets of one keyframe.
type ParameterSets struct {
	Codec media.VideoCodec
	// Units is indexed by nal.ParameterSetKind.
	Units [nal.KindCount][][]byte
}

// ReadParameterSets returns copies of the parameter sets in payload, other than those of an impossible size.
func ReadParameterSets(codec media.VideoCodec, payload []byte) ParameterSets {
	sets, syntax := ParameterSets{Codec: codec}, GetSyntax(codec)
	for _, unit := range nal.SplitPayload(payload) {
		if syntax.GetRole(unit) != nal.RoleParameterSet || len(unit) > maxParameterSetSize {
			continue
		}
		if id, _ := syntax.IdentifyParameterSet(unit); id.Kind != nal.KindSPS || len(unit) >= minSPSSize {
			sets.Units[id.Kind] = append(sets.Units[id.Kind], bytes.Clone(unit))
		}
	}
	return sets
}

// IsComplete reports whether p has every kind that a decoder needs.
func (p *ParameterSets) IsComplete() bool {
	return !slices.ContainsFunc(p.Units[getFirstKind(p.Codec):], func(units [][]byte) bool { return len(units) == 0 })
}

// Equals reports whether p and other have the same units.
func (p *ParameterSets) Equals(other ParameterSets) bool {
	return slices.EqualFunc(p.Units[:], other.Units[:], func(first, second [][]byte) bool { return slices.EqualFunc(first, second, bytes.Equal) })
}

// GetLast returns the last unit of kind, or nil.
func (p *ParameterSets) GetLast(kind nal.ParameterSetKind) []byte {
	if len(p.Units[kind]) == 0 {
		return nil
	}
	return p.Units[kind][len(p.Units[kind])-1]
}

// ParseFormat returns the format of the first SPS, or the zero value.
func (p *ParameterSets) ParseFormat() nal.Format {
	if len(p.Units[nal.KindSPS]) == 0 {
		return nal.Format{}
	}
	return GetSyntax(p.Codec).ParseFormat(p.Units[nal.KindSPS][0])
}
