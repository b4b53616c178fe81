package main

import (
	"maps"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryTimelineStateHasALabel(t *testing.T) {
	source, err := os.ReadFile("../../internal/recording/footage/state.go")
	require.NoError(t, err)
	var states []string
	for _, match := range regexp.MustCompile(` State = "(\w+)"`).FindAllSubmatch(source, -1) {
		states = append(states, string(match[1]))
	}
	require.ElementsMatch(t, states, slices.Collect(maps.Keys(stateLabels)))
}
