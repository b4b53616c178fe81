package recording

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/store/storetest"
)

// BenchmarkPositionSearch searches 100,000 cameras in 3 subclusters. Half have a position in the period, and the others are offline.
func BenchmarkPositionSearch(b *testing.B) {
	const cameraCount = 100_000
	times := storetest.NewStream(1).Times(0, 10)
	getBacklog := func(_ context.Context, camera media.CameraID) footage.Backlog {
		return footage.Backlog{ReportedAt: times.End.Add(time.Hour) * media.Timestamp(camera%2)}
	}
	c := startDividedCluster(b, "0av 0b 1av 1b 2av 2b", Config{InventoryInterval: time.Second, GetBacklog: getBacklog}, disableCommitTimer)
	cameras := make([]media.CameraID, cameraCount)
	for i := range cameras {
		cameras[i] = media.CameraID(1 + i)
		first := 2 * (i % 3)
		c.records.byCamera.Store(cameras[i], &record.Record{Subclusters: record.Subclusters{Subcluster: c.nodes[first].peers.GetSubcluster()}})
		stream := storetest.NewStream(cameras[i])
		stream.PayloadSize = 8
		for _, frame := range stream.Frames(0, 10*int(cameras[i]%2)) {
			require.NoError(b, errors.Join(c.nodes[first].config.Store.Append(frame, 1), c.nodes[first+1].config.Store.Append(frame, 1)))
		}
		if i%10_000 == 0 || i == cameraCount-1 {
			c.storeFrames(nil, 0, 1, 2, 3, 4, 5)
		}
	}
	c.waitForRepair()
	b.Run("gaps", func(b *testing.B) {
		for b.Loop() {
			require.Len(b, c.nodes[0].FindPositionGaps(b.Context(), cameras, times), cameraCount/2)
		}
	})
	b.Run("sightings", func(b *testing.B) {
		for b.Loop() {
			sightings, err := c.nodes[0].FindCameras(b.Context(), Area{South: 0, North: 1, West: 0.5, East: 1.5}, times)
			require.NoError(b, err)
			require.Len(b, sightings, cameraCount/180+1)
		}
	})
}
