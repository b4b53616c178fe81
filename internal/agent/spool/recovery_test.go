package spool

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func TestFramesThatVanishAfterAnOrderlyCloseAreCountedAsLost(t *testing.T) {
	for name, damageSpool := range map[string]func(f *fixture, segments []string){
		"no damage": func(*fixture, []string) {},
		"truncated tail": func(f *fixture, segments []string) {
			f.editFile(segments[len(segments)-1], func(data []byte) []byte { return data[:len(data)/2] })
		},
		"missing segment": func(f *fixture, segments []string) {
			require.NoError(t, f.disk.Remove(f.disk.PathJoin(testDirectory, segments[1])))
		},
	} {
		f := newOpenFixture(t)
		f.appendFrames(90)
		require.NoError(t, f.Close())
		damageSpool(f, f.listSegments())
		f.startRun()
		require.Equal(t, 90-len(f.uploadAll()), f.Status().LostFrames, name)
		f.ReleaseMissingFrames()
		f.Poll(f.clock)
		f.startRun()
		require.Zero(t, f.Status().LostFrames, "%s: frames that were acknowledged before a crash are not lost", name)
	}
}

func TestUnreadableInodeCostsOnlyItsSegment(t *testing.T) {
	f := newOpenFixture(t)
	f.appendFrames(90)
	require.NoError(t, f.Close())
	f.injectError = func(operation errorfs.Op) error {
		if strings.HasSuffix(operation.Path, ".open") {
			return syscall.EIO
		}
		return nil
	}
	f.startRun()
	require.ErrorIs(t, f.Status().DiskError, syscall.EIO)
	uploaded := f.uploadAll()
	require.NotEmpty(t, uploaded)
	require.NoError(t, f.Close())
	f.injectError = nil
	f.startRun()
	require.Equal(t, listNumbers(0, 90), append(uploaded, f.uploadAll()...))
	require.Zero(t, f.Status().LostFrames)
}

func TestStateOfFurtherRunsNeedsNoNewSpace(t *testing.T) {
	f := newOpenFixture(t)
	initial, err := f.disk.Stat(f.disk.PathJoin(testDirectory, stateFileNames[0]))
	require.NoError(t, err)
	for range 100 {
		f.appendFrames(1)
		f.startRun()
	}
	require.LessOrEqual(t, int64(len(f.state.encode())), initial.Size())
}

func TestEarlierEventsDoNotUseUpTheAllowanceOfAFullSpool(t *testing.T) {
	f := newFixture(t)
	f.limit = 3 * eventAllowance
	f.startRun()
	appendEvent := func() {
		index, err := f.Append(media.Frame{Track: media.TrackEvent, CaptureTime: 1, Payload: make([]byte, 10_000)})
		require.NoError(t, err)
		f.advanceTime(SyncInterval)
		require.True(t, f.IsDurable(media.SeriesEvent, index))
	}
	for range 120 {
		appendEvent()
	}
	f.appendFrames(300)
	require.True(t, f.Status().Full)
	appendEvent()
}

func TestSoundThatEndsAfterARevocationIsWithheld(t *testing.T) {
	const revokedAt = media.Timestamp(10_000_000)
	f := newOpenFixture(t)
	f.SetWithheld([]media.TimeRange{{Start: revokedAt, End: 2 * revokedAt}})
	for _, start := range []media.Timestamp{revokedAt / 2, revokedAt - 10_000} {
		index, err := f.Append(media.Frame{Track: media.TrackAudio, CaptureTime: start, Payload: make([]byte, 160)})
		require.NoError(t, err)
		_, _, isSendable := f.Read(f.FindSequence(media.SeriesAudio, index))
		require.Equal(t, start == revokedAt/2, isSendable)
	}
}

func TestSegmentCountsAsUnreadableAfterAMinuteOfFailedReads(t *testing.T) {
	f := newOpenFixture(t)
	f.appendFrames(90)
	require.NoError(t, f.Close())
	f.startRun()
	name := f.listSegments()[1]
	f.injectError = func(operation errorfs.Op) error {
		if strings.HasSuffix(operation.Path, name) {
			return syscall.EIO
		}
		return nil
	}
	uploaded := f.uploadAll()
	for range 2 {
		require.Zero(t, f.Status().UnreadableFrames)
		f.advanceTime(readRetryInterval)
		require.Empty(t, f.uploadAll())
	}
	require.Less(t, len(uploaded), 90)
	require.Equal(t, 90-len(uploaded), f.Status().UnreadableFrames)
	f.injectError = nil
	f.advanceTime(readRetryInterval)
	require.Len(t, f.uploadAll(), 90-len(uploaded))
}

func TestSpeechLeavesRoomForAnAlertInAFullSpool(t *testing.T) {
	f := newFixture(t)
	f.limit = 2 * eventAllowance
	f.startRun()
	f.appendFrames(300)
	require.True(t, f.Status().Full)
	appendFrame := func(track media.Track) {
		index, err := f.Append(media.Frame{Track: track, CaptureTime: 1, Payload: make([]byte, 20_000)})
		require.NoError(t, err)
		f.advanceTime(SyncInterval)
		require.True(t, f.IsDurable(media.SeriesEvent, index))
	}
	speechCount := 0
	for ; f.HasRoomForSpeech(); speechCount++ {
		appendFrame(media.TrackSpeech)
	}
	require.Greater(t, speechCount, 20)
	appendFrame(media.TrackEvent)
}
