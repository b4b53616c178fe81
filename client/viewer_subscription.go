package client

import (
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/api/live/protocol"
)

// maxLiveAge is the greatest picture age that is marked live: the promised 1.5 s, less a margin for
// showing the mark. The console uses the same value.
const maxLiveAge = 1400 * time.Millisecond

// clockOrigin is the zero of the clock that viewers report to nodes.
var clockOrigin = time.Now()

// Mark tells the user whether a feed's picture is current.
type Mark string

// The marks.
const (
	// MarkLive means that the newest decodable frame was certainly captured within the last 1.5 s.
	MarkLive Mark = "live"
	// MarkDegraded means that the picture is missing or may be older.
	MarkDegraded Mark = "degraded"
	// MarkOffline means that, in addition, the camera is out of contact or the subscription has ended.
	MarkOffline Mark = "offline"
)

// LiveFrame is a frame as a node delivered it.
type LiveFrame struct {
	Frame
	Epoch Epoch
	// Gap is the range that the node reported as missing before this frame. It is usually empty.
	Gap SequenceRange
	// EarliestCapture is a lower bound on the capture time, on this process's monotonic clock.
	EarliestCapture time.Time
}

// Subscription is one feed of a Viewer. It lasts across reconnections.
type Subscription struct {
	viewer  *Viewer
	id      uint32
	camera  CameraID
	onFrame func(*LiveFrame)

	// liveUntil is a time.Duration since clockOrigin.
	liveUntil atomic.Int64
	offline   atomic.Bool

	// The viewer's mutex guards these fields.
	lastSequence Sequence
	decodable    bool
	err          error
}

// Mark returns the feed's mark now. A frame counts once its callback has returned.
func (s *Subscription) Mark() Mark {
	switch {
	case time.Since(clockOrigin) < time.Duration(s.liveUntil.Load()):
		return MarkLive
	case s.offline.Load():
		return MarkOffline
	default:
		return MarkDegraded
	}
}

// Err returns why the node refused or ended the subscription, or nil.
func (s *Subscription) Err() error {
	s.viewer.mutex.Lock()
	defer s.viewer.mutex.Unlock()
	return s.err
}

// Close ends the subscription. A frame that is being delivered may still reach the callback.
func (s *Subscription) Close() {
	v := s.viewer
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.subscriptions[s.id] != nil && v.connection != nil {
		v.connection.sendRequest(protocol.Request{Type: protocol.RequestUnsubscribe, Subscription: s.id})
	}
	delete(v.subscriptions, s.id)
}

// deliverFrame passes frame to the subscription with that id, if it is still open.
func (v *Viewer) deliverFrame(id uint32, frame *LiveFrame) {
	v.mutex.Lock()
	s := v.subscriptions[id]
	if s == nil {
		v.mutex.Unlock()
		return
	}
	s.decodable = frame.IsKeyframe() || s.decodable && frame.Sequence == s.lastSequence+1
	s.lastSequence = max(s.lastSequence, frame.Sequence)
	v.epochs[s.camera] = max(v.epochs[s.camera], frame.Epoch)
	isPicture := s.decodable && frame.Track == TrackVideo
	v.mutex.Unlock()

	liveUntil := frame.EarliestCapture.Sub(clockOrigin) + maxLiveAge
	s.onFrame(frame)
	if isPicture {
		s.liveUntil.Store(int64(liveUntil))
	}
}
