package media

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func FuzzSourceDelayIsRoundedUpOrRefused(f *testing.F) {
	for _, text := range []string{"0", "1ms", "300ms", "2.5s", "2501ms", "-1ms", "300", ""} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var delay SourceDelay
		err := delay.UnmarshalText([]byte(text))
		expected, parseError := time.ParseDuration(text)
		require.Equal(t, parseError == nil && expected >= 0 && expected <= 2500*time.Millisecond, err == nil)
		if err == nil {
			require.GreaterOrEqual(t, delay.Duration(), expected)
			require.Less(t, delay.Duration(), expected+10*time.Millisecond)
		}
	})
}
