package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseDistance(f *testing.F) {
	for text, expected := range map[string]float64{"300": 300, "0.5mi": 804.672, "2 KM": 2000, "5 blocks": 0, "-3m": 0, "inf m": 0} {
		meters, _ := parseDistance(text)
		require.InDelta(f, expected, meters, 1e-9, text)
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		meters, err := parseDistance(text)
		require.Equal(t, err == nil, meters >= 1)
	})
}
