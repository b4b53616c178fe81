package agent

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/agenttest"
	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/agent/source"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/media"
)

func TestReloadInterruptsOnlyATrackThatHasNotPaused(t *testing.T) {
	for _, test := range []struct {
		interval, silence time.Duration
		expected          trackState
	}{
		{40 * time.Millisecond, 100 * time.Millisecond, trackActive},
		{40 * time.Millisecond, time.Second, trackSilent},
		{time.Second, time.Second, trackActive},
	} {
		c := &camera{loop: &eventLoop{}, logger: slog.New(slog.DiscardHandler), sources: map[media.Track]runningSource{media.TrackVideo: {}}}
		now := media.Instant(time.Hour)
		var err error
		c.core, err = core.New(now, core.Config{
			Key: agenttest.NewOwner(t, "127.0.0.1:1").Key.Encode(), FS: vfs.NewMem(), Directory: "spool", PathCount: 1, MaxBitrate: 1000,
			WallClock: media.NewTimestamp(time.Now()),
		})
		require.NoError(t, err)
		for range 10 {
			now = now.Add(test.interval)
			c.captureFrame(now, source.Frame{Track: media.TrackVideo, Keyframe: true, Captured: now, Payload: []byte{1}})
		}
		c.takeObsoleteSources(now.Add(test.silence), config.Camera{Source: "other.ts"}, nil)
		require.Equal(t, [media.TrackCount]trackState{media.TrackVideo: test.expected, media.TrackAudio: trackSilent}, c.statesAtReload, "%+v", test)
	}
}
