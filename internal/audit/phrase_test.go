package audit

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSearchIgnoresQuotationMarksAndHyphens(t *testing.T) {
	log := openLogWithClock(t)
	runLog(t, log)
	for index, text := range []string{"Shots fired", "shots-fired", "case 27-1"} {
		require.NoError(t, log.CommitEvents(t.Context(), Event{Action: ActionAlert, Camera: 1, Detail: text, Marker: MarkerReference{Number: uint64(index), Time: 1}}))
	}
	for text, expectedCount := range map[string]int{`"shots fired"`: 2, "“shots fired”": 2, "'shots fired'": 2, "shots-fired": 2, "shots fired": 2, "27-1": 1, "case 271": 1, "shotsfired": 1, "-": 2} {
		assert.Len(t, searchDetails(t, log, Query{Text: text}), expectedCount, "audit log: %s", text)
		page, err := log.SearchIncidents(t.Context(), IncidentQuery{GetVisibleName: selectCameras(1, 1), Text: text}, 10)
		require.NoError(t, err)
		assert.Len(t, page.Markers, expectedCount, "incident log: %s", text)
	}
}
