package sizetext

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestParseBudget(t *testing.T) {
	for text, expected := range map[string]int64{
		"50GB": 50e9, " 50\u00a0gb ": 50e9, "1.5 TB": 1.5e12, "2 GiB": 2 << 30, "500M": 500e6, "None": 0, "unlimited": 0,
	} {
		actual, err := ParseBudget(text)
		require.NoError(t, err, text)
		assert.Equal(t, expected, actual, text)
	}
	for _, text := range []string{"", "50", "0 GB", "-1 GB", "1,5 GB", "50 Gbit", "GB", "99999999 PB"} {
		_, err := ParseBudget(text)
		assert.ErrorContains(t, err, "such as 50 GB", text)
	}
}

func FuzzFormattedBudgetParses(f *testing.F) {
	f.Add("1.234 GB")
	f.Add("none")
	f.Fuzz(func(t *testing.T, text string) {
		if budget, err := ParseBudget(text); err == nil && (budget == 0 || budget >= 1e3 && budget < 1e18) {
			reparsed, err := ParseBudget(FormatBudget(budget))
			require.NoError(t, err)
			require.InDelta(t, budget, reparsed, float64(budget)/500)
		}
	})
}
