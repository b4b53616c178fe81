package recording

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive/bucket/buckettest"
	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/repair"
	"example.com/fieldcam/internal/store/storetest"
)

// pausedUploads is a bucket that reports the camera of each object's PUT, and blocks it until resumed is closed.
type pausedUploads struct {
	buckettest.Memory
	cameras chan int
	resumed chan struct{}
}

func (b *pausedUploads) Put(ctx context.Context, key string, content io.Reader) error {
	if _, name, isObject := strings.Cut(key, "/objects/"); isObject {
		camera, err := strconv.Atoi(strings.Split(name, "/")[0])
		if err != nil {
			return err
		}
		b.cameras <- camera
		select {
		case <-b.resumed:
		case <-ctx.Done():
		}
	}
	return b.Memory.Put(ctx, key, content)
}

func TestSingleCopiesOfALostNodePreemptOtherUploads(t *testing.T) {
	t.Parallel()
	const replicatedCount, singleCount = 40, 2
	c := startCluster(t, 4, Config{RepairDelay: time.Second, Archive: driver.Settings{ObjectDuration: 2 * waitTimeout}})
	shared := &pausedUploads{cameras: make(chan int, 1000), resumed: make(chan struct{})}
	storeCamera := func(camera media.CameraID, indexes ...int) {
		c.storeFrames(storetest.NewStream(camera).Frames(0, 20), indexes...)
	}
	for camera := range media.CameraID(replicatedCount) {
		storeCamera(camera+1, 1, 2)
	}
	storeCamera(replicatedCount+1, 0, 1)
	c.enableArchive(shared, 3, 1)
	c.waitUntil("an upload has started", func() bool { return len(shared.cameras) > 0 })
	storeCamera(replicatedCount+2, 0, 1)
	// A draining node is no target of repair, so the single copies remain.
	for _, id := range []control.NodeID{3, 4} {
		c.control.PutNode(control.NodeInfo{ID: id, Name: fmt.Sprint("node", id-1), Draining: true})
	}
	c.stopNode(0)
	c.waitUntil("the node is lost", func() bool { return c.nodes[1].GetView().CountLostNodes(0) == 1 })
	close(shared.resumed)
	c.waitForStatus(func(status repair.Status) bool { return status.Archive != nil && isAllArchived(status.Archive) })

	var cameras []int
	for range len(shared.cameras) {
		cameras = append(cameras, <-shared.cameras)
	}
	require.Len(t, cameras, replicatedCount+singleCount, "each camera is uploaded once")
	for camera := replicatedCount + 1; camera <= replicatedCount+singleCount; camera++ {
		require.Less(t, slices.Index(cameras, camera), replicatedCount/2, "order of uploads: %v", cameras)
	}
}
