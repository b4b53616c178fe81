package media

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseMarker(f *testing.F) {
	for _, payload := range []string{"alert:Button: front", "bookmark:", "alert:\x00", "other:", "alert:help \u20630123456789abcdef"} {
		f.Add([]byte(payload))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		if marker, err := ParseMarker(payload); err == nil {
			again, err := ParseMarker(marker.Encode())
			require.NoError(t, err)
			require.Equal(t, marker, again)
			require.NotContains(t, marker.Text, "\x00")
		}
	})
}
