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

const (
	subclusterCount, subclusterSize = 3, 6
	fleetKbps                       = 1600
	// fleetQueueDelay is the depth of a testFleet's bottleneck.
	fleetQueueDelay = 600 * time.Millisecond
)

var siteNames = []string{"a", "b", "c"}

// testFleet is a closed loop of three subclusters in three sites: its cameras obey their limits, and may share one queue.
type testFleet struct {
	t           *testing.T
	now         media.Instant
	controllers []*Controller
	sites       map[NodeID]string
	limits      map[media.CameraID]wire.RateLimit
	// isWatched and isAffected select cameras. The affected ones pass a queue of capacityKbps, unless that is 0.
	isWatched, isAffected func(*Camera) bool
	isInCluster           bool
	capacityKbps          float64
	offeredKbps           float64
	queueDelay            time.Duration
	changeCamera          func(*Camera)
	totalsBytes           int
}

func getOwner(camera *Camera) NodeID { return NodeID(camera.ID/camerasPerNode) + 1 }

func getSubcluster(node NodeID) SubclusterID { return SubclusterID((node - 1) / subclusterSize) }

func newTestFleet(t *testing.T) *testFleet {
	f := &testFleet{t: t, sites: map[NodeID]string{}, limits: map[media.CameraID]wire.RateLimit{}, changeCamera: func(*Camera) {}}
	f.isWatched, f.isAffected = func(camera *Camera) bool { return camera.ID%3 == 0 }, func(*Camera) bool { return true }
	for index := range NodeID(subclusterCount * subclusterSize) {
		f.sites[index+1] = siteNames[index%3]
		own := New(0, index+1)
		own.SetTopology(Topology{Sites: f.sites, IsDelegate: index%subclusterSize == 2})
		f.controllers = append(f.controllers, own)
	}
	return f
}

// buildCamera returns a camera with one path, which lands on its owner. Its replica is in one of the other two sites.
func (f *testFleet) buildCamera(id media.CameraID) (Camera, Feed, float64) {
	camera := Camera{ID: id, Duration: Interval, Status: wire.AgentStatus{CaptureKbps: fleetKbps}}
	owner, kbps := getOwner(&camera), float64(fleetKbps)
	camera.Replica = (owner-1)/3*3 + (owner+NodeID(id/3%2))%3 + 1
	feed := Feed{Camera: id, HasDelay: true, IsWatched: f.isWatched(&camera)}
	if feed.IsWatched {
		camera.Demand, feed.ViewerCount = media.DemandWatched, 1
	} else if limit := f.limits[id]; limit.Kbps > 0 {
		kbps = min(2*kbps, float64(limit.Kbps)) // It has a backlog.
	}
	path := Path{Edge: owner, Source: netip.AddrFrom4([4]byte{10, byte(id%2) << 4}), Measurement: receiver.Measurement{HasDelay: true}}
	deliveredKbps := kbps
	if f.isAffected(&camera) && f.queueDelay > 0 {
		deliveredKbps *= f.capacityKbps / f.offeredKbps
		if feed.Delay = f.queueDelay; !f.isInCluster {
			path.Delay = f.queueDelay
		}
	}
	path.LinkBytes = int(deliveredKbps * 1000 / 8 * Interval.Seconds())
	path.LiveMainBytes, path.PacketCount = path.LinkBytes, path.LinkBytes/1200
	camera.Paths = []Path{path}
	f.changeCamera(&camera)
	return camera, feed, kbps
}

func (f *testFleet) runInterval() {
	f.now = f.now.Add(Interval)
	offeredKbps := 0.0
	for index, own := range f.controllers {
		var cameras []Camera
		var feeds []Feed
		for offset := range camerasPerNode {
			camera, feed, kbps := f.buildCamera(media.CameraID(index*camerasPerNode + offset))
			if cameras, feeds = append(cameras, camera), append(feeds, feed); f.isAffected(&camera) {
				offeredKbps += kbps
			}
		}
		effects := own.Update(f.now, 0, 0, cameras, feeds)
		maps.Copy(f.limits, effects.Limits)
		f.deliverMessages(own.self, effects)
	}
	if f.offeredKbps = offeredKbps; f.capacityKbps == 0 {
		f.queueDelay = 0
		return
	}
	f.queueDelay = min(max(f.queueDelay+time.Duration((offeredKbps/f.capacityKbps-1)*float64(Interval)), 0), fleetQueueDelay)
}

func (f *testFleet) deliverMessages(from NodeID, effects Effects) {
	f.totalsBytes += len(effects.Totals)
	for _, peer := range f.controllers {
		if getSubcluster(peer.self) != getSubcluster(from) && effects.Totals != nil {
			require.NoError(f.t, peer.HandleTotals(f.now, getSubcluster(from), effects.Totals))
		}
		for _, message := range effects.Messages {
			if getSubcluster(peer.self) == getSubcluster(from) && peer.self != from {
				require.NoError(f.t, peer.HandleMessage(f.now, from, message))
			}
		}
	}
}

// run returns the longest queueing delay and the mean utilization.
func (f *testFleet) run(duration time.Duration) (maxDelay time.Duration, utilization float64) {
	for range duration / Interval {
		f.runInterval()
		maxDelay = max(maxDelay, f.queueDelay)
		utilization += min(f.offeredKbps/f.capacityKbps, 1) / float64(duration/Interval)
	}
	return maxDelay, utilization
}

func (f *testFleet) listScopes() (scopes []Scope) {
	for _, own := range f.controllers {
		for _, shortage := range own.ListShortages() {
			scopes = append(scopes, shortage.Scope)
		}
	}
	slices.SortFunc(scopes, compareScopes)
	return slices.Compact(scopes)
}

func TestSitesAndTheirLinksAreScopesAcrossSubclusters(t *testing.T) {
	t.Parallel()
	for _, expected := range []Scope{{}, {Kind: KindSite, Sites: [2]string{"b"}}, {Kind: KindSiteLink, Sites: [2]string{"a", "c"}}} {
		f := newTestFleet(t)
		f.isInCluster = expected.Kind == KindSiteLink
		f.isAffected = func(camera *Camera) bool {
			return viewpoint{getOwner(camera), f.sites}.carries(expected, camera, &Path{Edge: getOwner(camera)})
		}
		f.run(3 * time.Second)
		require.Zero(t, f.totalsBytes)

		f.capacityKbps = 0.6 * f.offeredKbps
		f.run(4 * time.Second)
		maxDelay, utilization := f.run(20 * time.Second)
		assert.Equal(t, []Scope{expected}, f.listScopes())
		assert.Less(t, maxDelay, 300*time.Millisecond, "%+v", expected)
		assert.Greater(t, utilization, 0.85, "%+v", expected)
		for id := range media.CameraID(len(f.controllers) * camerasPerNode) {
			camera, _, _ := f.buildCamera(id)
			require.Equal(t, f.isAffected(&camera), f.limits[id].Kbps > 0, "camera %d in %+v", id, expected)
		}

		f.capacityKbps = 0
		f.run(20 * time.Second)
		f.totalsBytes = 0
		f.run(time.Second)
		assert.Empty(t, f.listScopes())
		assert.Zero(t, f.totalsBytes)
	}
}

func TestRoundTripsAloneLimitALinkUntilTheyProveToBeALongerRoute(t *testing.T) {
	t.Parallel()
	link := Scope{Kind: KindSiteLink, Sites: [2]string{"a", "c"}}
	for name, test := range map[string]struct {
		congestion     Congestion
		affectsOwnSite bool
		first, later   []Scope
	}{
		"full queue":    {Congestion{400 * time.Millisecond, true}, false, []Scope{link}, []Scope{link}},
		"longer route":  {Congestion{200 * time.Millisecond, false}, false, []Scope{link}, nil},
		"short queue":   {Congestion{60 * time.Millisecond, false}, false, nil, nil},
		"stalled hosts": {Congestion{400 * time.Millisecond, true}, true, nil, nil},
	} {
		f := newTestFleet(t)
		for _, own := range f.controllers {
			own.congestion = map[NodeID]Congestion{}
			for _, peer := range f.controllers {
				if getSubcluster(peer.self) != getSubcluster(own.self) || peer == own {
					continue
				}
				if own.congestion[peer.self] = (Congestion{}); test.affectsOwnSite || own.isReachedOver(link, peer.self) {
					own.congestion[peer.self] = test.congestion
				}
			}
		}
		f.run(time.Second)
		assert.Equal(t, test.first, f.listScopes(), name)
		f.run(25 * time.Second)
		assert.Equal(t, test.later, f.listScopes(), name)
	}
}

func TestSubclustersWithFewWatchedCamerasGetNoLargerShare(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	f.isWatched = func(camera *Camera) bool { return getSubcluster(getOwner(camera)) == 0 && camera.ID%camerasPerNode > 0 }
	f.run(3 * time.Second)
	f.capacityKbps = 0.6 * f.offeredKbps
	f.run(4 * time.Second)
	var sums [subclusterCount]float64
	for range 50 {
		f.runInterval()
		for index := range sums {
			sums[index] += float64(f.limits[media.CameraID(index*subclusterSize*camerasPerNode)].Kbps)
		}
	}
	assert.InEpsilon(t, sums[1], sums[0], 0.2)
	assert.InEpsilon(t, sums[1], sums[2], 0.2)
}

func TestLossAtOneSiteOrNodeLimitsNoOtherSite(t *testing.T) {
	t.Parallel()
	for expected, isLossy := range map[Scope]func(NodeID) bool{
		{Kind: KindSite, Sites: [2]string{"b"}}: func(node NodeID) bool { return node%3 == 2 },
		{Kind: KindNode, Node: 2}:               func(node NodeID) bool { return node == 2 },
	} {
		f := newTestFleet(t)
		f.run(10 * time.Second)
		f.changeCamera = func(camera *Camera) {
			if path := &camera.Paths[0]; isLossy(path.Edge) {
				path.GapCount, path.Delay = path.PacketCount/3, 50*time.Millisecond
			}
		}
		f.run(time.Second)
		assert.Equal(t, []Scope{expected}, f.listScopes())
	}
}

func TestOnlyCamerasNearAWatchedOneWithoutCapacityAreReportedOutside(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	crowded, distant := media.Position{Latitude: 39, Longitude: -94}, media.Position{Latitude: 40, Longitude: -94}
	const watchedID, neighborID, distantID = 0, subclusterSize*camerasPerNode + 1, 2*subclusterSize*camerasPerNode + 1
	f.changeCamera = func(camera *Camera) {
		if position, exists := (map[media.CameraID]media.Position{watchedID: crowded, neighborID: crowded, distantID: distant})[camera.ID]; exists {
			camera.Status.Fix = &wire.Fix{Position: position.Append(nil)}
			camera.Status.CapacityKbps, camera.Status.BacklogBytes = fleetKbps*2/3, 1<<20
		}
	}
	f.run(3 * time.Second)
	assert.Positive(t, f.limits[neighborID].Kbps, "the trial covers another subcluster")
	assert.Zero(t, f.limits[distantID].Kbps)
	assert.NotContains(t, f.controllers[0].cells.reports, media.CameraID(distantID))
}
