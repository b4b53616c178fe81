package deterministic

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/media"
)

const (
	viewerPollInterval = 50 * time.Millisecond
	// viewerSilenceTimeout is how long a viewer stays on a paused node.
	viewerSilenceTimeout = 400 * time.Millisecond
	// viewerStandbyDelay is how long a viewer must lack frames before it follows its standby connection.
	viewerStandbyDelay = 100 * time.Millisecond
)

var viewerOptions = []fanout.Options{{}, {FurtherSeries: media.AllSeries}, {FurtherSeries: media.AllSeries, IsDecoderLimited: true}}

// viewer watches one camera for the whole run, and moves to another node when its own fails.
type viewer struct {
	camera *camera
	// process and connection are nil while the viewer is disconnected.
	process                 *process
	connection              *fanout.Viewer
	lastHeardAt, lastItemAt media.Instant
	// ignoresRedirects keeps the viewer on a node that runs.
	ignoresRedirects bool
	// isAway keeps the viewer disconnected.
	isAway bool
	// subscription resumes after the frames delivered so far.
	subscription fanout.Subscription
	// These are the capture times of the newest video and audio delivered.
	pictureCapturedAt, soundCapturedAt media.Instant
	peakPictureAge                     time.Duration
}

func newViewer(c *camera) *viewer {
	v := &viewer{camera: c, subscription: fanout.Subscription{Camera: c.id}}
	if c.sim.config.HasFurtherTracks {
		v.subscription.Options = viewerOptions[(c.sim.config.Seed+uint64(c.id))%uint64(len(viewerOptions))]
	}
	c.sim.scheduleEvery(viewerPollInterval, func() bool {
		v.pollConnection()
		return true
	})
	return v
}

func (v *viewer) getPictureAge() time.Duration { return v.camera.sim.now.Sub(v.pictureCapturedAt) }

func (v *viewer) pollConnection() {
	s := v.camera.sim
	switch {
	case v.isAway:
	case v.process == nil || v.process.node.process != v.process:
		v.connectToNode(s.drawNode())
	case v.process.node.pauses > 0:
		if s.now.Sub(v.lastHeardAt) > viewerSilenceTimeout {
			v.connectToNode(s.drawNode())
		}
	case !v.ignoresRedirects && v.connection.NeedsOtherNode():
		v.connectToNode(s.drawNode())
	case s.config.ViewersFollowQuorum && v.process.lacksQuorum && slices.ContainsFunc(s.nodes, (*node).isReadyWithQuorum):
		v.connectToNode(s.nodes[slices.IndexFunc(s.nodes, (*node).isReadyWithQuorum)])
	case s.config.ViewersFollowQuorum && !v.ignoresRedirects && s.now.Sub(v.lastItemAt) > viewerStandbyDelay && slices.ContainsFunc(s.nodes, v.isCalledBy):
		v.connectToNode(s.nodes[slices.IndexFunc(s.nodes, v.isCalledBy)])
	default:
		v.lastHeardAt = s.now
		for item, exists := v.connection.TakeItem(v.process.getNow()); exists; item, exists = v.connection.TakeItem(v.process.getNow()) {
			v.checkItem(&item)
			v.lastItemAt = s.now
			v.subscription.Epoch = item.Epoch
			v.subscription.After.Advance(item.Frame.Sequence)
			item.Frame.ReleasePayload()
		}
	}
	if v.pictureCapturedAt != 0 {
		v.peakPictureAge = max(v.peakPictureAge, v.getPictureAge())
	}
}

// isCalledBy models the notice on a standby connection to n: that node hears most of its subcluster, and misses the viewer's node.
func (v *viewer) isCalledBy(n *node) bool {
	if !n.isReady() || n.getDomain() == v.process.node.getDomain() {
		return false
	}
	isHeard := func(other *node) bool {
		state, _ := mesh.FindState(n.process.nodeStates, other.info.ID)
		return other == n || state.Reachable && !state.IsLate
	}
	subcluster := n.sim.listSubclusterNodes(n)
	return !isHeard(v.process.node) && 2*len(slices.DeleteFunc(slices.Clone(subcluster), isHeard)) < len(subcluster)
}

// isReadyWithQuorum models a 200 from /readyz without the header Fieldcam-No-Quorum.
func (n *node) isReadyWithQuorum() bool {
	return n.isReady() && !n.process.lacksQuorum
}

// isReady models a 200 from /readyz, which a process gives only once it has caught up with the control store.
func (n *node) isReady() bool {
	return n.isRunning() && n.process.watchRevision > 0 && n.process.hub.CheckHealth() == nil
}

func (v *viewer) connectToNode(n *node) {
	if !n.isReady() {
		return
	}
	if v.process != nil {
		v.process.deliverInput(v.connection.Close)
	}
	n.sim.writeTrace("viewer of camera %d connects to node %d", v.camera.id, n.info.ID)
	v.process, v.connection, v.lastHeardAt, v.lastItemAt = n.process, n.process.hub.NewViewer(func() {}), n.sim.now, n.sim.now
	v.connection.AddSubscription(n.process.getNow(), 0, v.subscription)
}
