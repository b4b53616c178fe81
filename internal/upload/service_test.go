package upload

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/media"
)

const deletedCamera media.CameraID = 99

type fixture struct {
	*Service
	changes     chan []media.CameraID
	uploadedIDs sync.Map
	isLeader    atomic.Bool
	start       media.Timestamp
}

// runFixture runs test in virtual time. Each camera but deletedCamera is in the group "patrol".
func runFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		getNow := func() media.Timestamp { return media.NewTimestamp(time.Now()) }
		f := &fixture{changes: make(chan []media.CameraID, 1000), start: getNow()}
		f.Service = New(Config{
			Store:     controltest.NewStore(),
			FindGroup: func(camera media.CameraID) (string, bool) { return "patrol", camera != deletedCamera },
			OnChange:  func(cameras []media.CameraID) { f.changes <- cameras },
			IsUploaded: func(_ media.CameraID, request Request) bool {
				_, isUploaded := f.uploadedIDs.Load(request.ID)
				return isUploaded
			},
			IsLeader: f.isLeader.Load, Now: getNow, Logger: slog.New(slog.DiscardHandler),
		})
		ctx, cancel := context.WithCancel(t.Context())
		var group sync.WaitGroup
		group.Go(func() { _ = f.Run(ctx) })
		defer f.Close()
		defer group.Wait()
		defer cancel()
		test(t, f)
	})
}

// newRequest returns a request for length from age before the start of the test.
func (f *fixture) newRequest(origin Origin, user string, age, length time.Duration) Request {
	return Request{TimeRange: media.TimeRange{Start: f.start.Add(-age), End: f.start.Add(length - age)}, Origin: origin, RequestedBy: user}
}

func (f *fixture) addRequest(t *testing.T, camera media.CameraID, request Request) Request {
	t.Helper()
	added, _, err := f.AddRequest(t.Context(), camera, request)
	require.NoError(t, err)
	return added
}

func (f *fixture) listRequestedIDs() (ids []RequestID) {
	for _, request := range f.GetDirective(1).Requests {
		ids = append(ids, request.ID)
	}
	return ids
}

func TestPolicyFollowsOverrideGroupAndRetention(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		assert.Equal(t, Policy{UploadWithin: 24 * time.Hour}, f.GetPolicy(1))
		require.NoError(t, f.SetGroupSettings(t.Context(), "patrol", Settings{Mode: OnDemand, UploadWithin: 48 * time.Hour, ModemBudgetBytes: new(int64(5e9))}))
		assert.Nil(t, <-f.changes)
		require.NoError(t, f.SetCameraSettings(t.Context(), 2, Settings{Mode: Continuous, ModemBudgetBytes: new(int64)}))
		assert.Equal(t, []media.CameraID{2}, <-f.changes)
		assert.Equal(t, Policy{OnDemand: true, UploadWithin: 48 * time.Hour, ModemBudgetBytes: 5e9}, f.GetPolicy(1))
		assert.Equal(t, Policy{UploadWithin: 48 * time.Hour}, f.GetPolicy(2))

		f.ApplyRetention("patrol", 72*time.Hour)
		assert.Nil(t, <-f.changes)
		assert.Equal(t, 36*time.Hour, f.GetPolicy(1).UploadWithin)
		require.NoError(t, f.SetCameraSettings(t.Context(), 2, Settings{}))
		assert.Equal(t, f.GetPolicy(1), f.GetPolicy(2))
	})
}

func TestInvalidSettingsAreRefused(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		for message, settings := range map[string]Settings{
			`policy "never"`:       {Mode: "never"},
			"upload_within of 1s":  {UploadWithin: time.Second},
			"upload_within of 240": {UploadWithin: 100 * 24 * time.Hour},
			"budget of -1 bytes":   {ModemBudgetBytes: new(int64(-1))},
			"budget of 50 bytes":   {ModemBudgetBytes: new(int64(50))},
		} {
			assert.ErrorContains(t, f.SetGroupSettings(t.Context(), "patrol", settings), message)
		}
		assert.Empty(t, f.ListConfiguredGroups())
	})
}

func TestScrubbingKeepsOneRequestForEachUser(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		export := f.addRequest(t, 1, f.newRequest(OriginExport, "a", 20*time.Hour, time.Hour))
		other := f.addRequest(t, 1, f.newRequest(OriginReplay, "b", time.Hour, time.Minute))
		var last Request
		for minutes := range time.Duration(100) {
			last = f.addRequest(t, 1, f.newRequest(OriginReplay, "a", (10+5*minutes)*time.Minute, time.Minute))
		}
		assert.Equal(t, []RequestID{last.ID, other.ID, export.ID}, f.listRequestedIDs())
	})
}

func TestPlayerRenewsItsRequestBeforeItsEnd(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		ids := map[RequestID]bool{}
		for position := time.Duration(0); position < 5*time.Minute; position += 1500 * time.Millisecond {
			request := f.newRequest(OriginReplay, "a", time.Hour-position, time.Minute)
			stored := f.addRequest(t, 1, request)
			require.True(t, stored.Contains(request.Start) && stored.Contains(request.Start.Add(20*time.Second)), position)
			ids[stored.ID] = true
		}
		assert.Len(t, ids, 10)
	})
}

func TestRequestLimits(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		add := func(camera media.CameraID, request Request, isLimited bool) error {
			request.IsLimited = isLimited
			_, _, err := f.AddRequest(t.Context(), camera, request)
			return err
		}
		assert.ErrorContains(t, add(1, f.newRequest(OriginDirect, "a", -time.Second, time.Minute), false), "in the future")
		assert.ErrorContains(t, add(1, f.newRequest(OriginDirect, "a", 200*time.Hour, 199*time.Hour), false), "7 days")
		assert.Equal(t, f.start, f.addRequest(t, 2, f.newRequest(OriginDirect, "a", 40*time.Minute, 1000*time.Hour)).End)
		assert.ErrorContains(t, add(3, f.newRequest(OriginDirect, "a", time.Hour, 21*time.Minute), true), "60 minutes")
		require.NoError(t, add(2, f.newRequest(OriginDirect, "a", 40*time.Minute, 40*time.Minute), true), "a repetition adds nothing")

		for index := range time.Duration(maxLimitedRequests) {
			require.NoError(t, add(4, f.newRequest(OriginDirect, "b", (1+index)*time.Minute, time.Second), true))
		}
		assert.ErrorContains(t, add(4, f.newRequest(OriginDirect, "c", time.Hour, time.Second), true), "requests of viewers")
		require.NoError(t, add(4, f.newRequest(OriginExport, "d", time.Hour, time.Second), false))

		for index := range time.Duration(50) {
			f.addRequest(t, 1, f.newRequest(OriginReplay, fmt.Sprint(index), time.Hour, time.Minute))
			err := add(1, f.newRequest(OriginDirect, "a", (1+index)*time.Hour, time.Minute), false)
			if index < MaxOpenRequests-maxOpenReplays {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "limit of 8 open")
			}
		}
		assert.Len(t, f.listRequestedIDs(), MaxOpenRequests)
	})
}

func TestRequestStaysOpenUntilUploadedAndIsThenRemoved(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.isLeader.Store(true)
		direct := f.addRequest(t, 1, f.newRequest(OriginDirect, "a", time.Hour, time.Minute))
		f.addRequest(t, 1, f.newRequest(OriginReplay, "a", time.Hour, time.Minute))
		f.addRequest(t, deletedCamera, f.newRequest(OriginDirect, "a", time.Hour, time.Minute))
		require.NoError(t, f.SetCameraSettings(t.Context(), deletedCamera, Settings{Mode: OnDemand}))
		time.Sleep(replayLifetime + 2*cleanupInterval)
		assert.Equal(t, []RequestID{direct.ID}, f.listRequestedIDs())
		assert.Equal(t, []media.CameraID{1}, f.ListRequestedCameras())
		assert.Zero(t, f.GetCameraSettings(deletedCamera))

		f.uploadedIDs.Store(direct.ID, nil)
		time.Sleep(2 * completionInterval)
		completed, err := f.GetRequest(t.Context(), 1, direct.ID)
		require.NoError(t, err)
		assert.False(t, completed.IsOpen())
		assert.Empty(t, f.listRequestedIDs())
		time.Sleep(completeLifetime + 2*cleanupInterval)
		assert.Empty(t, f.ListRequestedCameras())
	})
}

func TestHoldsAreRequestedAfterRequests(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		request := f.addRequest(t, 1, f.newRequest(OriginDirect, "a", time.Hour, time.Minute))
		f.ApplyHold("first", []media.CameraID{1, 2}, media.TimeRange{Start: 10, End: 30})
		f.ApplyHold("same", []media.CameraID{2}, media.TimeRange{Start: 10, End: 30})
		f.ApplyHold("overlapping", []media.CameraID{1}, media.TimeRange{Start: 20, End: 40})
		assert.Equal(t, []RequestedRange{{request.ID, request.TimeRange}, {0, media.TimeRange{Start: 10, End: 40}}}, f.GetDirective(1).Requests)

		f.ApplyHold("first", nil, media.TimeRange{})
		assert.Equal(t, media.TimeRange{Start: 20, End: 40}, f.GetDirective(1).Requests[1].TimeRange)
		assert.Equal(t, []RequestedRange{{0, media.TimeRange{Start: 10, End: 30}}}, f.GetDirective(2).Requests)
		for index := range media.Timestamp(100) {
			f.ApplyHold(fmt.Sprint(int(index)), []media.CameraID{3}, media.TimeRange{Start: 10 * index, End: 10*index + 5})
		}
		held := f.GetDirective(3).Requests
		require.Len(t, held, maxHeldRanges)
		assert.EqualValues(t, 995, held[maxHeldRanges-1].End)
	})
}
