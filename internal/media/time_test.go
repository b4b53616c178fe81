package media

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimestampDifferenceSaturates(t *testing.T) {
	now := NewTimestamp(time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC))
	require.Equal(t, -time.Hour, now.Sub(now.Add(time.Hour)))
	for _, future := range []Timestamp{NewTimestamp(now.Time().AddDate(400, 0, 0)), now + 1<<61, math.MaxInt64} {
		require.Greater(t, future.Sub(now), 290*365*24*time.Hour)
		require.Equal(t, -future.Sub(now), now.Sub(future))
		require.Equal(t, future.Sub(now), future.Sub(math.MinInt64))
	}
}

func TestEveryParsedTimestampCanBeEncoded(t *testing.T) {
	var parsed Timestamp
	for _, text := range []string{"0000-01-01T00:00:00Z", "9999-12-31T23:59:59.999999Z"} {
		require.NoError(t, parsed.UnmarshalText([]byte(text)))
		encoded, err := parsed.MarshalText()
		require.NoError(t, err)
		require.Equal(t, text, string(encoded))
	}
	for _, text := range []string{"0000-01-01T00:00:00+01:00", "9999-12-31T23:59:59-08:00"} {
		require.ErrorContains(t, parsed.UnmarshalText([]byte(text)), "outside the years")
	}
}
