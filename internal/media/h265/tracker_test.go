package h265

import (
	"bytes"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	codec "github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media/nal"
)

func encodeStream(t testing.TB, frameCount, parameters string) []byte {
	arguments := "-f lavfi -i testsrc2=size=98x66:rate=25 -frames " + frameCount + " -c:v libx265 -preset veryfast" +
		" -x265-params log-level=none:pools=1:frame-threads=1:info=0:scenecut=0:keyint=24:" + parameters + " -f hevc -"
	byteStream, err := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields(arguments)...).Output()
	require.NoError(t, err)
	return byteStream
}

// splitPictures returns the NAL units of each picture, and the number of pictures that the splitter finds after a loss.
func splitPictures(units [][]byte) (pictures [][][]byte, lossCount int) {
	var s splitter
	var leading [][]byte
	for _, unit := range units {
		if leading = append(leading, unit); isSlice(unit) {
			_, boundary := s.ClassifySlice(unit)
			if boundary != nal.SamePicture {
				pictures = append(pictures, nil)
			}
			if boundary == nal.NewPictureAfterLoss {
				lossCount++
			}
			pictures[len(pictures)-1], leading = append(pictures[len(pictures)-1], leading...), nil
		}
		s.AddUnit(unit)
	}
	return pictures, lossCount
}

func TestIntactStreamHasNoLossAndEachMissingReferenceIsFound(t *testing.T) {
	for _, parameters := range []string{
		"bframes=0", "bframes=0:open-gop=0:ref=1", "bframes=8:ref=5:b-adapt=2", "bframes=3:b-adapt=0:open-gop=0:radl=2:min-keyint=24",
		"bframes=3:b-adapt=0:temporal-layers=1:log2-max-poc-lsb=4", "bframes=2:ctu=16:slices=3:hash=1:scaling-list=default -pix_fmt yuv444p10le",
	} {
		t.Run(parameters, func(t *testing.T) {
			t.Parallel()
			pictures, lossCount := splitPictures(nal.SplitAnnexB(encodeStream(t, "100", parameters)))
			require.Len(t, pictures, 100)
			require.Zero(t, lossCount)
			var complete tracker
			for index, units := range pictures {
				unitType, withoutPicture := findSliceType(units), complete
				require.Equal(t, !isIDR(unitType), complete.AddPicture(units) == nal.ContinuityIntact, "picture %d", index)
				if index == 0 || index+1 == len(pictures) || isIDR(findSliceType(pictures[index+1])) {
					continue
				}
				switch continuity := withoutPicture.AddPicture(pictures[index+1]); {
				case !isIRAP(unitType) && unitType%2 == 0:
					require.Equal(t, nal.ContinuityIntact, continuity, "without non-reference picture %d", index)
				case !isRASL(unitType) && !isRADL(unitType):
					require.NotEqual(t, nal.ContinuityIntact, continuity, "without reference picture %d", index)
				}
			}
		})
	}
}

func TestEntryPointsShowASliceThatLacksMoreThanItsLastRow(t *testing.T) {
	for _, parameters := range []string{
		"bframes=0", "bframes=4:ref=5:weightb=1 -vf fade=out:0:30", "bframes=2:slices=2:no-sao=1:no-deblock=1:cbqpoffs=2",
		"bframes=2:no-temporal-mvp=1:deblock=1,2:opt-qp-pps=1:opt-ref-list-length-pps=1 -pix_fmt gray", "scaling-list=default:weightp=0 -pix_fmt yuv422p10le",
	} {
		pictures, _ := splitPictures(nal.SplitAnnexB(encodeStream(t, "30", "ctu=16:qp=10:"+parameters+" -s 96x192")))
		var tracked tracker
		for index, units := range pictures {
			tracked.AddPicture(units)
			isChecked, isComplete := tracked.CheckSlices(units)
			require.True(t, isChecked && isComplete, "%s, picture %d", parameters, index)
			last := &units[len(units)-1]
			*last = (*last)[:len(*last)/2]
			_, isComplete = tracked.CheckSlices(units)
			require.False(t, isComplete && len(*last) > 100, "%s, picture %d", parameters, index)
		}
	}
}

func TestSplitterFindsPicturesWhoseFirstSliceIsMissing(t *testing.T) {
	units := nal.SplitAnnexB(encodeStream(t, "10", "bframes=0:ctu=16:slices=3"))
	pictures, lossCount := splitPictures(slices.DeleteFunc(units, Syntax{}.IsFirstSlice))
	require.Equal(t, [2]int{10, 10}, [2]int{len(pictures), lossCount})
}

func TestCRAPictureIsABrokenLinkOnlyWithoutItsPredecessors(t *testing.T) {
	pictures, _ := splitPictures(nal.SplitAnnexB(encodeStream(t, "40", "bframes=4:b-adapt=0")))
	craIndex := slices.IndexFunc(pictures, func(units [][]byte) bool { return findSliceType(units) == codec.NALUType_CRA_NUT })
	require.True(t, IsSkippedLeadingPicture(nal.JoinLengthPrefixed(pictures[craIndex+1])))
	endOfSequence := [][][]byte{append(slices.Clone(pictures[craIndex-1]), []byte{byte(codec.NALUType_EOS_NUT) << 1, 1})}
	for name, test := range map[string]struct {
		before       [][][]byte
		isBrokenLink bool
	}{
		"continuous":      {pictures[:craIndex], false},
		"first picture":   {nil, true},
		"loss":            {pictures[:3], true},
		"end of sequence": {slices.Concat(pictures[:craIndex-1], endOfSequence), true},
	} {
		var tracked tracker
		for _, units := range slices.Concat(test.before, pictures[craIndex:craIndex+1]) {
			tracked.AddPicture(units)
		}
		isKeyframe, added := tracked.ClassifyPicture(pictures[craIndex], true)
		require.True(t, isKeyframe)
		require.Equal(t, nal.EntryPoint{IsOpen: true, IsBrokenLink: test.isBrokenLink}, Syntax{}.ParseEntryPoint(append(added, pictures[craIndex]...)), name)
		for _, units := range pictures[craIndex+1:] {
			require.NotEqual(t, nal.ContinuityBroken, tracked.AddPicture(units), name)
		}
	}
}

func TestOrientationIsReadByFFmpeg(t *testing.T) {
	units, orientation := nal.SplitAnnexB(encodeStream(t, "1", "bframes=0")), nal.Orientation{QuarterTurns: 1}
	last := len(units) - 1
	units = slices.Insert(units, last, Syntax{}.BuildOrientationUnit(orientation, units[last]))
	require.Equal(t, orientation, Syntax{}.ParseEntryPoint(units).Orientation)
	byteStream, err := nal.AppendAnnexB(nil, nal.JoinLengthPrefixed(units))
	require.NoError(t, err)
	probe := exec.CommandContext(t.Context(), "ffprobe", "-v", "error", "-show_frames", "-f", "hevc", "-")
	probe.Stdin = bytes.NewReader(byteStream)
	output, err := probe.Output()
	require.NoError(t, err)
	require.Contains(t, string(output), "rotation=90")
}

func TestFormatComesFromTheSPS(t *testing.T) {
	sps := nal.SplitAnnexB(encodeStream(t, "10", "bframes=3"))[1]
	require.Equal(t, nal.Format{Width: 98, Height: 66, ReorderCount: 2, FrameInterval: 40 * time.Millisecond}, Syntax{}.ParseFormat(sps))
	require.Zero(t, Syntax{}.ParseFormat(sps[:20]))
}

func FuzzTracker(f *testing.F) {
	f.Add(encodeStream(f, "12", "bframes=3:keyint=5:qp=51:ctu=16:slices=2"))
	f.Add(bytes.Join(slices.Concat([][]byte{nil}, buildParameterSets(), [][]byte{buildSlice(codec.NALUType_CRA_NUT, 1, "1 00 1 1 010 0001 1 0")}), []byte{0, 0, 1}))
	f.Fuzz(func(t *testing.T, byteStream []byte) {
		pictures, _ := splitPictures(nal.SplitAnnexB(byteStream))
		var tracked tracker
		for index, units := range pictures {
			require.True(t, tracked.AddPicture(units) == nal.ContinuityUnknown || index > 0)
			require.LessOrEqual(t, len(tracked.references.available), 1+4*maxReferenceCount)
			isChecked, isComplete := tracked.CheckSlices(units)
			require.True(t, isChecked || isComplete)
			isKeyframe, added := tracked.ClassifyPicture(units, false)
			entry := Syntax{}.ParseEntryPoint(append(added, units...))
			require.True(t, !entry.IsOpen || isKeyframe && entry.IsBrokenLink)
			require.False(t, Syntax{}.ParseEntryPoint(nal.SplitPayload(ConvertToBrokenLink(nal.JoinLengthPrefixed(units)))).IsOpen)
		}
	})
}

func BenchmarkAddPicture(b *testing.B) {
	pictures, _ := splitPictures(nal.SplitAnnexB(encodeStream(b, "96", "bframes=3")))
	var tracked tracker
	for index := 0; b.Loop(); index++ {
		tracked.AddPicture(pictures[index%len(pictures)])
	}
}
