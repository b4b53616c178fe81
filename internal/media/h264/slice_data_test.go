package h264

import (
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// encodePictures returns the NAL units of each picture. Unless options say otherwise, there are six intra pictures.
func encodePictures(t testing.TB, size, options string) [][][]byte {
	arguments := "-f lavfi -i testsrc2=size=" + size + " -frames 6 -c:v libx264 -threads 1 -g 1 " + options + " -f h264 -"
	byteStream, err := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields(arguments)...).Output()
	require.NoError(t, err)
	return splitPictures(byteStream)
}

func splitPictures(byteStream []byte) (pictures [][][]byte) {
	var splitter Splitter
	var leading [][]byte
	for _, unit := range SplitAnnexB(byteStream) {
		if leading = append(leading, unit); IsSlice(unit) {
			if _, boundary := splitter.ClassifySlice(unit); boundary != SamePicture {
				pictures = append(pictures, nil)
			}
			pictures[len(pictures)-1], leading = append(pictures[len(pictures)-1], leading...), nil
		}
		splitter.AddUnit(unit)
	}
	return pictures
}

func TestIntraPictureIsDamagedOnlyIfBytesAreMissing(t *testing.T) {
	for _, options := range []string{
		"-crf 23", "-crf 50", "-profile:v main -slices 4", "-x264-params slice-max-mbs=7:no-deblock=1", "-pix_fmt yuv420p10le -qp 3",
		"-vf noise=alls=100 -qp 1 -psy 0", // Most macroblocks are PCM.
	} {
		for _, coder := range []string{" -coder cabac", " -coder cavlc"} {
			t.Run(options+coder, func(t *testing.T) {
				t.Parallel()
				normalizer, random := Normalizer{ChecksSliceData: true}, rand.New(rand.NewPCG(1, 2))
				for _, units := range encodePictures(t, "176x100", options+coder) {
					require.True(t, normalizer.Normalize(units, true).IsKeyframe)
					byteStream, err := AppendAnnexB(nil, joinLengthPrefixed(units[slices.IndexFunc(units, IsSlice):]))
					require.NoError(t, err)
					for range 20 {
						start := 10 + random.IntN(len(byteStream)/2)
						damaged := slices.Concat(byteStream[:start], byteStream[start+len(byteStream)/3:])
						require.True(t, normalizer.Normalize(SplitAnnexB(damaged), true).IsDamaged, "bytes from %d", start)
					}
				}
			})
		}
	}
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

func TestStreamWhoseInterSlicesCannotBeParsedIsStillRecorded(t *testing.T) {
	normalizer := Normalizer{ChecksSliceData: true}
	for index, units := range encodePictures(t, "64x64", "-frames 20 -g 10 -bf 0 -sc_threshold 0") {
		if index%10 != 0 {
			units[len(units)-1] = slices.Concat(units[len(units)-1], []byte("the vendor's trailer"))
		}
		require.Equal(t, index > 0 && index < 10, normalizer.Normalize(units, true).IsDamaged, "picture %d", index)
	}
}

func TestStreamWhoseSlicesCannotBeParsedIsStillRecorded(t *testing.T) {
	for _, options := range []string{"-flags +ildct", "-pix_fmt yuv422p", "-pix_fmt gray"} {
		normalizer := Normalizer{ChecksSliceData: true}
		require.True(t, normalizer.Normalize(encodePictures(t, "64x64", options)[0], true).IsKeyframe, options)
	}
	normalizer := Normalizer{ChecksSliceData: true}
	for index, units := range encodePictures(t, "64x64", "") {
		units[len(units)-1] = slices.Concat(units[len(units)-1], []byte("the vendor's trailer"))
		require.Equal(t, index >= maxInitialFailures, normalizer.Normalize(units, true).IsKeyframe)
	}
}

func TestLossInTheFirstKeyframesDoesNotEndTheCheck(t *testing.T) {
	normalizer := Normalizer{ChecksSliceData: true}
	intact := encodePictures(t, "64x64", "")[0]
	truncated, last := slices.Clone(intact), len(intact)-1
	truncated[last] = intact[last][:len(intact[last])/2]
	for range maxInitialFailures {
		require.False(t, normalizer.Normalize(truncated, true).IsKeyframe)
	}
	require.True(t, normalizer.Normalize(intact, true).IsKeyframe)
	require.True(t, normalizer.Normalize(truncated, true).IsDamaged)
}

func TestCABACDecisionCountIsLinearInTheInput(t *testing.T) {
	const size, maxDecisionsPerBit = 1000, 43
	input := &bitReader{data: make([]byte, size)} // Zeros select the most probable value, which takes the fewest bits.
	r := newCABACReader(input, 26, contextInitializers)
	r.restart()
	for range 8 * size * maxDecisionsPerBit {
		r.readDecision(contextMacroblockType)
	}
	require.Error(t, input.err, "the decisions must have exhausted the input")
}

func FuzzCheckSliceData(f *testing.F) {
	for _, options := range []string{"-coder cabac", "-coder cavlc"} {
		byteStream, err := AppendAnnexB(nil, joinLengthPrefixed(slices.Concat(encodePictures(f, "32x32", options+" -g 3")[3:]...)))
		require.NoError(f, err)
		f.Add(byteStream)
	}
	f.Fuzz(func(t *testing.T, byteStream []byte) {
		normalizer := Normalizer{ChecksSliceData: true}
		for _, units := range splitPictures(byteStream) {
			picture := normalizer.Normalize(units, true)
			require.False(t, picture.IsKeyframe && picture.IsDamaged)
		}
	})
}

func BenchmarkCheckSliceData(b *testing.B) {
	for _, coder := range []string{"cabac", "cavlc"} {
		b.Run(coder, func(b *testing.B) {
			units := encodePictures(b, "1280x720", "-vf noise=alls=12 -qp 27 -coder "+coder)[0]
			b.SetBytes(int64(len(joinLengthPrefixed(units))))
			for b.Loop() {
				require.True(b, (&Normalizer{ChecksSliceData: true}).Normalize(units, true).IsKeyframe)
			}
		})
	}
}
