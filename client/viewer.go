package client

import (
	"context"
	"sync"
	"sync/atomic"

	"example.com/fieldcam/internal/api/live/protocol"
)

// ViewerConfig configures a Viewer.
type ViewerConfig struct {
	// OnConnect, if set, is called with a node's base URL before the first frame from that node.
	OnConnect func(address string)
	// Tracks lists the tracks to receive besides TrackVideo and TrackPosition. With TrackLowVideo, the node sends
	// the low rate in place of the main video while the camera's links or this connection are too slow.
	Tracks []Track
}

// Viewer receives live frames over one connection. It keeps a second, idle one to another failure domain,
// moves there when its node fails, and resumes each subscription after the last frame. It is safe for concurrent use.
type Viewer struct {
	client *Client
	config ViewerConfig
	cancel context.CancelFunc
	group  sync.WaitGroup
	// standby is the idle connection, or nil. Whoever removes it from here must close it.
	standby atomic.Pointer[viewerConnection]

	mutex sync.Mutex
	// connection is nil while there is none.
	connection *viewerConnection
	connectErr error
	// addresses are in the order in which to try them.
	addresses []string
	// hasTarget says that the first of them is to be tried before the standby connection.
	hasTarget          bool
	subscriptions      map[uint32]*Subscription
	lastSubscriptionID uint32
	// epochs holds the highest epoch received of each camera. It outlasts subscriptions.
	epochs map[CameraID]Epoch
}

// NewViewer returns a viewer that connects in the background, first to the client's first address,
// and keeps reconnecting until it is closed.
func (c *Client) NewViewer(config ViewerConfig) *Viewer {
	ctx, cancel := context.WithCancel(context.Background())
	v := &Viewer{
		client: c, config: config, cancel: cancel, addresses: c.addresses(),
		subscriptions: map[uint32]*Subscription{}, epochs: map[CameraID]Epoch{},
	}
	v.group.Go(func() { v.maintainConnection(ctx) })
	return v
}

// Subscribe starts a feed at camera's newest keyframe. onFrame gets every frame that the connection
// delivers for it, unfiltered. The calls of all subscriptions are made one at a time, and the frame
// and its payload are valid only during the call. A slow onFrame makes the node skip to keyframes.
func (v *Viewer) Subscribe(camera CameraID, onFrame func(*LiveFrame)) *Subscription {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.lastSubscriptionID++
	s := &Subscription{viewer: v, id: v.lastSubscriptionID, camera: camera, onFrame: onFrame}
	v.subscriptions[s.id] = s
	v.sendSubscribe(s)
	return s
}

// Err returns why the viewer has no connection, or nil while it has one or makes its first attempt.
func (v *Viewer) Err() error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.connectErr
}

// Close ends the connection and waits for callbacks to return. It must not be called from one.
func (v *Viewer) Close() {
	v.cancel()
	v.group.Wait()
}

// sendSubscribe requires the mutex.
func (v *Viewer) sendSubscribe(s *Subscription) {
	if v.connection != nil {
		s.offline.Store(false)
		s.hasUnsupportedCodec.Store(false)
		s.sourceDelay, s.bandwidthLimit = 0, ""
		v.connection.sendRequest(s.newRequest(protocol.RequestSubscribe))
	}
}
