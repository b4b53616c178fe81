package core

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/agenttest"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	stepInterval  = 5 * time.Millisecond
	frameInterval = 40 * time.Millisecond
	gopLength     = 25
	payloadMarker = "plaintext picture "
)

// capturedFrame is what the test knows about one frame. Its payload starts with its index in
// fixture.frames.
type capturedFrame struct {
	payload    []byte
	capturedAt media.Instant
	liveAt     media.Instant // zero unless it arrived live
	received   *media.Frame  // nil until it arrives
}

type flight struct {
	arrivesAt media.Instant
	toOwner   bool
	isStale   bool
	path      int
	port      bond.PortIndex
	datagram  []byte
}

// fixture runs a Core against an Owner in virtual time.
type fixture struct {
	t      *testing.T
	now    media.Instant
	owner  *agenttest.Owner
	core   *Core
	config Config
	disk   *vfs.MemFS

	delays         []time.Duration // one-way, by path
	isOffline      bool
	isCapturing    bool
	deadAddresses  []string
	wallClockError time.Duration
	payloadSize    int
	// isRelayed, if set, reports whether a datagram lands on another node than the owner.
	isRelayed       func(Datagram) bool
	ownerQueryCount int
	// editFlight, if set, may delay each datagram, or drop it by returning false.
	editFlight func(*flight) bool
	// bind is set by startRoutedRun.
	bind *testBind
	// answerHello, if set, answers in place of the owner.
	answerHello func(wire.Hello) wire.Welcome

	// staleOwner, if set, gets the datagrams that reachesStaleOwner selects.
	staleOwner         *agenttest.Owner
	reachesStaleOwner  func(Datagram) bool
	dropsStaleWelcomes bool

	flights      []flight
	frames       []capturedFrame
	bySequence   map[media.Sequence]int
	otherFrames  map[media.Sequence]media.Frame
	sessions     []SessionInfo
	refusals     []error
	durableCount int
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{
		t: t, now: media.Instant(time.Hour), owner: agenttest.NewOwner(t, "a:1", "b:1", "c:1"), disk: vfs.NewCrashableMem(),
		delays: []time.Duration{30 * time.Millisecond, 50 * time.Millisecond}, isCapturing: true, payloadSize: 1500,
		bySequence:  make(map[media.Sequence]int),
		otherFrames: make(map[media.Sequence]media.Frame),
	}
	f.owner.Origin, f.owner.OnFrame = media.NewTimestamp(time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)), f.recordFrame
	f.config = Config{Key: f.owner.Key.Encode(), Directory: "state/spool", MinBitrate: 100_000, MaxBitrate: 1_500_000, Observer: Observer{
		OnSession: func(_ media.Instant, session SessionInfo) { f.sessions = append(f.sessions, session) },
		OnRefusal: func(_ media.Instant, reason error) { f.refusals = append(f.refusals, reason) },
		OnDurable: func(media.Instant, FrameID, media.Sequence, media.Epoch) { f.durableCount++ },
	}}
	return f
}

// startRun abandons the previous run, as a crash does, and starts another on f.disk.
func (f *fixture) startRun() {
	f.config.FS, f.config.PathCount, f.config.WallClock = f.disk, len(f.delays), f.owner.ToClusterTime(f.now).Add(f.wallClockError)
	var err error
	f.core, err = New(f.now, f.config)
	require.NoError(f.t, err)
}

func (f *fixture) recordFrame(now media.Instant, delivery media.Delivery) {
	if delivery.Track != media.TrackVideo {
		f.otherFrames[delivery.Sequence] = delivery.Frame
		return
	}
	index := int(binary.BigEndian.Uint32(delivery.Payload))
	frame := &f.frames[index]
	require.True(f.t, bytes.Equal(frame.payload, delivery.Payload), "frame %d is corrupt", index)
	if previous, exists := f.bySequence[delivery.Sequence]; exists {
		require.Equal(f.t, previous, index, "sequence %d names two frames", delivery.Sequence)
	}
	if f.bySequence[delivery.Sequence], frame.received = index, &delivery.Frame; delivery.Live {
		frame.liveAt = now
	}
}

func (f *fixture) advanceTime(duration time.Duration) {
	buffer := make([]byte, MaxDatagramSize)
	for end := f.now.Add(duration); f.now < end; f.now = f.now.Add(stepInterval) {
		hasEvent := f.deliverDatagrams()
		if f.isCapturing && f.now.Sub(0)%frameInterval == 0 {
			f.captureFrame()
			hasEvent = true
		}
		if hasEvent || f.now >= f.core.Deadline() {
			f.pollCore(buffer)
		}
		if f.pollOwner(f.owner); f.staleOwner != nil {
			f.pollOwner(f.staleOwner)
		}
	}
}

func (f *fixture) pollOwner(owner *agenttest.Owner) {
	owner.Poll(f.now, func(port uint32, datagram []byte) {
		if header, _ := wire.ParseHeader(datagram); owner == f.owner || !f.dropsStaleWelcomes || header.Type != wire.TypeWelcome {
			f.sendDatagram(false, int(header.Path), bond.PortIndex(port), datagram)
		}
	})
}

func (f *fixture) pollCore(buffer []byte) {
	if f.bind != nil {
		f.core.SendDatagrams(f.now, buffer)
	}
	for datagram, ok := f.core.NextDatagram(f.now, buffer); ok; datagram, ok = f.core.NextDatagram(f.now, buffer) {
		if header, _ := wire.ParseHeader(datagram.Payload); header.Type == wire.TypeOwnerQuery {
			if f.ownerQueryCount++; f.isRelayed != nil && f.isRelayed(datagram) {
				continue
			}
		}
		if !slices.Contains(f.deadAddresses, datagram.Address) {
			f.sendDatagram(true, datagram.Path, datagram.Port, bytes.Clone(datagram.Payload))
			if f.staleOwner != nil && !f.isOffline {
				f.flights[len(f.flights)-1].isStale = f.reachesStaleOwner(datagram)
			}
		}
	}
	require.True(f.t, f.core.Deadline() > f.now, "a drained core must not ask for another poll at once")
}

func (f *fixture) captureFrame() {
	payload := binary.BigEndian.AppendUint32(nil, uint32(len(f.frames)))
	payload = append(payload, bytes.Repeat([]byte(payloadMarker), f.payloadSize/len(payloadMarker))...)
	_, err := f.core.Capture(f.now, Sample{Keyframe: len(f.frames)%gopLength == 0, Captured: f.now, Payload: payload})
	require.NoError(f.t, err)
	f.frames = append(f.frames, capturedFrame{payload: payload, capturedAt: f.now})
}

func (f *fixture) sendDatagram(toOwner bool, path int, port bond.PortIndex, datagram []byte) {
	if sent := (flight{f.now.Add(f.delays[path]), toOwner, false, path, port, datagram}); !f.isOffline && (f.editFlight == nil || f.editFlight(&sent)) {
		f.flights = append(f.flights, sent)
	}
}

// deliverDatagrams reports whether any datagram reached the core.
func (f *fixture) deliverDatagrams() (reachedCore bool) {
	flights := f.flights
	f.flights = nil
	for _, next := range flights {
		switch {
		case next.arrivesAt > f.now:
			f.flights = append(f.flights, next)
		case next.isStale:
			f.staleOwner.HandleDatagram(f.now, uint32(next.port), next.datagram)
		case next.toOwner && f.answerHello != nil:
			handshake, err := f.owner.ReadHello(next.datagram)
			require.NoError(f.t, err, "the agent must start no session")
			_, err = handshake.Answer(f.answerHello(handshake.Hello))
			require.NoError(f.t, err)
			f.sendDatagram(false, next.path, next.port, handshake.AppendWelcome(nil, wire.PathID(next.path)))
		case next.toOwner:
			f.owner.HandleDatagram(f.now, uint32(next.port), next.datagram)
		default:
			f.core.HandleDatagram(f.now, next.path, next.port, next.datagram)
			reachedCore = true
		}
	}
	return reachedCore
}

// drainSpool stops capturing, goes online and waits until the spool is empty.
func (f *fixture) drainSpool() {
	f.t.Helper()
	f.isCapturing, f.isOffline = false, false
	for timeout := f.now.Add(2 * time.Minute); f.core.PendingFrames() > 0; f.advanceTime(time.Second) {
		require.Less(f.t, f.now, timeout, "%d frames are still pending", f.core.PendingFrames())
	}
}

// listMissing returns the indexes of the frames that never reached the owner.
func (f *fixture) listMissing() []int {
	var missing []int
	for index, frame := range f.frames {
		if frame.received == nil {
			missing = append(missing, index)
		}
	}
	return missing
}

func (f *fixture) requireAllLive(maxDelay time.Duration) {
	f.t.Helper()
	for index, frame := range f.frames {
		require.NotZero(f.t, frame.liveAt, "frame %d did not arrive live", index)
		require.LessOrEqual(f.t, frame.liveAt.Sub(frame.capturedAt), maxDelay, "frame %d", index)
	}
}
