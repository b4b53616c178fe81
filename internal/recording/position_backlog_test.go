package recording

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/store/storetest"
)

func TestStoredPartOfAReportedSegmentIsNoPositionGap(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	backlog := footage.Backlog{ReportedAt: stream.Time(9000), Pending: []media.TimeRange{stream.Times(0, 200)}}
	c := startCluster(t, 2, Config{GetBacklog: func(context.Context, media.CameraID) footage.Backlog { return backlog }})
	c.storeFrames(stream.Frames(0, 100), 0, 1)
	require.Eventually(t, func() bool { return c.nodes[0].FindPositionGap(t.Context(), 1, stream.Times(10, 90)) == "" }, waitTimeout, 10*time.Millisecond)
	require.Equal(t, PositionsNotUploaded, c.nodes[0].FindPositionGap(t.Context(), 1, stream.Times(10, 150)))
}
