package h265

import (
	"fmt"
	"strings"
	"testing"

	codec "github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media/nal"
)

// buildUnit returns a NAL unit whose fields are the binary digits of fields.
func buildUnit(unitType codec.NALUType, fields ...string) []byte {
	var w nal.BitWriter
	for _, digit := range strings.ReplaceAll(strings.Join(fields, ""), " ", "") {
		w.WriteBits(uint64(digit-'0'), 1)
	}
	return w.FinishUnit(byte(unitType)<<1, 1)
}

// buildSPS returns an SPS of 64 by 64 pixels with a 4-bit order count, and with what x265 never uses.
func buildSPS(subLayers, longTermPictures string) []byte {
	return buildUnit(codec.NALUType_SPS_NUT, "0000 001 1", "00000001 0110", strings.Repeat("0", 76), "00011110", subLayers,
		"1 010 0000001000001 0000001000001 0 1 1", "1", "0 00101 1 1", "1 010 1 1 1 1", "0 00 0",
		"00100",         // three sets:
		"010 1 1 1",     // -1
		"1 1 1 1 1",     // that set and its own picture, moved by -1: -1 and -2
		"1 1 1 00 1 01", // the second set without its -1, moved by -1: -3, and -1 for later pictures
		longTermPictures, "0 0 0 0")
}

func buildParameterSets() [][]byte {
	// The sub-layer has a level, and the one long-term picture has the order count 0.
	return [][]byte{buildSPS("01 00000000000000 00011110", "1 010 0000 1"), buildUnit(codec.NALUType_PPS_NUT, "1 1 0 0 000 00000000")}
}

// buildSlice returns a first slice segment, whose fields after the order count are references.
func buildSlice(unitType codec.NALUType, order int, references string) []byte {
	switch {
	case isIDR(unitType):
		return buildUnit(unitType, "1 0 1 011")
	case isIRAP(unitType):
		return buildUnit(unitType, "1 0 1 011", fmt.Sprintf("%04b", order%16), references)
	default:
		return buildUnit(unitType, "1 1 010", fmt.Sprintf("%04b", order%16), references)
	}
}

func TestPredictedSetsFollowTheirSource(t *testing.T) {
	sps, err := ParseSPS(buildParameterSets()[0])
	require.NoError(t, err)
	require.Equal(t, [][]reference{
		{{order: -1, isUsed: true}}, {{order: -1, isUsed: true}, {order: -2, isUsed: true}}, {{order: -1}, {order: -3, isUsed: true}},
	}, sps.shortTermSets)
	require.Equal(t, []reference{{isUsed: true, isLongTerm: true}}, sps.longTermPictures)
}

func TestContinuityOfReferencePictureSets(t *testing.T) {
	const unknown, intact, broken = nal.ContinuityUnknown, nal.ContinuityIntact, nal.ContinuityBroken
	// Each selects a set of the SPS, and then counts the long-term pictures of the SPS and of the slice.
	const previous, previousTwo, thirdPrevious = "1 00 1 1", "1 01 1 1", "1 10 1 1"
	const previousAndFirst, onlyFirst, firstOfPreviousCycle = "1 00 010 1 0", "0 0 1 1 010 1 0", "1 00 1 010 0000 1 1 010"
	type step struct {
		order      int
		references string
		expected   nal.Continuity
	}
	longTermRun := []step{{1, onlyFirst, intact}}
	for order := 2; order < 16; order++ {
		longTermRun = append(longTermRun, step{order, previousAndFirst, intact})
	}
	longTermRun = append(longTermRun, step{16, firstOfPreviousCycle, intact}, step{17, firstOfPreviousCycle, intact})
	for name, steps := range map[string][]step{
		"one loss is reported once":              {{1, previous, intact}, {3, previousTwo, broken}, {4, previousTwo, intact}},
		"released picture":                       {{1, previous, intact}, {2, previous, intact}, {3, thirdPrevious, broken}},
		"picture that only a later one uses":     {{1, previous, intact}, {3, thirdPrevious, unknown}, {4, previousTwo, broken}},
		"set that reaches before the keyframe":   {{1, previousTwo, intact}, {2, previousTwo, intact}},
		"set predicted in the slice":             {{1, previous, intact}, {2, "0 1 011 1 1 1 1 1 1", intact}, {4, "0 1 011 1 1 1 1 1 1", broken}},
		"long-term picture":                      longTermRun,
		"released long-term picture":             {{1, previous, intact}, {2, previous, intact}, {3, previousAndFirst, broken}},
		"missing IDR picture":                    {{1, previous, intact}, {2, previous, intact}, {1, previous, broken}},
		"missing IDR picture with long-term use": {{1, onlyFirst, intact}, {2, previousAndFirst, intact}, {1, onlyFirst, broken}},
		"truncated header":                       {{1, "0 0 0000", unknown}, {2, previous, unknown}},
	} {
		var tracked tracker
		require.Equal(t, unknown, tracked.AddPicture(append(buildParameterSets(), buildSlice(codec.NALUType_IDR_N_LP, 0, ""))))
		for _, next := range steps {
			slice := buildSlice(codec.NALUType_TRAIL_R, next.order, next.references)
			require.Equal(t, next.expected, tracked.AddPicture([][]byte{slice}), "%s, order %d", name, next.order)
		}
	}
}

// FuzzParseSPS compares the parser with mediacommon's, wherever both accept the input.
func FuzzParseSPS(f *testing.F) {
	supported := buildSPS("00 00000000000000", "0")
	require.NoError(f, new(codec.SPS).Unmarshal(supported))
	f.Add(supported)
	f.Add(buildParameterSets()[0])
	f.Add(nal.SplitAnnexB(encodeStream(f, "1", "scaling-list=default"))[1])
	f.Fuzz(func(t *testing.T, unit []byte) {
		var expected codec.SPS
		sps, err := ParseSPS(unit)
		if err != nil || len(unit) < headerSize || unit[1] == 0 || expected.Unmarshal(unit) != nil {
			return
		}
		require.Equal(t, [2]int{expected.Width(), expected.Height()}, [2]int{sps.Width, sps.Height})
		require.Len(t, sps.shortTermSets, len(expected.ShortTermRefPicSets))
		for index, set := range expected.ShortTermRefPicSets {
			var references []reference
			for offset, order := range append(set.DeltaPocS0, set.DeltaPocS1...) {
				references = append(references, reference{order: int(order), isUsed: append(set.UsedByCurrPicS0Flag, set.UsedByCurrPicS1Flag...)[offset]})
			}
			require.Equal(t, references, sps.shortTermSets[index])
		}
	})
}
