package recording

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store/storetest"
)

func TestTimesBeforeRegistrationAndConnectionHaveTheirOwnStates(t *testing.T) {
	stream := storetest.NewStream(1)
	c := startCluster(t, 1, Config{FindCamera: func(media.CameraID) (footage.Camera, bool) {
		return footage.Camera{Group: "odd", CreatedAt: stream.Time(50), HasUnusedKey: true}, true
	}})
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
	require.Equal(t, []footage.State{footage.StateNeverCaptured, footage.StateNeverConnected}, c.listStates(0, stream.Times(0, 100)))
}
