// Package fanouttest runs hubs on an in-memory network, in the virtual time of testing/synctest.
package fanouttest

import (
	"bytes"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/media"
)

// The shape of the synthetic video: 1.5 Mbit/s in 2 s GOPs.
const (
	FrameInterval = time.Second / 30
	GOPLength     = 60
	DeltaSize     = 5600
	KeyframeSize  = 8 * DeltaSize
	// FirstSequence is the sequence of the frame at index 0.
	FirstSequence = media.Sequence(1) << 40
)

// NodeCount is the size of a Cluster. Its node IDs start at 1.
const NodeCount = 3

const maxNodeCount = 2 * NodeCount

// Cluster is a set of running hubs.
type Cluster struct {
	*Network
	Hubs       map[mesh.NodeID]*fanout.Hub
	registries map[mesh.NodeID]*prometheus.Registry
	t          *testing.T
	// Store is the store of every hub. It is empty unless a test adds frames.
	Store Store
}

// Run calls test in a synctest bubble, with a cluster whose hubs each cache up to cacheBytes.
func Run(t *testing.T, cacheBytes int64, test func(*testing.T, *Cluster)) {
	runCluster(t, NodeCount, cacheBytes, test)
}

// RunSites is Run with two nodes in each of three failure domains: 1 and 4, 2 and 5, and 3 and 6.
func RunSites(t *testing.T, cacheBytes int64, test func(*testing.T, *Cluster)) {
	runCluster(t, maxNodeCount, cacheBytes, test)
}

func runCluster(t *testing.T, nodeCount mesh.NodeID, cacheBytes int64, test func(*testing.T, *Cluster)) {
	synctest.Test(t, func(t *testing.T) {
		// A bubble starts in the year 2000, before the origin of this process's clock.
		time.Sleep(time.Hour - time.Duration(media.Now()))
		c := &Cluster{Network: newNetwork(nodeCount), Hubs: map[mesh.NodeID]*fanout.Hub{}, registries: map[mesh.NodeID]*prometheus.Registry{}, t: t}
		var group sync.WaitGroup
		t.Cleanup(group.Wait)
		for node := mesh.NodeID(1); node <= nodeCount; node++ {
			c.registries[node] = prometheus.NewRegistry()
			hub, err := fanout.New(fanout.Config{
				Mesh: c.GetTransport(node), CacheBytes: cacheBytes, Logger: slog.New(slog.DiscardHandler), Registerer: c.registries[node],
				ReadGOP: c.Store.readGOP,
			})
			require.NoError(t, err)
			c.Hubs[node] = hub
			group.Go(func() { assert.NoError(t, hub.Run(t.Context())) })
		}
		group.Go(func() { c.deliverMessages(t.Context()) })
		test(t, c)
	})
}

// SetRoute tells every hub the owner of camera.
func (c *Cluster) SetRoute(camera media.CameraID, epoch media.Epoch, owner mesh.NodeID) {
	c.SetMembers(camera, epoch, owner, 0, 0)
}

// SetMembers tells every hub the members of camera.
func (c *Cluster) SetMembers(camera media.CameraID, epoch media.Epoch, owner, replica, standby mesh.NodeID) {
	for _, hub := range c.Hubs {
		hub.SetMembers(camera, epoch, owner, replica, standby)
	}
}

// PublishFrames publishes, on owner and without delay, the frames with indexes [start, end).
func (c *Cluster) PublishFrames(camera media.CameraID, epoch media.Epoch, owner mesh.NodeID, start, end int) {
	for index := start; index < end; index++ {
		c.Hubs[owner].Publish(epoch, NewDelivery(camera, index))
	}
}

// GetMetric returns the value of node's counter or gauge fieldcam_fanout_<name>.
func (c *Cluster) GetMetric(node mesh.NodeID, name string) float64 {
	return ReadMetric(c.t, c.registries[node], "fieldcam_fanout_"+name)
}

// ReadMetric returns the value of a counter or gauge.
func ReadMetric(t *testing.T, registry *prometheus.Registry, name string) float64 {
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == name {
			return family.Metric[0].GetGauge().GetValue() + family.Metric[0].GetCounter().GetValue()
		}
	}
	require.FailNow(t, "unknown metric", name)
	return 0
}

// NewDelivery returns camera's frame at index, captured now. Every GOPLength-th is a keyframe.
func NewDelivery(camera media.CameraID, index int) media.Delivery {
	size, flags := DeltaSize, media.Flags(0)
	if index%GOPLength == 0 {
		size, flags = KeyframeSize, media.FlagKeyframe
	}
	frame := media.Frame{Camera: camera, Flags: flags, Sequence: FirstSequence + media.Sequence(index), Payload: bytes.Repeat([]byte{byte(index)}, size)}
	return media.Delivery{Frame: frame, Live: true, EarliestCapture: media.Now()}
}
