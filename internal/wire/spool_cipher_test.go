package wire

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"
)

func encryptBacklog(t testing.TB, payload string) []byte {
	spoolCipher, err := NewSpoolCipher(streamKey.Camera, streamKey.Cluster, rand.Reader)
	require.NoError(t, err)
	wrappedKey := spoolCipher.WrappedKey()
	return spoolCipher.Encrypt(wrappedKey[:], 12, []byte(payload))
}

func TestOnlyTheClusterDecryptsBacklog(t *testing.T) {
	decrypter := BacklogDecrypter{Camera: streamKey.Camera, ClusterKey: clusterKey}
	for _, expected := range []string{"first run", "second run"} {
		encrypted := encryptBacklog(t, expected)
		require.NotContains(t, string(encrypted), expected)
		payload, err := decrypter.Decrypt(encrypted)
		require.NoError(t, err)
		require.Equal(t, expected, string(payload))

		_, err = (&BacklogDecrypter{Camera: streamKey.Camera, ClusterKey: streamKey.Private}).Decrypt(encrypted)
		require.Error(t, err, "the camera's own key")
		_, err = (&BacklogDecrypter{Camera: streamKey.Camera + 1, ClusterKey: clusterKey}).Decrypt(encrypted)
		require.Error(t, err, "another camera")
	}
}

func FuzzDecryptBacklog(f *testing.F) {
	f.Add(encryptBacklog(f, "payload"))
	decrypter := BacklogDecrypter{Camera: streamKey.Camera, ClusterKey: clusterKey}
	f.Fuzz(func(t *testing.T, encrypted []byte) {
		if payload, err := decrypter.Decrypt(encrypted); err == nil {
			require.Equal(t, "payload", string(payload))
		}
	})
}
