package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStreamKeySurvivesPasting(t *testing.T) {
	text := streamKey.Encode()
	for _, pasted := range []string{text, "\ufeff" + text + "\r\n", `"` + text + `"`, text[:40] + "\n  " + text[40:]} {
		key, err := ParseStreamKey(pasted)
		require.NoError(t, err)
		require.Equal(t, streamKey, key)
	}
}

func TestTruncatedStreamKeyIsRefusedWithoutQuotingIt(t *testing.T) {
	text := streamKey.Encode()
	for size := range len(text) {
		_, err := ParseStreamKey(text[:size])
		require.Error(t, err)
		require.NotContains(t, err.Error(), text[:20])
	}
}

func FuzzParseStreamKey(f *testing.F) {
	f.Add(streamKey.Encode())
	f.Fuzz(func(t *testing.T, text string) {
		if key, err := ParseStreamKey(text); err == nil {
			reparsed, err := ParseStreamKey(key.Encode())
			require.NoError(t, err)
			require.Equal(t, key, reparsed)
		}
	})
}
