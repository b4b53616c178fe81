//go:build knownissues

package footage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/recording/footage/footagetest"
	"example.com/fieldcam/internal/store/storetest"
	"example.com/fieldcam/internal/wire"
)

func TestKnownIssuePauseBeforeARotationForAReplacementDeviceIsAPause(t *testing.T) {
	stream := storetest.NewStream(1)
	resumed, owned, times := stream, record.New(1, wire.PublicKey{1}), stream.Times(50, 60)
	resumed.Start = stream.Time(80)
	owned.AddSpool(1)
	_, err := record.RotateKey(stream.Time(200), wire.PublicKey{2})(owned)
	require.NoError(t, err)
	owned.AddSpool(2)
	evidence := Evidence{
		Readable:   footagetest.CollectSpans(stream.Frames(0, 20), resumed.Frames(20, 40)),
		IsComplete: true, IsExhaustive: true, Backlog: Backlog{ReportedAt: stream.Time(1000)},
		Registration: Camera{Record: owned, SharedKeyEnd: owned.GetSharedKeyEnd()},
	}
	require.Equal(t, []Interval{{times, StateNeverCaptured}}, evidence.BuildTimeline(times, media.SeriesMain, media.SeriesLow))
}
