package store

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store/storetest"
)

const (
	dataDirectory = "/data"
	waitTimeout   = 30 * time.Second
	pollInterval  = 5 * time.Millisecond
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// fixture is a Store with a record of what it reported to OnCommit.
type fixture struct {
	*Store
	t testing.TB

	resultMutex     sync.Mutex
	durable, failed map[media.CameraID]media.SequenceSet
}

func openFixture(t testing.TB, config Config) *fixture {
	t.Helper()
	f := &fixture{t: t, durable: map[media.CameraID]media.SequenceSet{}, failed: map[media.CameraID]media.SequenceSet{}}
	if config.FS == nil {
		config.FS = vfs.NewMem()
	}
	if config.Directories == nil {
		config.Directories = []string{dataDirectory}
	}
	config.Logger = slog.New(slog.DiscardHandler)
	config.OnCommit = func(commits []Commit, err error) {
		f.resultMutex.Lock()
		defer f.resultMutex.Unlock()
		results := f.durable
		if err != nil {
			results = f.failed
		}
		for _, commit := range commits {
			set := results[commit.Camera]
			set.Add(commit.Range)
			results[commit.Camera] = set
		}
	}
	var err error
	f.Store, err = Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = f.Close() })
	return f
}

func (f *fixture) reopen() *fixture {
	require.NoError(f.t, f.Close())
	return openFixture(f.t, f.config)
}

func (f *fixture) startRun() {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { _ = f.Run(ctx) })
	f.t.Cleanup(func() { cancel(); group.Wait() })
}

func (f *fixture) countResults(camera media.CameraID) (durable, failed uint64) {
	f.resultMutex.Lock()
	defer f.resultMutex.Unlock()
	return f.durable[camera].Count(), f.failed[camera].Count()
}

func (f *fixture) appendFrames(frames []media.Frame) {
	f.t.Helper()
	for _, frame := range frames {
		require.NoError(f.t, f.Append(frame, 1))
	}
}

// recordStreams stores the frames [start, end) of each stream, five frames per commit.
func (f *fixture) recordStreams(start, end int, streams ...storetest.Stream) {
	f.t.Helper()
	for ; start < end; start += 5 {
		for _, stream := range streams {
			f.appendFrames(stream.Frames(start, min(start+5, end)))
		}
		f.Commit()
	}
}

func (f *fixture) indexAll() {
	f.t.Helper()
	for _, d := range f.disks {
		require.NoError(f.t, d.closeAndIndex(func(*unindexedSegment) bool { return true }))
	}
}

func (f *fixture) readFrames(camera media.CameraID, sequences media.SequenceRange) (frames []media.Frame, err error) {
	err = f.ReadFrames(context.Background(), camera, sequences, PriorityExport, func(frame media.Frame) error {
		frame.Payload = slices.Clone(frame.Payload)
		frames = append(frames, frame)
		return nil
	})
	return frames, err
}

func (f *fixture) requireFrames(stream storetest.Stream, start, end int) {
	f.t.Helper()
	frames, err := f.readFrames(stream.Camera, stream.Sequences(start, end))
	require.NoError(f.t, err)
	require.Equal(f.t, stream.Frames(start, end), frames)
}

func (f *fixture) expire(expiries map[media.CameraID]Expiry) error {
	return f.DeleteExpired(context.Background(), func(context.Context) (Policy, error) {
		return func(camera media.CameraID) Expiry { return expiries[camera] }, nil
	})
}

// scanSequences returns the sequences of the frames that ScanFrames visits.
func scanSequences(config Config) (map[media.CameraID]media.SequenceSet, error) {
	result := map[media.CameraID]media.SequenceSet{}
	err := ScanFrames(config.FS, config.Directories, func(frame media.Frame) {
		set := result[frame.Camera]
		set.AddSequence(frame.Sequence)
		result[frame.Camera] = set
	})
	return result, err
}
