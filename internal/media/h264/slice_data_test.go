package h264

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media/nal"
)

// encodePictures returns the NAL units of each picture. Unless options say otherwise, there are six intra pictures.
func encodePictures(t testing.TB, size, options string) [][][]byte {
	arguments := "-f lavfi -i testsrc2=size=" + size + " -frames 6 -c:v libx264 -threads 1 -g 1 " + options + " -f h264 -"
	byteStream, err := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields(arguments)...).Output()
	require.NoError(t, err)
	return splitPictures(byteStream)
}

func splitPictures(byteStream []byte) (pictures [][][]byte) {
	var splitter splitter
	var leading [][]byte
	for _, unit := range nal.SplitAnnexB(byteStream) {
		if leading = append(leading, unit); isSlice(unit) {
			if _, boundary := splitter.ClassifySlice(unit); boundary != nal.SamePicture {
				pictures = append(pictures, nil)
			}
			pictures[len(pictures)-1], leading = append(pictures[len(pictures)-1], leading...), nil
		}
		splitter.AddUnit(unit)
	}
	return pictures
}

func TestInterPictureIsDamagedOnlyIfBytesAreMissing(t *testing.T) {
	for _, options := range []string{
		"-preset ultrafast", "-preset placebo -x264-params b-adapt=0:bframes=3", "-profile:v main -slices 4 -refs 2",
		"-x264-params cabac-idc=1:partitions=all:direct=temporal:slice-max-mbs=7", "-x264-params cabac-idc=2:intra-refresh=1 -crf 8",
		"-vf noise=alls=100:allf=t -qp 1 -psy 0 -pix_fmt yuv420p10le -frames 6", "-vf fade=out:0:30 -x264-params weightp=2",
	} {
		for _, coder := range []string{" -coder cabac", " -coder cavlc"} {
			t.Run(options+coder, func(t *testing.T) {
				t.Parallel()
				var parameters parsedParameters
				for index, units := range encodePictures(t, "176x100", "-frames 20 -g 20 -sc_threshold 0 "+options+coder) {
					for _, unit := range units {
						parameters.addUnit(unit)
					}
					isChecked, isComplete := parameters.checkSlices(units)
					require.True(t, isChecked && isComplete, "picture %d", index)
					if last := &units[len(units)-1]; len(*last) > 100 {
						*last = slices.Delete(*last, len(*last)/3, len(*last)*2/3)
						_, isComplete = parameters.checkSlices(units)
						require.False(t, isComplete, "picture %d", index)
					}
				}
			})
		}
	}
}

func TestCABACDecisionCountIsLinearInTheInput(t *testing.T) {
	const size, maxDecisionsPerBit = 1000, 43
	input := &nal.BitReader{Data: make([]byte, size)} // Zeros select the most probable value, which takes the fewest bits.
	r := newCABACReader(input, 26, contextInitializers)
	r.restart()
	for range 8 * size * maxDecisionsPerBit {
		r.readDecision(contextMacroblockType)
	}
	require.Error(t, input.Err, "the decisions must have exhausted the input")
}
