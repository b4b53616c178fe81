package media

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestEverySizeLiesBetweenItsClassAndTheNext(t *testing.T) {
	for size := minReusedSize; size <= maxReusedSize; size++ {
		if class := findSizeClass(size); class >= sizeClassCount || getClassSize(class) > size || getClassSize(class+1) <= size {
			t.Fatalf("size %d has class %d of size %d", size, class, getClassSize(class))
		}
	}
}

func TestRetainedPayloadIsNotReused(t *testing.T) {
	const size = 5000
	frame := Frame{Payload: AllocateBytes(size)}
	frame.SetBuffer(NewBuffer(frame.Payload))
	retained, outdatedCopy := frame, frame
	retained.RetainPayload()
	frame.ReleasePayload()
	frame.ReleasePayload()
	assert.Nil(t, frame.Payload)
	assert.NotSame(t, &retained.Payload[0], &AllocateBytes(size)[0])
	retained.ReleasePayload()
	assert.Panics(t, outdatedCopy.RetainPayload)
}
