package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store/storetest"
)

func TestQueueHoldsAPayloadUntilItsCommit(t *testing.T) {
	const bufferSize = 4096
	f, stream := openFixture(t, Config{}), storetest.NewStream(1)
	frame := stream.Frame(0)
	frame.Payload = append(media.AllocateBytes(bufferSize)[:0], frame.Payload...)
	frame.SetBuffer(media.NewBuffer(frame.Payload))
	outdatedCopy := frame
	require.NoError(t, f.Append(frame, 1))
	frame.ReleasePayload()
	clear(media.AllocateBytes(bufferSize))
	f.Commit()
	f.requireFrames(stream, 0, 1)
	require.Panics(t, outdatedCopy.RetainPayload, "the store had the last reference")
}
