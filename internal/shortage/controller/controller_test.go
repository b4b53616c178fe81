package controller

import (
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/bond/receiver"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const nodeCount, camerasPerNode = 6, 30

// testCluster gives its controllers fixed measurements, whatever they limit.
type testCluster struct {
	now         media.Instant
	controllers []*Controller
	limits      map[media.CameraID]wire.RateLimit
	messages    [][]byte
	shardWait   time.Duration
	// changeFirstCamera, if set, edits the observation of camera 0.
	changeFirstCamera func(*Camera)
}

func newTestCluster(t testing.TB) *testCluster {
	c := &testCluster{limits: map[media.CameraID]wire.RateLimit{}}
	for index := range NodeID(nodeCount) {
		c.controllers = append(c.controllers, New(0, index+1))
	}
	c.run(t, 5*time.Second, func(NodeID, *Path, *Feed) {})
	return c
}

// buildCamera returns a camera with a path on each of two carriers, through one edge. Every third is watched.
func buildCamera(id media.CameraID) Camera {
	owner := NodeID(id/camerasPerNode + 1)
	camera := Camera{ID: id, Duration: Interval, Replica: owner%nodeCount + 1, Status: wire.AgentStatus{CaptureKbps: 1600, LowKbps: 250}}
	if id%camerasPerNode < camerasPerNode/3 {
		camera.Demand = media.DemandWatched | media.DemandEitherRate
	}
	for index := range wire.PathID(2) {
		camera.Paths = append(camera.Paths, Path{
			Measurement: receiver.Measurement{ID: index, PacketCount: 17, LinkBytes: 21_000, LiveMainBytes: 20_000, HasDelay: true},
			Edge:        NodeID(id%nodeCount + 1),
			Source:      netip.AddrFrom4([4]byte{10, byte(index) << 4, 0, byte(id)}),
		})
	}
	return camera
}

func (c *testCluster) run(t testing.TB, duration time.Duration, change func(owner NodeID, path *Path, feed *Feed)) {
	for range duration / Interval {
		c.now = c.now.Add(Interval)
		for index, own := range c.controllers {
			var cameras []Camera
			var feeds []Feed
			for offset := range camerasPerNode {
				camera := buildCamera(media.CameraID(index*camerasPerNode + offset))
				feed := Feed{Camera: camera.ID, IsWatched: camera.Demand != 0, HasDelay: true}
				for pathIndex := range camera.Paths {
					change(own.self, &camera.Paths[pathIndex], &feed)
				}
				if camera.ID == 0 && c.changeFirstCamera != nil {
					c.changeFirstCamera(&camera)
				}
				cameras, feeds = append(cameras, camera), append(feeds, feed)
			}
			effects := own.Update(c.now, 0, c.shardWait, cameras, feeds)
			maps.Copy(c.limits, effects.Limits)
			c.messages = append(c.messages, effects.Messages...)
			for _, message := range effects.Messages {
				for _, peer := range c.controllers {
					require.NoError(t, peer.HandleMessage(c.now, own.self, message))
				}
			}
		}
	}
}

func TestLimitsCoverWhatTheLateCamerasHaveInCommonAndEndWithTheShortage(t *testing.T) {
	node, carrier := Scope{Kind: KindNode, Node: 3}, Scope{Kind: KindCarrier, Addresses: netip.MustParsePrefix("10.16.0.0/12")}
	addLoss := func(path *Path, _ *Feed) { path.GapCount = 6 }
	addUplinkDelay := func(path *Path, _ *Feed) { path.Delay = 200 * time.Millisecond }
	addFeedDelay := func(_ *Path, feed *Feed) { feed.Delay = 200 * time.Millisecond }
	addUnwatchedDelay := func(_ *Path, feed *Feed) { feed.IsWatched, feed.Delay = false, time.Second }
	isAny := func(NodeID, *Path) bool { return true }
	for name, test := range map[string]struct {
		isAffected func(owner NodeID, path *Path) bool
		change     func(*Path, *Feed)
		expected   Shortage
	}{
		"loss everywhere":         {isAny, addLoss, Shortage{}},
		"delay everywhere":        {isAny, addUplinkDelay, Shortage{}},
		"delay within all nodes":  {isAny, addFeedDelay, Shortage{IsInCluster: true}},
		"delay with no viewer":    {isAny, addUnwatchedDelay, Shortage{IsInCluster: true}},
		"delay within one node":   {func(owner NodeID, _ *Path) bool { return owner == 3 }, addFeedDelay, Shortage{Scope: node, IsInCluster: true}},
		"loss at one node's port": {func(_ NodeID, path *Path) bool { return path.Edge == 3 }, addLoss, Shortage{Scope: node}},
		"delay on one carrier":    {func(_ NodeID, path *Path) bool { return path.ID == 1 }, addUplinkDelay, Shortage{Scope: carrier}},
	} {
		t.Run(name, func(t *testing.T) {
			// A tenth of the cameras have only the second carrier.
			moveCarrier := func(id media.CameraID, path *Path) {
				if id%10 == 0 {
					path.ID, path.Source = 1, carrier.Addresses.Addr()
				}
			}
			c := newTestCluster(t)
			assert.Empty(t, c.messages)
			start := c.now
			c.run(t, 4*Interval, func(owner NodeID, path *Path, feed *Feed) {
				if moveCarrier(feed.Camera, path); test.isAffected(owner, path) {
					test.change(path, feed)
					intervalCount := c.now.Sub(start) / Interval
					path.Delay, feed.Delay = intervalCount*path.Delay, intervalCount*feed.Delay
				}
			})
			for _, own := range c.controllers {
				shortages := own.ListShortages()
				require.Len(t, shortages, 1)
				shortages[0].Duration = 0
				assert.Equal(t, test.expected, shortages[0])
				assert.Equal(t, test.expected.Node == own.self || test.expected == Shortage{IsInCluster: true}, shortages[0].IsOnNode(own.self))
			}
			const cameraAtNode, distantCamera = 2, 1
			assert.Positive(t, c.limits[cameraAtNode].Kbps)
			assert.Equal(t, test.expected.Scope != node, c.limits[distantCamera].Kbps > 0)
			assert.Equal(t, test.expected.Scope == carrier, c.limits[cameraAtNode].ExemptPaths == 1)

			c.run(t, 10*time.Second, func(_ NodeID, path *Path, feed *Feed) { moveCarrier(feed.Camera, path) })
			for _, limit := range c.limits {
				require.Zero(t, limit)
			}
		})
	}
}

func TestDurationOfABriefCongestionLeavesOutTheRecovery(t *testing.T) {
	c := newTestCluster(t)
	c.run(t, 4*Interval, func(_ NodeID, path *Path, _ *Feed) { path.GapCount = 6 })
	c.run(t, 4*time.Second, func(NodeID, *Path, *Feed) {})
	shortages := c.controllers[0].ListShortages()
	require.Len(t, shortages, 1)
	assert.Less(t, shortages[0].Duration, time.Second)
}

func TestDurationCountsOnlyABottleneck(t *testing.T) {
	const periodCount = 15
	for name, test := range map[string]struct {
		change       func(intervalIndex int, path *Path)
		isBottleneck bool
	}{
		"longer route":      {func(_ int, path *Path) { path.Delay = 600 * time.Millisecond }, false},
		"overflowing queue": {func(_ int, path *Path) { path.GapCount, path.Delay = 6, 200*time.Millisecond }, true},
		"probes of a full link": {func(intervalIndex int, path *Path) {
			if intervalIndex%periodCount < 3 {
				path.GapCount = 6
			}
		}, true},
		"bursts after node stalls": {func(intervalIndex int, path *Path) {
			if intervalIndex%periodCount < 3 {
				path.GapCount, path.LinkBytes = 6, 2*path.LinkBytes
			}
		}, false},
	} {
		c := newTestCluster(t)
		var durations []time.Duration
		for intervalIndex := range 3 * periodCount {
			c.run(t, Interval, func(_ NodeID, path *Path, feed *Feed) {
				test.change(intervalIndex, path)
				feed.Delay = path.Delay
			})
			for _, shortage := range c.controllers[0].ListShortages() {
				durations = append(durations, shortage.Duration)
			}
		}
		isLasting := slices.ContainsFunc(durations, func(duration time.Duration) bool { return duration >= 3*time.Second })
		assert.Equal(t, test.isBottleneck, isLasting, name)
	}
}

func TestHarmlessOrUnequalDelayAndRadioLossStartNoLimit(t *testing.T) {
	for name, change := range map[string]func(NodeID, *Path, *Feed){
		"200 ms more on every route": func(_ NodeID, path *Path, feed *Feed) { path.Delay, feed.Delay = time.Second/5, time.Second/5 },
		"600 ms more on the only carrier of some cameras": func(_ NodeID, path *Path, feed *Feed) {
			if path.ID == 0 || feed.Camera%10 == 0 {
				path.Source, path.Delay = netip.AddrFrom4([4]byte{10}), 600*time.Millisecond
			}
		},
		"6% loss with no queue": func(_ NodeID, path *Path, _ *Feed) { path.GapCount = 1 },
		"separate modem queues": func(_ NodeID, path *Path, feed *Feed) {
			path.Delay = time.Duration(50+feed.Camera*37%101*8) * time.Millisecond
			feed.Delay = path.Delay
		},
	} {
		c := newTestCluster(t)
		c.run(t, 2*time.Second, change)
		assert.Empty(t, c.limits, name)
	}
}

func TestLimitsStartWhileLossFallsAndOutlastACamerasSilence(t *testing.T) {
	for name, isAffected := range map[string]func(*Path) bool{
		"everything": func(*Path) bool { return true },
		"its edge":   func(path *Path) bool { return path.Edge == 3 },
	} {
		c := newTestCluster(t)
		c.changeFirstCamera = func(camera *Camera) { camera.Paths[0].Edge = 3 }
		for _, gapCount := range []int{12, 9, 7, 5} {
			c.run(t, Interval, func(_ NodeID, path *Path, _ *Feed) {
				if isAffected(path) {
					path.GapCount, path.Delay = gapCount, 50*time.Millisecond
				}
			})
		}
		require.Positive(t, c.limits[0].Kbps, name)
		c.changeFirstCamera = func(camera *Camera) { camera.Paths = nil }
		c.run(t, time.Second, func(NodeID, *Path, *Feed) {})
		assert.Positive(t, c.limits[0].Kbps, name)
	}
}

func TestLimitsLastWhileNodesLackCPU(t *testing.T) {
	c := newTestCluster(t)
	c.shardWait = 200 * time.Millisecond
	c.run(t, 20*time.Second, func(NodeID, *Path, *Feed) {})
	shortages := c.controllers[0].ListShortages()
	require.Len(t, shortages, 1)
	assert.True(t, shortages[0].IsOnNode(1))
	c.shardWait = 0
	c.run(t, 10*time.Second, func(NodeID, *Path, *Feed) {})
	assert.Empty(t, c.controllers[0].ListShortages())
}

func TestLossOfOneCameraStartsNoLimit(t *testing.T) {
	c := newTestCluster(t)
	addRadioLoss := func(_ NodeID, path *Path, feed *Feed) {
		if feed.Camera%5 == 0 {
			path.GapCount = 1
		}
	}
	c.run(t, 10*time.Second, addRadioLoss)
	c.changeFirstCamera = func(camera *Camera) {
		for index := range camera.Paths {
			camera.Paths[index].PacketCount, camera.Paths[index].GapCount = 300, 300
		}
	}
	c.run(t, 2*time.Second, addRadioLoss)
	assert.Empty(t, c.limits)
}

func TestFalseCaptureRateOfOneCameraDoesNotProlongTheLimits(t *testing.T) {
	c := newTestCluster(t)
	c.changeFirstCamera = func(camera *Camera) { camera.Status.CaptureKbps = 1 << 31 }
	c.run(t, 4*Interval, func(_ NodeID, path *Path, _ *Feed) { path.GapCount, path.Delay = 6, 50*time.Millisecond })
	require.NotEmpty(t, c.controllers[0].ListShortages())
	c.run(t, 10*time.Second, func(NodeID, *Path, *Feed) {})
	assert.Empty(t, c.controllers[0].ListShortages())
}

// The throughput of a testCluster ignores limits, like that of a fleet that is mostly watched.
func TestLimitsWithNoEffectEndUnlessAQueueOverflowsOrGrows(t *testing.T) {
	for name, test := range map[string]struct {
		gapCount      int
		delay, growth time.Duration
		expectedCount int
	}{
		"longer route":      {0, 200 * time.Millisecond, 0, 0},
		"far longer route":  {0, time.Second, 0, 0},
		"radio loss":        {4, 0, 0, 0},
		"overflowing queue": {2, 100 * time.Millisecond, 0, 1},
		"growing queue":     {0, time.Second, 10 * time.Millisecond, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.run(t, 15*time.Second, func(_ NodeID, path *Path, feed *Feed) {
				delay := test.delay + time.Duration(c.now)/Interval*test.growth
				path.GapCount, path.Delay, feed.Delay = test.gapCount, delay, delay
			})
			for _, own := range c.controllers {
				require.Len(t, own.ListShortages(), test.expectedCount)
			}
		})
	}
}

func TestLimitsEndUnderIntermittentRadioLoss(t *testing.T) {
	c := newTestCluster(t)
	c.run(t, lossMemory, func(NodeID, *Path, *Feed) {})
	addLoss := func(_ NodeID, path *Path, _ *Feed) {
		if time.Duration(c.now)%(2*time.Second) != 0 {
			path.GapCount = 1
		}
	}
	c.run(t, 4*Interval, func(_ NodeID, path *Path, _ *Feed) { path.GapCount = 6 })
	require.NotEmpty(t, c.controllers[0].ListShortages())
	c.run(t, 25*time.Second, addLoss)
	assert.Empty(t, c.controllers[0].ListShortages())
}

// BenchmarkUpdate is one node of three with 10,000 cameras, whose scattered addresses are all congested.
func BenchmarkUpdate(b *testing.B) {
	cameras := make([]Camera, 10_000/3)
	for index := range cameras {
		cameras[index] = buildCamera(media.CameraID(index))
		cameras[index].Paths[0].Source = netip.AddrFrom4([4]byte{byte(index)})
	}
	own, now := New(0, 1), media.Instant(0)
	for b.Loop() {
		now = now.Add(Interval)
		for index := range cameras {
			cameras[index].Paths[0].GapCount = 6 * (own.updateCount / 5 % 2)
		}
		for _, message := range own.Update(now, 0, 0, cameras, nil).Messages {
			require.NoError(b, own.HandleMessage(now, 2, message))
			require.NoError(b, own.HandleMessage(now, 3, message))
		}
	}
}

func FuzzHandleMessage(f *testing.F) {
	c := newTestCluster(f)
	c.run(f, 3*Interval, func(_ NodeID, path *Path, feed *Feed) { path.GapCount, feed.ViewerCount = 6, 1 })
	seeds := Effects{Messages: c.messages[len(c.messages)-1:]}
	seeds.addMessage([]cellReport{
		{Camera: 1, IsWatched: true, HasBacklog: true, CaptureKbps: captureKbps},
		{Camera: 2, HasBacklog: true, CaptureKbps: captureKbps, CapacityKbps: 500},
	})
	for _, seed := range seeds.Messages {
		f.Add(seed, seed)
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		own := New(0, 1)
		own.SetTopology(Topology{Sites: map[NodeID]string{1: "a", 2: "b", 3: "b"}, IsDelegate: true})
		for index := range 40 {
			now := media.Instant(time.Duration(index) * Interval)
			_ = own.HandleMessage(now, 2, [][]byte{first, second, second, first}[index/10])
			_ = own.HandleTotals(now, 1, [][]byte{second, first}[index/20])
			for _, limit := range own.Update(now, 0, 0, []Camera{buildCamera(2)}, nil).Limits {
				require.True(t, limit == wire.RateLimit{} || min(limit.Kbps, limit.UrgentKbps) >= minLimitKbps, "limit %v", limit)
			}
		}
	})
}
