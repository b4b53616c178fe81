package media

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCameraMapAgreesWithABuiltInMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var values CameraMap[int]
	expected := map[CameraID]*int{}
	drawCamera := func() CameraID {
		return []CameraID{0, 64_000_000, math.MaxUint32 - 299}[random.IntN(3)] + CameraID(random.IntN(300))
	}
	for step := range 100_000 {
		// The map fills and empties in turn.
		if camera := drawCamera(); step/10_000%2 == 0 && random.IntN(4) > 0 {
			values.Set(camera, &step)
			expected[camera] = &step
		} else {
			values.Set(camera, nil)
			delete(expected, camera)
		}
		camera := drawCamera()
		require.True(t, expected[camera] == values.Get(camera) && len(expected) == values.CountValues(), "camera %d in step %d", camera, step)
	}
	require.Len(t, values.slots, minCameraSlotCount)
}

func BenchmarkCameraMap(b *testing.B) {
	for _, firstID := range []CameraID{1, 64_000_000} {
		for _, count := range []int{500, 50_000} {
			b.Run(fmt.Sprintf("%d cameras from %d", count, firstID), func(b *testing.B) {
				var values CameraMap[int]
				cameras := make([]CameraID, count)
				for index, offset := range rand.New(rand.NewPCG(1, 2)).Perm(60_000)[:count] {
					cameras[index] = firstID + CameraID(offset)
					values.Set(cameras[index], &count)
				}
				for index := 0; b.Loop(); index++ {
					if index == count {
						index = 0
					}
					values.Get(cameras[index])
				}
			})
		}
	}
}
