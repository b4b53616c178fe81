package client

import (
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/api/live/protocol"
	"example.com/fieldcam/internal/media"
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
	// MarkLive means that the displayed picture was certainly captured within the last 1.5 s.
	MarkLive Mark = "live"
	// MarkDegraded means that the picture is missing or may be older.
	MarkDegraded Mark = "degraded"
	// MarkOffline means that, in addition, the camera is out of contact or the subscription has ended.
	MarkOffline Mark = "offline"
)

// BandwidthLimit is what a feed gets while its node lacks the outgoing bandwidth for every viewer's low rate. It is otherwise empty.
type BandwidthLimit string

// The bandwidth limits.
const (
	// BandwidthKeyframes is only the keyframes of the video.
	BandwidthKeyframes BandwidthLimit = protocol.BandwidthKeyframes
	// BandwidthRefused is nothing. The subscription stays open, and starts when this node or another has room.
	BandwidthRefused BandwidthLimit = protocol.BandwidthRefused
)

// LiveFrame is a frame as a node delivered it.
type LiveFrame struct {
	Frame
	Epoch Epoch
	// Gap is the range that the node reported as missing before this frame in its series. It is usually empty.
	Gap SequenceRange
	// EarliestCapture is a lower bound on the capture time, on this process's monotonic clock.
	EarliestCapture time.Time
	// SourceDelay is the allowance in EarliestCapture for the time from the camera's sensor to its agent.
	SourceDelay time.Duration
	// IsDisplayed is set on a video frame that becomes the picture on screen. After a change of video track,
	// the frames that may be older than that picture are only decoded.
	IsDisplayed bool
	// PlayoutDelay is how long the jitter buffer holds a displayed picture or an audio frame, from the start of the callback.
	// A caller that waits for it gets smooth playback, and one that does not gets the lowest delay. The mark holds for both.
	// Wait outside the callback, with a copy of the payload: a callback that blocks delays every feed of the Viewer.
	PlayoutDelay time.Duration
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
	// hasUnsupportedCodec is the result of HasUnsupportedCodec.
	hasUnsupportedCodec atomic.Bool

	// The viewer's mutex guards these fields.
	lastSequences    media.SeriesSequences
	isDecodable      [media.SeriesCount]bool
	sourceDelay      media.SourceDelay
	playout          media.Playout
	isDecoderLimited bool
	isKeyframesOnly  bool
	bandwidthLimit   BandwidthLimit
	err              error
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

// HasUnsupportedCodec reports whether the node withholds the main video because Config.VideoCodecs lacks its codec. The
// low rate still arrives if ViewerConfig.Tracks lists it and its codec is accepted.
func (s *Subscription) HasUnsupportedCodec() bool { return s.hasUnsupportedCodec.Load() }

// GetBandwidthLimit returns the limit that the node last reported for this feed.
func (s *Subscription) GetBandwidthLimit() BandwidthLimit {
	s.viewer.mutex.Lock()
	defer s.viewer.mutex.Unlock()
	return s.bandwidthLimit
}

// SetDecoderLimited says whether the caller is too slow for this feed's main video. The node then sends the
// low rate, if the camera has one and ViewerConfig.Tracks lists it.
func (s *Subscription) SetDecoderLimited(isLimited bool) { s.setOption(&s.isDecoderLimited, isLimited) }

// SetKeyframesOnly says whether the caller needs only this feed's keyframes, as for a thumbnail. They are those of the
// low rate, if the camera has one and ViewerConfig.Tracks lists it.
func (s *Subscription) SetKeyframesOnly(isKeyframesOnly bool) {
	s.setOption(&s.isKeyframesOnly, isKeyframesOnly)
}

func (s *Subscription) setOption(option *bool, value bool) {
	v := s.viewer
	v.mutex.Lock()
	defer v.mutex.Unlock()
	*option = value
	if v.connection != nil {
		v.connection.sendRequest(s.newRequest(protocol.RequestUpdate))
	}
}

// newRequest requires the viewer's mutex.
func (s *Subscription) newRequest(requestType protocol.RequestType) protocol.Request {
	tracks := map[string]protocol.TrackRequest{}
	for _, track := range s.viewer.config.Tracks {
		if track < media.TrackCount {
			tracks[track.String()] = protocol.TrackRequest{After: s.lastSequences[track.Series()]}
		}
	}
	return protocol.Request{
		Type:           requestType,
		Subscription:   s.id,
		Camera:         s.camera,
		After:          s.lastSequences[media.SeriesMain],
		Epoch:          s.viewer.epochs[s.camera],
		Tracks:         tracks,
		Codecs:         s.viewer.client.listVideoCodecs(),
		DecoderLimited: s.isDecoderLimited,
		KeyframesOnly:  s.isKeyframesOnly,
		FollowsMoves:   true,
		OnLowRate:      s.playout.Newest().Track == TrackLowVideo,
	}
}

// recordFrame advances the subscription past frame and decides whether and when frame is played. It requires
// the viewer's mutex.
func (s *Subscription) recordFrame(frame *LiveFrame) {
	series := frame.Sequence.Series()
	s.isDecodable[series] = frame.IsKeyframe() || s.isDecodable[series] && frame.Sequence == s.lastSequences[series]+1
	s.lastSequences.Advance(frame.Sequence)
	frame.SourceDelay = s.sourceDelay.Duration()
	picture := media.Picture{
		Track:           frame.Track,
		Run:             frame.Run,
		CaptureTime:     frame.CaptureTime,
		IsTimeSettled:   frame.Flags&media.FlagEstimatedTime == 0 && frame.TimeUncertainty <= media.SettledUncertainty,
		SourceDelay:     frame.SourceDelay,
		EarliestCapture: media.Instant(frame.EarliestCapture.Sub(clockOrigin)),
		ReceivedAt:      media.Instant(time.Since(clockOrigin)),
	}
	if frame.Track == TrackAudio {
		frame.PlayoutDelay = s.playout.ScheduleAudio(picture.EarliestCapture, picture.ReceivedAt)
	} else if frame.Track.IsVideo() && s.isDecodable[series] {
		frame.PlayoutDelay, frame.IsDisplayed = s.playout.SchedulePicture(picture)
	}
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
	s.recordFrame(frame)
	v.epochs[s.camera] = max(v.epochs[s.camera], frame.Epoch)
	v.mutex.Unlock()

	liveUntil := frame.EarliestCapture.Sub(clockOrigin) + maxLiveAge
	s.onFrame(frame)
	if frame.IsDisplayed {
		// While frame waits in the jitter buffer, the picture on screen is live, as media.Playout guarantees.
		s.liveUntil.Store(int64(liveUntil))
	}
}
