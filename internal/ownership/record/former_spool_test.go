package record

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func TestTimesBeforeARotationAreSharedIfAnotherDeviceGetsTheNewKey(t *testing.T) {
	for spool, expected := range map[media.SpoolID]media.Timestamp{1: 0, 2: 20} {
		r := New(1, wire.PublicKey{1})
		r.AddSpool(1)
		for _, rotatedAt := range []byte{10, 20} {
			_, err := RotateKey(media.Timestamp(rotatedAt), wire.PublicKey{rotatedAt})(r)
			require.NoError(t, err)
			r.Revision++
			r, err = Decode(newEntry(r))
			require.NoError(t, err)
		}
		r.AddSpool(spool)
		require.Equal(t, expected, r.GetSharedKeyEnd())
	}
}
