package deterministic

import (
	"time"

	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/media"
)

const (
	viewerPollInterval = 50 * time.Millisecond
	// viewerSilenceTimeout is how long a viewer stays on a paused node.
	viewerSilenceTimeout = 400 * time.Millisecond
)

// viewer watches one camera for the whole run, and moves to another node when its own fails.
type viewer struct {
	camera *camera
	// process and connection are nil while the viewer is disconnected.
	process     *process
	connection  *fanout.Viewer
	lastHeardAt media.Instant
	position    fanout.Position
	// pictureCapturedAt is the capture time of the newest frame delivered.
	pictureCapturedAt media.Instant
	peakPictureAge    time.Duration
}

func newViewer(c *camera) *viewer {
	v := &viewer{camera: c}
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
	case v.process == nil || v.process.node.process != v.process:
		v.connectToNode(s.drawNode())
	case v.process.node.pauses > 0:
		if s.now.Sub(v.lastHeardAt) > viewerSilenceTimeout {
			v.connectToNode(s.drawNode())
		}
	case v.connection.NeedsOtherNode():
		v.connectToNode(s.drawNode())
	default:
		v.lastHeardAt = s.now
		for item, exists := v.connection.TakeItem(v.process.getNow()); exists; item, exists = v.connection.TakeItem(v.process.getNow()) {
			v.checkItem(&item)
			v.position = fanout.Position{Epoch: item.Epoch, Sequence: item.Frame.Sequence}
		}
	}
	if v.position.Sequence != 0 {
		v.peakPictureAge = max(v.peakPictureAge, v.getPictureAge())
	}
}

func (v *viewer) connectToNode(n *node) {
	if !n.isRunning() || n.process.hub.IsIsolated() {
		return
	}
	if v.process != nil {
		v.process.deliverInput(v.connection.Close)
	}
	v.process, v.connection, v.lastHeardAt = n.process, n.process.hub.NewViewer(), n.sim.now
	v.connection.Subscribe(n.process.getNow(), 0, v.camera.id, v.position)
}
