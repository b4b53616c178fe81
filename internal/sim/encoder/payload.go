package encoder

import (
	"math/rand/v2"
	"sync"

	"example.com/fieldcam/internal/media"
)

// poolOffsetCount is the number of offsets at which a payload can start.
const poolOffsetCount = 8 << 20

// getPool returns the random bytes of which every payload is a slice, so that a payload costs
// neither an allocation nor a copy.
var getPool = sync.OnceValue(func() []byte {
	pool := make([]byte, poolOffsetCount+media.MaxPayloadSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pool) // ChaCha8.Read never fails.
	return pool
})

// Payload returns the frame's bytes, which are incompressible for video and audio. The caller must not modify them.
func (f Frame) Payload() []byte {
	if f.position != nil {
		return f.position.Append(nil)
	}
	end := f.poolOffset + f.Size
	return getPool()[f.poolOffset:end:end]
}
