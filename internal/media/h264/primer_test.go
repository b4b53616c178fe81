package h264

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media/nal"
)

func FuzzBuildPrimer(f *testing.F) {
	pictures := encodePictures(f, "32x32", "-frames 12 -g 4 -x264-params bframes=2:b-adapt=0:open-gop=1:scenecut=0")
	keyframe, next := nal.JoinLengthPrefixed(pictures[4]), nal.JoinLengthPrefixed(pictures[5])
	require.NotEmpty(f, BuildPrimer([][]byte{keyframe, next}).Payloads)
	f.Add(keyframe, next)
	f.Fuzz(func(t *testing.T, keyframe, next []byte) {
		require.LessOrEqual(t, len(BuildPrimer([][]byte{keyframe, next}).Payloads), 1+maxReferenceFrames+maxPrimerDistance)
	})
}
