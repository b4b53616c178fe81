package h264_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media/h264"
	"example.com/fieldcam/internal/media/nal"
	"example.com/fieldcam/internal/media/video"
)

// maxInitialFailures is the number of first pictures that a video.Normalizer refuses if none passes its check.
const maxInitialFailures = 3

func TestIntraPictureIsDamagedOnlyIfBytesAreMissing(t *testing.T) {
	for _, options := range []string{
		"-crf 23", "-crf 50", "-profile:v main -slices 4", "-x264-params slice-max-mbs=7:no-deblock=1", "-pix_fmt yuv420p10le -qp 3",
		"-vf noise=alls=100 -qp 1 -psy 0", // Most macroblocks are PCM.
	} {
		for _, coder := range []string{" -coder cabac", " -coder cavlc"} {
			t.Run(options+coder, func(t *testing.T) {
				t.Parallel()
				normalizer, random := video.Normalizer{ChecksSliceData: true}, rand.New(rand.NewPCG(1, 2))
				for _, units := range h264.EncodePictures(t, "176x100", options+coder) {
					require.True(t, normalizer.Normalize(units, true).IsKeyframe)
					byteStream, err := nal.AppendAnnexB(nil, nal.JoinLengthPrefixed(units[slices.IndexFunc(units, h264.IsSlice):]))
					require.NoError(t, err)
					for range 20 {
						start := 10 + random.IntN(len(byteStream)/2)
						damaged := slices.Concat(byteStream[:start], byteStream[start+len(byteStream)/3:])
						require.True(t, normalizer.Normalize(nal.SplitAnnexB(damaged), true).IsDamaged, "bytes from %d", start)
					}
				}
			})
		}
	}
}

func TestStreamWhoseInterSlicesCannotBeParsedIsStillRecorded(t *testing.T) {
	normalizer := video.Normalizer{ChecksSliceData: true}
	for index, units := range h264.EncodePictures(t, "64x64", "-frames 20 -g 10 -bf 0 -sc_threshold 0") {
		if index%10 != 0 {
			units[len(units)-1] = slices.Concat(units[len(units)-1], []byte("the vendor's trailer"))
		}
		require.Equal(t, index > 0 && index < 10, normalizer.Normalize(units, true).IsDamaged, "picture %d", index)
	}
}

func TestStreamWhoseSlicesCannotBeParsedIsStillRecorded(t *testing.T) {
	for _, options := range []string{"-flags +ildct", "-pix_fmt yuv422p", "-pix_fmt gray"} {
		normalizer := video.Normalizer{ChecksSliceData: true}
		require.True(t, normalizer.Normalize(h264.EncodePictures(t, "64x64", options)[0], true).IsKeyframe, options)
	}
	normalizer := video.Normalizer{ChecksSliceData: true}
	for index, units := range h264.EncodePictures(t, "64x64", "") {
		units[len(units)-1] = slices.Concat(units[len(units)-1], []byte("the vendor's trailer"))
		require.Equal(t, index >= maxInitialFailures, normalizer.Normalize(units, true).IsKeyframe)
	}
}

func TestLossInTheFirstKeyframesDoesNotEndTheCheck(t *testing.T) {
	normalizer := video.Normalizer{ChecksSliceData: true}
	intact := h264.EncodePictures(t, "64x64", "")[0]
	truncated, last := slices.Clone(intact), len(intact)-1
	truncated[last] = intact[last][:len(intact[last])/2]
	for range maxInitialFailures {
		require.False(t, normalizer.Normalize(truncated, true).IsKeyframe)
	}
	require.True(t, normalizer.Normalize(intact, true).IsKeyframe)
	require.True(t, normalizer.Normalize(truncated, true).IsDamaged)
}

func FuzzCheckSliceData(f *testing.F) {
	for _, options := range []string{"-coder cabac", "-coder cavlc"} {
		byteStream, err := nal.AppendAnnexB(nil, nal.JoinLengthPrefixed(slices.Concat(h264.EncodePictures(f, "32x32", options+" -g 3")[3:]...)))
		require.NoError(f, err)
		f.Add(byteStream)
	}
	f.Fuzz(func(t *testing.T, byteStream []byte) {
		normalizer := video.Normalizer{ChecksSliceData: true}
		for _, units := range h264.SplitPictures(byteStream) {
			picture := normalizer.Normalize(units, true)
			require.False(t, picture.IsKeyframe && picture.IsDamaged)
		}
	})
}

func BenchmarkCheckSliceData(b *testing.B) {
	for _, coder := range []string{"cabac", "cavlc"} {
		b.Run(coder, func(b *testing.B) {
			units := h264.EncodePictures(b, "1280x720", "-vf noise=alls=12 -qp 27 -coder "+coder)[0]
			b.SetBytes(int64(len(nal.JoinLengthPrefixed(units))))
			for b.Loop() {
				require.True(b, (&video.Normalizer{ChecksSliceData: true}).Normalize(units, true).IsKeyframe)
			}
		})
	}
}
