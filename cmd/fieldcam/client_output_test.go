package main

import (
	"strings"
	"testing"
	"text/tabwriter"

	"github.com/stretchr/testify/require"
)

func TestTableShowsCharactersThatWouldReorderItsText(t *testing.T) {
	var output strings.Builder
	table := textTable{tabwriter.NewWriter(&output, 0, 0, 1, ' ', 0)}
	table.addRow("plate\n\u202e123", "\u2067Unit 214")
	require.NoError(t, table.writer.Flush())
	require.Equal(t, "plate [U+202E]123 [U+2067]Unit 214\n", output.String())
}
