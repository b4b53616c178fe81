package api

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/recording/footage"
)

// The exhaustive linter does the same for Go code.
func TestConsoleAndDocsNameEveryTrackAndTimelineState(t *testing.T) {
	states := convertSlice(footage.ListStates(), func(state footage.State) string { return string(state) })
	for _, table := range []struct {
		path, entryFormat string
		names             []string
	}{
		{"web/console/feeds.js", ` %s: "`, states},
		{"web/lib/missing-video.js", ` %s: "`, states},
		{"docs/storage.md", "| `%s` |", states},
		{"web/lib/missing-video.js", ` %s: "`, listTrackNames()},
		{"web/stream/records.js", `"%s"`, listTrackNames()},
		{"docs/export.md", "`%s`", listTrackNames()},
	} {
		text, err := os.ReadFile("../../" + table.path)
		require.NoError(t, err)
		for _, name := range table.names {
			assert.True(t, strings.Contains(string(text), fmt.Sprintf(table.entryFormat, name)), "%s has no entry for %q", table.path, name)
		}
	}
}
