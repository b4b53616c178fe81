package media

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestCameraMapHoldsLowAndHighIDs(t *testing.T) {
	var values CameraMap[CameraID]
	cameras := []CameraID{7, 1, math.MaxUint32, maxIndexedCamera + 1, maxIndexedCamera}
	for _, camera := range cameras {
		assert.Nil(t, values.Get(camera))
		values.Set(camera, &camera)
	}
	for _, camera := range cameras {
		assert.Equal(t, &camera, values.Get(camera))
		values.Set(camera, nil)
		assert.Nil(t, values.Get(camera))
	}
}
