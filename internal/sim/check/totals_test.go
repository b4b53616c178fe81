package check

import (
	"bytes"
	"encoding/gob"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/report"
)

func TestMergedTotalsEqualThoseOfOneHistory(t *testing.T) {
	first, second := newFixture(), newFixture()
	first.addTrack(media.TrackAudio, 0, 5)
	second.camera.ID++
	second.camera.Reconnects = []media.Instant{second.WarmupEnd}
	second.dropDeliveries(3, 4)
	for i := range second.subscription.Deliveries {
		second.subscription.Deliveries[i].Time += media.Instant(time.Duration(i) * 37 * time.Millisecond)
	}
	merged := NewTotals()
	for _, share := range []*fixture{first, second} {
		var file bytes.Buffer
		var decoded Totals
		require.NoError(t, gob.NewEncoder(&file).Encode(share.computeTotals()))
		require.NoError(t, gob.NewDecoder(&file).Decode(&decoded))
		merged.Merge(&decoded)
	}
	first.Cameras = append(first.Cameras, second.camera)
	expected := first.evaluate()
	assert.Positive(t, expected.Violations[report.UnreportedGap])
	assert.Equal(t, expected, merged.Summarize())
}
