package recording

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/s3server/s3test"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/store/storetest"
)

// discardingBucket deletes each object soon after it has been read back, so that the server needs little space.
type discardingBucket struct {
	bucket.Bucket
	readKeys sync.Map
}

func (d *discardingBucket) Stat(ctx context.Context, key string) (int64, error) {
	size, err := d.Bucket.Stat(ctx, key)
	if !strings.Contains(key, "/objects/") {
		return size, err
	}
	if _, wasRead := d.readKeys.LoadOrStore(key, true); !wasRead {
		time.AfterFunc(5*time.Second, func() { _ = d.Delete(context.Background(), key) })
	} else if err != nil {
		return 0, bucket.ErrUnavailable // A missing object would be uploaded again.
	}
	return size, err
}

// BenchmarkArchiveOnSpinningDisks runs three nodes in real time, each with 500 full-rate cameras, the replicas of 500 more
// and eight emulated disks. It reports the time from capture to archived for two periods. Late in the third it stops
// a node, and gives the others the load of 4,000 cameras on seven nodes. It takes about 30 minutes.
func BenchmarkArchiveOnSpinningDisks(b *testing.B) {
	const period = driver.DefaultObjectDuration
	const nodeCount, diskCount, cameraCount, remainingCameraCount = 3, 8, 1500, 2 * 4000 / 7
	objectStore := &discardingBucket{Bucket: s3test.OpenBucket(b, s3test.Start(b).Options)}
	c := startCluster(b, nodeCount, Config{}, func(config *store.Config) {
		*config = store.Config{FS: &storetest.CompressedFS{FS: vfs.Default}, BufferBytes: 1 << 30, Logger: config.Logger}
		for range diskCount {
			disk := &storetest.SpinningDisk{FS: config.FS, Directory: b.TempDir()}
			disk.IsEnabled.Store(true)
			config.FS, config.Directories = disk, append(config.Directories, disk.Directory)
		}
	})
	c.commitOps(control.BackupSchema.PutOp("", control.Backup{}))
	c.config.InventoryInterval, c.config.RetentionInterval, c.config.Archive = 0, 0, driver.Settings{ObjectDuration: period}
	for index, node := range c.nodes {
		c.stopNode(index)
		node.bucket = objectStore
		c.restartNode(index, node.storeConfig.FS)
	}
	c.waitForArchive(func(*driver.Status) bool { return c.nodes[1].config.Archive.Archive.GetStatus().HasIndex })

	var isNodeLost atomic.Bool
	var refusedCount atomic.Int64
	var load sync.WaitGroup
	ctx, stopLoad := context.WithCancel(b.Context())
	defer load.Wait()
	defer stopLoad()
	start := time.Now()
	getCaptureTime := func(sequence media.Sequence) time.Time {
		return start.Add(time.Duration(sequence.Counter()) * time.Second / storetest.FullRateFramesPerSecond)
	}
	load.Go(func() {
		storetest.GenerateLoad(ctx, cameraCount, 0, func(frame media.Frame) {
			frame.CaptureTime = media.NewTimestamp(getCaptureTime(frame.Sequence))
			omittedIndex := int(frame.Camera) % nodeCount
			if isNodeLost.Load() {
				if omittedIndex = 0; frame.Camera > remainingCameraCount {
					return
				}
			}
			for index, node := range c.nodes {
				if index != omittedIndex && node.config.Store.Append(frame, 1) != nil {
					refusedCount.Add(1)
				}
			}
		})
	})

	lags := c.measureArchiveLags(cameraCount, 2*period, getCaptureTime)
	b.ReportMetric(lags[len(lags)/2].Seconds(), "lag-p50-s")
	b.ReportMetric(lags[len(lags)*99/100].Seconds(), "lag-p99-s")
	time.Sleep(time.Until(start.Add(3*period - period/10)))
	isNodeLost.Store(true)
	c.stopNode(0)
	lostAt := time.Now()
	for slices.ContainsFunc(c.nodes[1:], func(node *testNode) bool {
		status := node.Status()
		return !status.RepairComplete || status.CheckedAt.Time().Before(lostAt)
	}) {
		require.Less(b, time.Since(lostAt), 10*period, "status: %+v", c.nodes[1].Status())
		time.Sleep(time.Second)
	}
	b.ReportMetric(time.Since(lostAt).Seconds(), "repair-s")
	b.ReportMetric(float64(refusedCount.Load()), "refused-frames")
}

// measureArchiveLags returns the sorted times from capture to archived of one frame a second, over the first length
// of each camera's footage.
func (c *testCluster) measureArchiveLags(cameraCount int, length time.Duration, getCaptureTime func(media.Sequence) time.Time) (lags []time.Duration) {
	pending := map[media.CameraID]media.SequenceSet{}
	for camera := range media.CameraID(cameraCount) {
		pending[camera+1] = media.SequenceSet{storetest.NewStream(camera+1).Sequences(0, int(length.Seconds())*storetest.FullRateFramesPerSecond)}
	}
	for start := time.Now(); len(pending) > 0; time.Sleep(time.Second) {
		require.Less(c.t, time.Since(start), 3*length, "%d cameras are not archived: %+v", len(pending), c.nodes[1].Status().Archive)
		archived, err := c.nodes[1].config.Archive.Archive.ListInventory(pending)
		require.NoError(c.t, err)
		for camera, spans := range archived.Spans {
			remaining := pending[camera]
			for _, span := range spans {
				for _, sequences := range remaining.Intersect(span.Sequences) {
					for sequence := sequences.Start; sequence < sequences.End; sequence += storetest.FullRateFramesPerSecond {
						lags = append(lags, time.Since(getCaptureTime(sequence)))
					}
				}
				remaining.Remove(span.Sequences)
			}
			if pending[camera] = remaining; len(remaining) == 0 {
				delete(pending, camera)
			}
		}
	}
	slices.Sort(lags)
	return lags
}
