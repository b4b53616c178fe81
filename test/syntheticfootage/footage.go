// Package syntheticfootage writes past footage straight into a local cluster's data directories, for
// benchmarks that need days of it. It has the segments, positions and gaps of a real recording, but only
// one small picture per second.
package syntheticfootage

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/nal"
	"example.com/fieldcam/internal/media/video"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/test/agent/videoforms"
)

const (
	// CameraCount is the number of cameras that get footage, with IDs from 1.
	CameraCount = 6
	// Each cycle ends with a gap.
	cycleSeconds, gapSeconds = 600, 5
	// incarnation precedes every one that a cluster issues.
	incarnation media.Incarnation = 1
)

// WriteFootage restarts all nodes but the first with minuteCount minutes of footage that end a minute ago,
// and returns that period. The cameras drive in circles around 39.83 N, 98.58 W.
func WriteFootage(ctx context.Context, cluster *localcluster.Cluster, minuteCount int) (media.TimeRange, error) {
	end := media.NewTimestamp(time.Now().Add(-time.Minute))
	period := media.TimeRange{Start: end.Add(-time.Duration(minuteCount) * time.Minute), End: end}
	clip, err := videoforms.RunFFmpeg(ctx, strings.Fields("-f lavfi -i color=gray:size=64x36 -frames:v 1 -c:v libx264 -bf 0 -bsf:v filter_units=remove_types=6 -f h264 -")...)
	if err != nil {
		return period, err
	}
	keyframe := new(video.Normalizer).Normalize(nal.SplitAnnexB(clip), true).Payload
	var writers errgroup.Group
	nodes := cluster.Nodes()
	for index := 1; index < len(nodes); index++ {
		writers.Go(func() error {
			if err := cluster.Kill(index); err != nil {
				return err
			}
			return fillNode(ctx, nodes[index], period, keyframe)
		})
	}
	err = writers.Wait()
	for index := 1; index < len(nodes); index++ {
		err = errors.Join(err, cluster.Restart(index, localcluster.DiskKeep))
	}
	return period, errors.Join(err, cluster.WaitUntilReady(ctx))
}

func fillNode(ctx context.Context, node localcluster.Node, period media.TimeRange, keyframe []byte) error {
	var format struct {
		ClusterID string `json:"cluster_id"`
	}
	content, err := os.ReadFile(filepath.Join(node.DataDirectories[0], "recordings", "format.json"))
	if err = errors.Join(err, json.Unmarshal(content, &format)); err != nil {
		return err
	}
	// Each explicit commit seals a segment.
	recordings, err := store.Open(store.Config{Directories: node.DataDirectories, ClusterID: format.ClusterID, SegmentBytes: 1, CommitInterval: time.Hour})
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	var indexer errgroup.Group
	indexer.Go(func() error { return recordings.Run(ctx) })
	for minute := 0; minute < int(period.End.Sub(period.Start)/time.Minute) && err == nil; minute++ {
		for camera := range media.CameraID(CameraCount) {
			for _, frame := range generateMinute(camera+1, period.Start, minute, keyframe) {
				err = errors.Join(err, recordings.AppendCopy(ctx, frame, media.TimeRange{}))
			}
		}
		recordings.Commit()
	}
	stop()
	return errors.Join(err, indexer.Wait(), recordings.Close())
}

func generateMinute(camera media.CameraID, start media.Timestamp, minute int, keyframe []byte) (frames []media.Frame) {
	for second := 60 * minute; second < 60*(minute+1) && second%cycleSeconds < cycleSeconds-gapSeconds; second++ {
		elapsed := time.Duration(second) * time.Second
		sequence := media.NewSequence(incarnation, uint32(2*(second-second/cycleSeconds*gapSeconds)))
		radiusDegrees, angle := 0.002*float64(camera), elapsed.Minutes()
		position := media.Position{Latitude: 39.83 + radiusDegrees*math.Cos(angle), Longitude: -98.58 + radiusDegrees*math.Sin(angle), Speed: 12}
		frames = append(frames,
			media.Frame{Camera: camera, Sequence: sequence, CaptureTime: start.Add(elapsed), Flags: media.FlagKeyframe, Payload: keyframe},
			media.Frame{Camera: camera, Sequence: sequence + 1, CaptureTime: start.Add(elapsed), Track: media.TrackPosition, Payload: position.Append(nil)})
	}
	return frames
}
