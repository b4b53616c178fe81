package live

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/time/rate"

	"example.com/fieldcam/internal/api/live/protocol"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/eventloop"
	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/prefetch"
)

const (
	// Requests per second of each type but ack, and their burst. They write audit entries or messages to the owner.
	requestRate  = 100
	requestBurst = 4 * protocol.MaxSubscriptions
	// stallTimeout closes a connection whose viewer has answered no ack request, or read nothing, for that long.
	stallTimeout = 20 * time.Second
)

// feed is one subscription, with the state that the viewer was last told.
type feed struct {
	camera media.CameraID
	state  feedState
	// admitFrame is from Access.NewFrameFilter, or nil.
	admitFrame func(*fanout.Item) bool
}

// session is one connection.
type session struct {
	handler *Handler
	access  Access
	conn    *websocket.Conn
	socket  Socket
	// frameTask sends new frames. replyTask does the same in the tick of a request or of timerTask.
	frameTask, replyTask, timerTask *eventloop.Task
	synchronizations                sync.WaitGroup

	mutex     sync.Mutex // Guards the remaining fields, and is taken before the locks of the hub.
	isStopped bool
	writeErr  error
	writer    recordWriter
	meter     capacityMeter
	clock     viewerClock
	longLink  longLink

	viewer   *fanout.Viewer
	feeds    map[fanout.SubscriptionID]*feed
	limiters map[protocol.RequestType]*rate.Limiter

	unconfirmed     map[fanout.SubscriptionID]*unconfirmedFeed
	isSynchronizing bool

	addresses, standbyAddresses            []string
	standby                                standbyState
	followsMoves                           bool
	nextMoveAt, nextLimitRedirectAt        media.Instant
	refreshedAt, noticesDueAt, ackDeadline media.Instant
	// redirectAt is media.Never while this node can serve every feed.
	redirectAt media.Instant
}

func newSession(handler *Handler, conn *websocket.Conn, hijacker *attachingHijacker, access Access) *session {
	s := &session{
		handler:     handler,
		access:      access,
		conn:        conn,
		socket:      hijacker.socket,
		writer:      recordWriter{stream: hijacker.stream, window: newWindow()},
		feeds:       map[fanout.SubscriptionID]*feed{},
		unconfirmed: map[fanout.SubscriptionID]*unconfirmedFeed{},
		limiters:    map[protocol.RequestType]*rate.Limiter{},
		redirectAt:  media.Never,
	}
	for _, requestType := range []protocol.RequestType{protocol.RequestSubscribe, protocol.RequestUpdate, protocol.RequestUnsubscribe, protocol.RequestStandby} {
		s.limiters[requestType] = rate.NewLimiter(requestRate, requestBurst)
	}
	hijacker.libraryOutput.Reset(controlWriter{s})
	loop := handler.config.Loop
	s.frameTask = loop.NewTask(eventloop.PhaseViewerWrite, s.pollFrames).WithState(s)
	s.replyTask = loop.NewTask(eventloop.PhaseUrgentWrite, s.pollFrames)
	s.timerTask = loop.NewTask(eventloop.PhaseViewerTimer, s.pollTimers).WithState(s)
	s.viewer = handler.config.Hub.NewViewer(s.frameTask.Schedule)
	return s
}

// run serves the connection, closes it, and returns why it ended.
func (s *session) run(ctx context.Context) error {
	stop := context.AfterFunc(ctx, func() { s.socket.Close() })
	defer stop()
	readErr := s.socket.RunReader(eventloop.PhaseViewerRead, s.readRequests)
	_ = s.conn.CloseNow()
	s.synchronizations.Wait()
	return cmp.Or(s.writeErr, readErr)
}

func (s *session) startWrites() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := media.Now()
	s.refreshAccess(now)
	// This request measures the round trip before any frame is queued.
	s.writer.writeAckRequest(now)
	s.prepareSlowStart(now)
	s.writer.lastWriteAt, s.noticesDueAt, s.ackDeadline = now, now.Add(protocol.HeartbeatInterval), now.Add(stallTimeout)
	s.replyTask.Schedule()
	s.timerTask.Schedule()
}

func (s *session) stopWrites() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStopped = true
	s.setStandby(0)
	for id := range s.feeds {
		s.closeFeed(id)
	}
}

// failConnection makes run return err.
func (s *session) failConnection(err error) {
	s.isStopped, s.writeErr = true, err
	s.socket.Close()
}

func (s *session) pollTimers() (hasBacklog bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopped {
		return false
	}
	now, lead := media.Now(), eventloop.PhaseViewerTimer.Interval()
	stalledAt := min(s.ackDeadline, s.writer.lastWriteAt.Add(stallTimeout))
	switch {
	case now >= stalledAt:
		s.failConnection(fmt.Errorf("the viewer has acknowledged or read nothing for %s", stallTimeout))
	case s.standby.primary != 0:
		s.pollStandby(now)
		s.timerTask.ScheduleAt(min(stalledAt, s.writer.lastWriteAt.Add(protocol.StandbyInterval)))
	default:
		if now.Add(lead) >= s.noticesDueAt {
			s.noticesDueAt = now.Add(s.writeNotices(now))
			s.replyTask.Schedule()
		}
		s.timerTask.ScheduleAt(s.noticesDueAt.Add(-lead))
	}
	return false
}

// pollFrames makes at most one system call, so that the GOP of a joining viewer does not delay the others.
func (s *session) pollFrames() (hasBacklog bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopped {
		return false
	}
	prefetch.Value(s.viewer)
	prefetch.Pointee(s.socket)
	prefetch.Pointee(s.writer.stream)
	now := media.Now()
	isBlocked, err := s.socket.WriteBatch(func() error {
		s.queueFrames(now)
		hasBacklog = s.writer.isFull()
		return s.writer.sendMessages(now)
	})
	switch {
	case err != nil:
		s.failConnection(err)
	case isBlocked:
		s.frameTask.Schedule()
	}
	return hasBacklog && !isBlocked
}

// queueFrames takes as many frames as the window and one write allow.
func (s *session) queueFrames(now media.Instant) {
	for s.writer.window.isOpen(now) && !s.writer.isFull() {
		item, found := s.viewer.TakeItem(now)
		if !found {
			s.padSlowStart(now)
			s.probeCapacity(now)
			break
		}
		s.handler.takenBytes.Add(int64(len(item.Frame.Payload)))
		sourceDelay := item.SourceDelay.Duration()
		if item.HasNewSourceDelay {
			s.writer.writeNotice(protocol.Notice{
				Type: protocol.NoticeSourceDelay, Subscription: item.Subscription, DelayMs: sourceDelay.Milliseconds(),
			})
		}
		if s.access.NewFrameFilter != nil {
			filtered := item // A pointer into item would cost every viewer an allocation for each frame.
			if !s.feeds[item.Subscription].admitFrame(&filtered) {
				filtered.Frame.ReleasePayload()
				continue
			}
			item = filtered
		}
		s.writer.writeFrame(now, &protocol.Frame{
			Frame: item.Frame, Subscription: item.Subscription, Epoch: item.Epoch, Gap: item.Gap,
			EarliestCapture: s.clock.earliestReading(item.EarliestCapture.Add(-sourceDelay)),
		})
	}
}

// probeCapacity fills a connection that has no frame to send with padding, if a probe is in progress or due.
func (s *session) probeCapacity(now media.Instant) {
	w := &s.writer.window
	if s.meter.isProbeDue(now) {
		if capacity := s.viewer.UsefulCapacity(now); capacity > 0 {
			s.meter.startProbe(now, w, capacity)
		}
	}
	for s.meter.needsPadding(now, w) && !s.writer.isFull() {
		s.writer.writePadding(now)
	}
	// If a frame completed the probe, a later request would include idle time and discard the sample.
	if !s.meter.isProbing(w) && w.lastRequest.offset < s.meter.probeEnd {
		s.writer.writeAckRequest(now)
	}
	w.wasIdle = w.wasIdle || !s.meter.isProbing(w)
}

func (s *session) handleRequest(request receivedRequest) error {
	if len(s.writer.parts) > maxUnsentParts {
		return invalidRequestError("too many requests whose answers were not read")
	}
	if limiter := s.limiters[request.Type]; limiter != nil && !limiter.Allow() {
		return invalidRequestError(fmt.Sprintf("more than %d %s requests per second", requestRate, request.Type))
	}
	s.clock.addSample(request.receivedAt, request.Clock)
	switch request.Type {
	case protocol.RequestAck:
		read, wasRequested := s.writer.window.handleAck(request.receivedAt)
		if !wasRequested {
			return invalidRequestError("ack without an ack request")
		}
		s.ackDeadline = request.receivedAt.Add(stallTimeout)
		s.adaptToRoundTrip(request.receivedAt)
		if s.meter.addTransfer(request.receivedAt, read, &s.writer.window) {
			s.viewer.SetCapacity(request.receivedAt, s.meter.capacity)
		}
	case protocol.RequestUpdate:
		s.updateFeed(request)
	case protocol.RequestSubscribe:
		s.followsMoves = request.FollowsMoves
		s.setStandby(0)
		s.subscribe(request)
	case protocol.RequestStandby:
		if request.Node != 0 && len(s.feeds)+len(s.unconfirmed) > 0 {
			return invalidRequestError("standby on a connection that has subscriptions")
		}
		s.setStandby(mesh.NodeID(request.Node))
	case protocol.RequestUnsubscribe:
		s.closeFeed(request.Subscription)
	default:
		return invalidRequestError(`request type is not "subscribe", "update", "unsubscribe", "standby" or "ack"`)
	}
	return nil
}

func parseOptions(request *protocol.Request) fanout.Options {
	return fanout.Options{
		FurtherSeries: request.AcceptedSeries(), IsDecoderLimited: request.DecoderLimited, IsKeyframesOnly: request.KeyframesOnly,
		Codecs: media.ParseVideoCodecSet(request.Codecs),
	}
}

func (s *session) openFeed(request receivedRequest) error {
	if limit := cmp.Or(s.access.MaxSubscriptions, protocol.MaxSubscriptions); len(s.feeds) >= limit {
		return fmt.Errorf("the connection has reached its limit of %d subscriptions", limit)
	}
	if err := s.access.Authorize(request.Camera); err != nil {
		return err
	}
	s.closeFeed(request.Subscription)
	s.meter.startedAt = cmp.Or(s.meter.startedAt, request.receivedAt)
	s.viewer.AddSubscription(request.receivedAt, request.Subscription, fanout.Subscription{
		Options:      parseOptions(&request.Request),
		Camera:       request.Camera,
		Epoch:        request.Epoch,
		After:        request.LastSequences(),
		IsOnLowRate:  request.OnLowRate,
		IsGuest:      s.access.NewFrameFilter != nil,
		SlowStartEnd: s.getSlowStartEnd(),
	})
	s.feeds[request.Subscription] = &feed{camera: request.Camera}
	if s.access.NewFrameFilter != nil {
		s.feeds[request.Subscription].admitFrame = s.access.NewFrameFilter(request.LastSequences())
	}
	s.handler.feedCount.Add(1)
	s.access.OnView(request.Camera)
	return nil
}

func (s *session) closeFeed(id fanout.SubscriptionID) {
	delete(s.unconfirmed, id)
	f := s.feeds[id]
	if f == nil {
		return
	}
	s.viewer.Unsubscribe(id)
	delete(s.feeds, id)
	s.handler.feedCount.Add(-1)
	s.access.OnViewEnd(f.camera)
}

func (s *session) endFeed(id fanout.SubscriptionID, reason error) {
	s.closeFeed(id)
	s.writer.writeNotice(protocol.Notice{Type: protocol.NoticeEnded, Subscription: id, Message: reason.Error()})
}
