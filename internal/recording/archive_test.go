package recording

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/archive/bucket/buckettest"
	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/repair"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/restore"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/store/storetest"
)

// configureArchive returns the configuration for node.bucket, and the function that releases it.
func (node *testNode) configureArchive(config Config) (driver.Settings, func()) {
	opened := archive.New(archive.Config{
		Bucket: node.bucket, CheckBucket: func(context.Context) error { return nil }, Secret: config.ExportKey.Seed(),
		Control: config.Control, Self: config.Mesh.Self().Node, Store: config.Store, FS: node.storeConfig.FS, Logger: config.Logger,
		IsQuarantined:   func() bool { return len(control.ListEntries(config.Control, quarantineKey)) > 0 },
		AdvanceCounters: func(context.Context, time.Duration) error { return nil },
	})
	config.Archive.Archive, config.Archive.CameraPrefix = opened, "cameras/"
	config.Archive.MergePolicy = func(ctx context.Context, entries []control.Entry) error {
		return restore.Rules{ByPrefix: map[string]restore.Rule{
			"cameras/": {Merge: control.MergeUnion}, retention.HoldSchema.Prefix: {Merge: retention.MergeHolds}, retention.RuleSchema.Prefix: {Merge: retention.MergeRules},
		}}.MergePolicy(ctx, config.Control, entries, retention.RuleSchema.Prefix)
	}
	config.Archive.NewPlaceholderOp = func(id media.CameraID, _ media.Timestamp) control.Op {
		return control.Put(fmt.Sprint("cameras/", id), []byte("placeholder"))
	}
	return config.Archive, opened.Close
}

// enableArchive restarts the nodes at indexes with an archive that evicts at once, after a backup.
func (c *testCluster) enableArchive(shared bucket.Bucket, indexes ...int) {
	c.config.Archive = driver.Settings{ObjectDuration: cmp.Or(c.config.Archive.ObjectDuration, time.Second), LocalRetention: time.Nanosecond}
	if len(indexes) < len(c.nodes) {
		// Repair copies at once what a stopped node has never listed, and a node without the bucket would keep that copy.
		c.waitForStatus(func(repair.Status) bool { return true })
	}
	for _, index := range indexes {
		c.stopNode(index)
		c.nodes[index].bucket = shared
		c.restartNode(index, c.nodes[index].storeConfig.FS)
	}
}

func (c *testCluster) commitOps(ops ...control.Op) {
	_, err := c.control.Commit(c.t.Context(), ops...)
	require.NoError(c.t, err)
}

func (c *testCluster) waitForArchive(condition func(*driver.Status) bool) {
	c.t.Helper()
	c.waitForStatus(func(status repair.Status) bool {
		return status.RepairComplete && status.Archive != nil && condition(status.Archive)
	})
}

func isAllArchived(status *driver.Status) bool {
	return status.PendingBytes == 0 && status.ObjectCount > 0
}

// evictAll records a backup and waits until no running node has a frame.
func (c *testCluster) evictAll() {
	c.t.Helper()
	c.commitOps(control.BackupSchema.PutOp("", control.Backup{}))
	c.waitUntil("all frames are evicted", func() bool {
		return !slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.stop != nil && len(node.config.Store.Inventory(0)) > 0 })
	})
	c.waitForArchive(isAllArchived)
}

// storeVariedFootage stores 60 s of camera 1 in several objects: all series, backfill, a hole, a change of holders within
// a GOP, and a run with estimated times. Ten days later its last run resumes.
func (c *testCluster) storeVariedFootage() storetest.Stream {
	main := storetest.NewStream(1)
	main.PayloadSize = 5000
	estimated, resumed := main, main
	estimated.Incarnation, estimated.Start = main.Incarnation+1, main.Time(500)
	resumed.Start = main.Start.Add(10 * day)
	estimatedFrames := estimated.Frames(0, 100)
	for i := range estimatedFrames {
		estimatedFrames[i].Flags |= media.FlagEstimatedTime
	}
	for i, frames := range [][]media.Frame{
		slices.Concat(main.Frames(0, 143), main.WithSeries(media.SeriesAudio).Frames(0, 90), storetest.NewStream(2).Frames(0, 300)),
		slices.Concat(main.Frames(205, 300), main.WithSeries(media.SeriesLow).Frames(290, 350)),
		slices.Concat(main.Frames(143, 205), main.WithSeries(media.SeriesEvent).Frames(100, 103)),
		slices.Concat(main.Frames(340, 450), storetest.NewStream(1).WithSeries(media.SeriesEvent).Frames(400, 402)),
		slices.Concat(estimatedFrames, resumed.Frames(450, 470)),
	} {
		c.storeFrames(frames, 0, 1+i%2)
	}
	return main
}

// collectAnswers returns the results of every kind of query on seeded ranges of stream, by description.
func (c *testCluster) collectAnswers(index int, stream storetest.Stream) map[string]any {
	answers, random, node, ctx := map[string]any{}, rand.New(rand.NewPCG(1, 2)), c.nodes[index], c.t.Context()
	ranges := []media.TimeRange{stream.Times(-50, 700), {Start: stream.Start.Add(4 * day), End: stream.Start.Add(5 * day)}}
	for range 10 {
		start := random.IntN(600)
		ranges = append(ranges, stream.Times(start, start+1+random.IntN(100)))
	}
	for _, times := range ranges {
		addAnswer := func(query string, err error, results ...any) {
			require.NoError(c.t, err)
			answers[fmt.Sprint(query, times)] = results
		}
		frames, gaps := c.collectReplay(index, times, media.SeriesByPriority[:]...)
		addAnswer("replay", nil, frames, gaps)
		timeline, trackGaps, err := node.DescribeTracks(ctx, 1, times, media.SeriesByPriority[:]...)
		addAnswer("timeline", err, timeline, trackGaps)
		fixes, err := node.ListFixes(ctx, 1, times)
		addAnswer("fixes", err, append([]Fix{}, fixes...), node.FindPositionGap(ctx, 1, times))
		sightings, err := node.FindCameras(ctx, store.NewCircle(media.Position{Latitude: 0.1712, Longitude: 1.5}, 57_000), times)
		addAnswer("sightings", err, sightings)
	}
	return answers
}

func TestAnswersAreTheSameAfterEviction(t *testing.T) {
	t.Parallel()
	c, shared := startCluster(t, 3, Config{}, disableCommitTimer), &buckettest.Memory{}
	stream := c.storeVariedFootage()
	c.waitForRepair()
	expected := c.collectAnswers(0, stream)
	expectedDeletion, err := c.nodes[0].Service.SetRetention(t.Context(), retention.Rule{Group: "even", Period: time.Hour}, false)
	require.ErrorIs(t, err, retention.ErrUnconfirmed)

	c.enableArchive(shared, 0, 1)
	c.waitForArchive(isAllArchived)
	require.Equal(t, 2, c.countCopies(stream, 0, 300)[0], "nothing is evicted before a backup")
	shared.IsDown.Store(true)
	require.Equal(t, expected, c.collectAnswers(0, stream), "footage on the nodes does not need the bucket")
	shared.IsDown.Store(false)

	// The third node lacks the setting, and the second rebuilds its index.
	c.commitOps(control.BackupSchema.PutOp("", control.Backup{}))
	c.waitForArchive(func(status *driver.Status) bool { return status.KeyInBackup })
	for _, index := range []int{1, 2} {
		c.stopNode(index)
		c.restartNode(index, vfs.NewMem())
	}
	c.evictAll()
	for index, node := range c.nodes {
		for query, answer := range c.collectAnswers(index, stream) {
			require.Equal(t, expected[query], answer, "%s on node %d", query, index)
		}
		deletion, err := node.Service.SetRetention(t.Context(), retention.Rule{Group: "even", Period: time.Hour}, false)
		require.ErrorIs(t, err, retention.ErrUnconfirmed)
		require.Equal(t, expectedDeletion, deletion)
		require.Zero(t, node.Status().UnavailableBytes)
	}
}

// queryCounter counts the reads whose context has it as a key.
type queryCounter struct {
	buckettest.Memory
	readCount atomic.Int64
}

func (b *queryCounter) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if ctx.Value(b) != nil {
		b.readCount.Add(1)
	}
	return b.Memory.Get(ctx, key, offset, length)
}

func TestReplayOfFootageOnTheNodesDoesNotWaitForTheBucket(t *testing.T) {
	t.Parallel()
	c, shared, stream := startCluster(t, 2, Config{}, disableCommitTimer), &queryCounter{}, storetest.NewStream(1)
	for _, series := range media.SeriesByPriority {
		c.storeFrames(stream.WithSeries(series).Frames(0, 50), 0, 1)
	}
	c.enableArchive(shared, 0, 1)
	c.waitForArchive(isAllArchived)
	for _, err := range c.nodes[0].Replay(context.WithValue(t.Context(), shared, true), 1, stream.Times(25, 40), media.SeriesByPriority[:]...) {
		require.NoError(t, err)
	}
	require.Zero(t, shared.readCount.Load())
}

func TestOnlyEvictedFootageIsUnavailableAfterTheSettingIsRemoved(t *testing.T) {
	t.Parallel()
	c, stream := startCluster(t, 2, Config{}), storetest.NewStream(1)
	c.storeFrames(stream.Frames(0, 50), 0, 1)
	c.enableArchive(&buckettest.Memory{}, 0, 1)
	c.evictAll()
	c.enableArchive(nil, 0, 1)
	c.storeFrames(stream.Frames(50, 100), 0)
	c.waitForRepair()
	for index, node := range c.nodes {
		fixes, err := node.ListFixes(t.Context(), 1, stream.Times(50, 100))
		require.NoError(t, err)
		require.Len(t, fixes, 5)
		require.Equal(t, []footage.State{footage.StateUnavailable, footage.StateSaved, footage.StateNotUploaded}, c.listStates(index, stream.Times(0, 200)))
	}
	require.Equal(t, [2]int{2, 2}, c.countCopies(stream, 50, 100))
}

func TestAnswersAreCompleteDuringEviction(t *testing.T) {
	t.Parallel()
	c, stream, random := startCluster(t, 3, Config{}), storetest.NewStream(1), rand.New(rand.NewPCG(3, 4))
	c.commitOps(control.BackupSchema.PutOp("", control.Backup{}))
	c.enableArchive(&buckettest.Memory{}, 0, 1)
	c.waitUntil("the archive has started", func() bool { return c.nodes[0].config.Archive.Archive.GetStatus().HasIndex })
	c.waitForRepair()
	const frameCount = 200
	// Segments end within GOPs.
	for frames := range slices.Chunk(stream.Frames(0, frameCount), 3) {
		c.storeFrames(frames, 0, 1)
		c.nodes[0].config.Store.CloseSegments()
		c.nodes[1].config.Store.CloseSegments()
	}
	for deadline := time.Now().Add(waitTimeout); ; require.True(t, time.Now().Before(deadline), "timeout waiting for eviction") {
		local := media.NewSequenceSet(append(c.nodes[0].config.Store.Sequences(1), c.nodes[1].config.Store.Sequences(1)...)...)
		if len(local) == 0 {
			return
		}
		index, start := random.IntN(3), min(int(local[0].Start.Counter())+random.IntN(10), frameCount-20)
		frames, gaps := c.collectReplay(index, stream.Times(start, frameCount-10))
		require.Equal(t, stream.Frames(start-start%storetest.GOPLength, frameCount-10), frames)
		require.Empty(t, gaps)
		fixes, err := c.nodes[index].ListFixes(t.Context(), 1, stream.Times(0, frameCount))
		require.NoError(t, err)
		require.Len(t, fixes, frameCount/storetest.GOPLength)
	}
}

func TestArchivedFootageIsUnavailableInAnOutageAndLostOnlyIfDestroyed(t *testing.T) {
	t.Parallel()
	shared, stream := &buckettest.Memory{}, storetest.NewStream(1)
	getBacklog := func(context.Context, media.CameraID) footage.Backlog {
		return footage.Backlog{ReportedAt: stream.Start.Add(day)}
	}
	c := startCluster(t, 2, Config{GetBacklog: getBacklog}, disableCommitTimer)
	stream.PayloadSize = 20_000
	c.storeFrames(stream.Frames(0, 100), 0, 1)
	c.enableArchive(shared, 0, 1)
	c.evictAll()
	hasStates := func(expected ...footage.State) func() bool {
		return func() bool { return slices.Equal(expected, c.listStates(0, stream.Times(0, 99))) }
	}

	shared.IsDown.Store(true)
	c.waitUntil("the footage is unavailable", hasStates(footage.StateUnavailable))
	_, err := c.nodes[0].ListFixes(t.Context(), 1, stream.Times(0, 100))
	require.Equal(t, UnreadablePositionsError{1}, err)
	c.storeFrames(storetest.NewStream(2).Frames(0, 10), 0, 1)
	sightings, err := c.nodes[0].FindCameras(t.Context(), Area{East: 5, North: 5}, stream.Times(0, 100))
	require.Equal(t, UnreadablePositionsError{1}, err)
	require.Len(t, sightings, 1)
	c.waitForArchive(func(status *driver.Status) bool { return status.Nodes[0].Stalled && status.Nodes[0].Error != "" })
	shared.IsDown.Store(false)
	c.waitUntil("the footage is saved", hasStates(footage.StateSaved))

	for _, key := range shared.ListKeys("/objects/1/") {
		data, err := shared.Get(t.Context(), key, 0, bucket.ToEnd)
		require.NoError(t, err)
		data[len(data)*55/100] ^= 1
		require.NoError(t, shared.Put(t.Context(), key, bytes.NewReader(data)))
	}
	c.waitUntil("sampling finds the damage", hasStates(footage.StateSaved, footage.StateLost, footage.StateSaved))
	frames, _ := c.collectReplay(1, stream.Times(0, 100))
	require.Equal(t, slices.Concat(stream.Frames(0, 50), stream.Frames(60, 100)), frames)

	for _, key := range shared.ListKeys("/objects/1/") {
		require.NoError(t, shared.Delete(t.Context(), key))
	}
	c.waitUntil("all footage is lost", hasStates(footage.StateLost))
	require.Equal(t, PositionsLost, c.nodes[0].FindPositionGap(t.Context(), 1, stream.Times(0, 99)))
	c.waitForArchive(func(status *driver.Status) bool { return status.MissingObjectCount > 0 })
}

func TestRetentionHidesExpiredPartsOfHeldObjectsAndDeletesTheOthers(t *testing.T) {
	t.Parallel()
	c, shared, held := startCluster(t, 2, Config{}, disableCommitTimer), &buckettest.Memory{}, storetest.NewStream(1)
	c.storeFrames(slices.Concat(held.Frames(0, 150), storetest.NewStream(2).Frames(0, 50), storetest.NewStream(3).Frames(0, 50)), 0, 1)
	c.enableArchive(shared, 0, 1)
	c.evictAll()
	hold, err := c.nodes[0].AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: held.Times(47, 85)})
	require.NoError(t, err)
	require.NoError(t, c.nodes[1].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
	c.waitUntil("the expired footage is deleted or hidden", func() bool {
		return len(shared.ListKeys("/objects/3/")) == 0 && slices.Equal([]footage.State{footage.StateExpired, footage.StateSaved, footage.StateExpired}, c.listStates(1, held.Times(0, 150)))
	})
	frames, _ := c.collectReplay(1, held.Times(0, 150))
	require.Equal(t, held.Frames(40, 90), frames)
	fixes, err := c.nodes[1].ListFixes(t.Context(), 1, held.Times(0, 150))
	require.NoError(t, err)
	require.Len(t, fixes, 5)
	require.Equal(t, PositionsExpired, c.nodes[1].FindPositionGap(t.Context(), 1, held.Times(100, 150)))

	require.NoError(t, c.nodes[0].ReleaseHold(t.Context(), hold.ID))
	c.waitUntil("the released footage is deleted", func() bool { return len(shared.ListKeys("/objects/1/")) == 0 })
	require.Equal(t, []footage.State{footage.StateExpired}, c.listStates(0, held.Times(0, 150)))
	require.NotEmpty(t, shared.ListKeys("/objects/2/"))
}

func TestReleaseOfAHoldOnArchivedEstimatesNeedsConfirmation(t *testing.T) {
	t.Parallel()
	c, stream := startCluster(t, 2, Config{}), storetest.NewStream(1)
	frame := stream.Frame(0)
	frame.Flags |= media.FlagEstimatedTime
	c.storeFrames([]media.Frame{frame}, 0, 1)
	c.enableArchive(&buckettest.Memory{}, 0, 1)
	c.evictAll()
	hold, err := c.nodes[0].AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: stream.Times(100, 200)})
	require.NoError(t, err)
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
	_, err = c.nodes[0].Service.ReleaseHold(t.Context(), hold.ID, false)
	require.ErrorIs(t, err, retention.ErrUnconfirmed)
}

func TestChangeOfHoldsOrRulesFailsTheConditionsOfADeletion(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{})
	node := c.nodes[0]
	for _, change := range []func() error{
		func() error { return node.SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}) },
		func() error {
			_, err := node.AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: media.TimeRange{End: 1}})
			return err
		},
	} {
		_, conditions, err := node.LoadConditionalPolicy(t.Context())
		require.NoError(t, err)
		c.commitOps(conditions...)
		require.NoError(t, change())
		_, err = c.control.Commit(t.Context(), conditions...)
		require.ErrorIs(t, err, control.ErrConflict)
	}
}

// slowUploads is a bucket that delays the PUT of each object.
type slowUploads struct {
	buckettest.Memory
	delay atomic.Int64
}

func (b *slowUploads) Put(ctx context.Context, key string, content io.Reader) error {
	if strings.Contains(key, "/objects/") {
		time.Sleep(time.Duration(b.delay.Load()))
	}
	return b.Memory.Put(ctx, key, content)
}

func TestUploadsThatKeepFallingBehindRaiseAnAlarm(t *testing.T) {
	t.Parallel()
	c, shared, stream := startCluster(t, 2, Config{Archive: driver.Settings{ObjectDuration: 200 * time.Millisecond}}), &slowUploads{}, storetest.NewStream(1)
	shared.delay.Store(int64(250 * time.Millisecond))
	c.enableArchive(shared, 0, 1)
	frameCount := 0
	c.waitUntil("the status reports slow uploads", func() bool {
		c.storeFrames(stream.Frames(frameCount, frameCount+1), 0, 1)
		frameCount++
		for _, node := range c.nodes {
			node.config.Store.CloseSegments()
		}
		status := c.nodes[0].Status().Archive
		return status != nil && slices.ContainsFunc(status.Nodes, func(node driver.NodeStatus) bool {
			return node.Stalled && strings.Contains(node.UploadError, "slower")
		})
	})
	shared.delay.Store(0)
	c.waitForArchive(func(status *driver.Status) bool { return !status.Nodes[0].Stalled && !status.Nodes[1].Stalled })
}

func TestVoterOnlyNodeKeepsNoArchiveIndex(t *testing.T) {
	t.Parallel()
	c, stream := startCluster(t, 3, Config{}), storetest.NewStream(1)
	c.control.PutNode(control.NodeInfo{ID: 3, Name: "node2", VoterOnly: true})
	c.storeFrames(stream.Frames(0, 20), 0, 1)
	c.enableArchive(nil, 2)
	c.enableArchive(&buckettest.Memory{}, 0, 1)
	c.evictAll()
	require.Equal(t, []footage.State{footage.StateSaved}, c.listStates(2, stream.Times(0, 19)))
	require.Zero(t, c.nodes[2].config.Archive.Archive.GetStatus().ObjectCount)
	require.ErrorIs(t, c.nodes[2].TakeOverArchive(t.Context()), footage.ErrUnavailable, "a client tries another node")
}

func TestTakeOverIsRefusedWithoutARestore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	c.storeFrames(storetest.NewStream(1).Frames(0, 20), 0, 1)
	c.enableArchive(&buckettest.Memory{}, 0, 1)
	c.evictAll()
	err := c.nodes[0].TakeOverArchive(t.Context())
	require.ErrorIs(t, err, footage.ErrInvalidArgument)
	require.ErrorContains(t, err, "was not restored")
}

func TestComparisonIsOverdueAfterTwoIntervals(t *testing.T) {
	const since = media.Timestamp(1)
	for _, test := range []struct {
		uncomparedSince media.Timestamp
		elapsed         time.Duration
		expected        bool
	}{{since, 2 * day, false}, {since, 2*day + time.Second, true}, {0, 3 * day, false}} {
		reports := map[mesh.NodeID]driver.Report{1: {IsConfigured: true, Status: archive.Status{UncomparedSince: test.uncomparedSince}}}
		require.Equal(t, test.expected, driver.BuildStatus(reports, 0, 0, since.Add(test.elapsed)).ComparisonOverdue, "%+v", test)
	}
}

func TestOtherHolderUploadsForANodeWithAWrongBucket(t *testing.T) {
	t.Parallel()
	c, shared, wrong := startCluster(t, 3, Config{}), &buckettest.Memory{}, &buckettest.Memory{}
	c.enableArchive(wrong, 0)
	c.enableArchive(shared, 1, 2)
	for camera := range media.CameraID(8) {
		c.storeFrames(storetest.NewStream(1+camera).Frames(0, 20), 0, 1)
	}
	c.commitOps(control.BackupSchema.PutOp("", control.Backup{}))
	c.waitForArchive(func(status *driver.Status) bool { return isAllArchived(status) && status.Nodes[0].Error != "" })
	c.waitUntil("the second node has evicted its copies", func() bool { return len(c.nodes[1].config.Store.Inventory(0)) == 0 })
	require.Len(t, c.nodes[0].config.Store.Inventory(0), 8)
	require.Zero(t, c.nodes[0].Status().Archive.MissingObjectCount)
}

func TestNewClusterRecoversFootageAndHoldsAndDeletesOnlyAfterTakingOver(t *testing.T) {
	t.Parallel()
	original, shared, held := startCluster(t, 2, Config{}, disableCommitTimer), &buckettest.Memory{}, storetest.NewStream(1)
	hold, err := original.nodes[0].AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: held.Times(0, 50)})
	require.NoError(t, err)
	longRule := retention.Rule{Group: "even", Period: 100 * 365 * day}
	original.commitOps(control.Put("cameras/3", []byte("added later")), retention.RuleSchema.PutOp("even", longRule), retention.RuleSchema.DeleteOp("odd"))
	original.storeFrames(slices.Concat(held.Frames(0, 50), storetest.NewStream(3).Frames(0, 50)), 0, 1)
	original.enableArchive(shared, 0, 1)
	original.evictAll()
	original.waitUntil("the policy is in the bucket", func() bool { return original.nodes[0].ExchangePolicy(t.Context()) == nil })
	original.stopNode(0)
	original.stopNode(1)

	drill := startCluster(t, 1, Config{})
	drill.commitOps(control.RestoreSchema.PutOp("", control.Restore{}), control.Put(quarantineKey, []byte{1}))
	drill.enableArchive(shared, 0)
	drill.waitUntil("the drill has merged the policy", func() bool { return len(drill.nodes[0].ListHolds()) > 0 })
	drill.commitOps(retention.RuleSchema.PutOp("tested", retention.Rule{Group: "tested", Period: time.Hour}))
	drill.waitUntil("it has exchanged policies", func() bool { return drill.nodes[0].ExchangePolicy(t.Context()) == nil })
	drill.stopNode(0)

	// The backup is older than the archive, the hold and the present rules.
	c := startCluster(t, 2, Config{})
	c.commitOps(control.RestoreSchema.PutOp("", control.Restore{}),
		retention.RuleSchema.PutOp("even", retention.Rule{Group: "even", Period: time.Hour}), retention.RuleSchema.PutOp("odd", retention.Rule{Group: "odd", Period: time.Hour}))
	c.storeFrames(storetest.NewStream(5).Frames(0, 50), 0, 1)
	c.enableArchive(shared, 0, 1)
	c.evictAll()
	c.waitUntil("the policy is merged", func() bool { return len(c.nodes[1].ListHolds()) > 0 })
	require.Equal(t, []retention.Hold{hold}, c.nodes[1].ListHolds())
	require.Equal(t, []retention.Rule{longRule}, c.nodes[1].ListRetention())
	require.Len(t, control.ListEntries(c.control, "cameras/"), 1)
	frames, _ := c.collectReplay(1, held.Times(0, 50))
	require.Equal(t, held.Frames(0, 50), frames)

	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
	_, err = c.nodes[0].Service.ResumeDeletion(t.Context(), true)
	require.NoError(t, err)
	c.waitUntil("the cluster's own footage is deleted", func() bool { return len(shared.ListKeys("/objects/5/")) == 0 })
	require.NotEmpty(t, shared.ListKeys("/objects/3/"))
	require.True(t, c.nodes[1].Status().Archive.AwaitsTakeOver)
	requireObjects := func(expected bool) {
		hasObjects, err := c.nodes[1].HasArchivedObjects(t.Context(), 3)
		require.NoError(t, err)
		require.Equal(t, expected, hasObjects)
	}
	requireObjects(true)
	require.NoError(t, c.nodes[1].TakeOverArchive(t.Context()))
	c.waitUntil("inherited footage is deleted", func() bool { return len(shared.ListKeys("/objects/3/")) == 0 })
	requireObjects(false)
	frames, _ = c.collectReplay(0, held.Times(0, 50))
	require.Equal(t, held.Frames(0, 50), frames)
}
