//go:build knownissues

package footage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/recording/footage/footagetest"
	"example.com/fieldcam/internal/store"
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

func TestKnownIssuePicturesThatExpireBehindAnOvertakingPositionAreExpired(t *testing.T) {
	stream := storetest.NewStream(1)
	frames := stream.Frames(0, 40)
	frames[19].CaptureTime = stream.Time(28) // It is a position.
	readable := footagetest.CollectSpans(frames).Remove(store.NewSpan(&frames[19])).Remove(footagetest.CollectSpans(frames[20:])...)
	evidence := Evidence{IsComplete: true, IsExhaustive: true, Readable: readable, DeletedBefore: stream.Time(40)}
	requireState(t, StateExpired, evidence.BuildTimeline(stream.Times(0, 40)), stream.Time(24))
}
