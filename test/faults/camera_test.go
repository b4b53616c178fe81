package faults

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
)

const gopLength = 5

// workload describes what each camera of a test captures.
type workload struct {
	frameInterval time.Duration
	payloadSize   int
	// onDurable, if set, receives each acknowledgement, with the frame's index in its run.
	onDurable func(camera client.CameraID, sequence media.Sequence, index uint32)
}

var lightWorkload = workload{frameInterval: 100 * time.Millisecond, payloadSize: 16}

// newPayload returns index followed by bytes that depend only on camera and index.
func (w workload) newPayload(camera client.CameraID, index uint32) []byte {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(camera)<<32|uint64(index))
	payload := make([]byte, w.payloadSize)
	_, _ = rand.NewChaCha8(seed).Read(payload) // ChaCha8 never fails.
	binary.BigEndian.PutUint32(payload, index)
	return payload
}

// testCamera is a real agent core on one loopback socket, and what one viewer has received of it.
// Each payload starts with the frame's index among all of the camera's captures.
type testCamera struct {
	workload
	id           client.CameraID
	key          string
	spool        vfs.FS
	subscription *client.Subscription
	// stopAgent ends the current run and waits for it.
	stopAgent func()

	mutex sync.Mutex
	state cameraState
}

type cameraState struct {
	isCaptureStopped bool
	capturedCount    uint32
	pendingCount     int
	refusal          error
	// viewedCount is one more than the index of the newest frame that the viewer has.
	viewedCount  uint32
	lastSequence media.Sequence
	epoch        media.Epoch
	// timeUncertainty bounds the error in the capture time of the newest frame that the viewer has.
	timeUncertainty time.Duration
}

func (c *testCamera) updateState(update func(*cameraState)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update(&c.state)
}

func (c *testCamera) getState() (state cameraState) {
	c.updateState(func(current *cameraState) { state = *current })
	return state
}

// startAgent ends the current run, if any, and starts one with key on the same spool.
func (c *testCamera) startAgent(t *testing.T, key string) {
	c.stopAgent()
	c.key = key
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	agent, err := core.New(media.Now(), core.Config{
		Key:        key,
		FS:         c.spool,
		Directory:  "/spool",
		SpoolLimit: 1 << 30,
		PathCount:  1,
		MaxBitrate: 100_000,
		WallClock:  media.NewTimestamp(time.Now()),
		Observer: core.Observer{
			OnRefusal: func(_ media.Instant, reason error) { c.updateState(func(s *cameraState) { s.refusal = reason }) },
			OnDurable: func(_ media.Instant, frame core.FrameID, sequence media.Sequence, _ media.Epoch) {
				if c.onDurable != nil {
					c.onDurable(c.id, sequence, frame.Index)
				}
			},
		},
	})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		c.runAgent(ctx, t, agent, socket)
		assert.NoError(t, agent.Close())
		assert.NoError(t, socket.Close())
	})
	c.stopAgent = func() { cancel(); group.Wait() }
	t.Cleanup(c.stopAgent)
}

func (c *testCamera) runAgent(ctx context.Context, t *testing.T, agent *core.Core, socket *net.UDPConn) {
	buffer := make([]byte, core.MaxDatagramSize)
	// Without a load balancer, one socket serves all ports, and a node's address identifies the port.
	ports := map[netip.AddrPort]bond.PortIndex{}
	for captureAt := media.Now(); ctx.Err() == nil; {
		now := media.Now()
		if now >= captureAt {
			captureAt = now.Add(c.frameInterval)
			c.updateState(func(s *cameraState) {
				if !s.isCaptureStopped {
					_, err := agent.Capture(now, core.Sample{
						Keyframe: s.capturedCount%gopLength == 0,
						Captured: now,
						Payload:  c.newPayload(c.id, s.capturedCount),
					})
					assert.NoError(t, err)
					s.capturedCount++
				}
				s.pendingCount = agent.PendingFrames()
			})
		}
		for datagram, isDue := agent.NextDatagram(now, buffer); isDue; datagram, isDue = agent.NextDatagram(now, buffer) {
			address := netip.MustParseAddrPort(datagram.Address)
			ports[address] = datagram.Port
			_, err := socket.WriteToUDPAddrPort(datagram.Payload, address)
			assert.NoError(t, err)
		}
		assert.NoError(t, socket.SetReadDeadline(time.Now().Add(max(min(agent.Deadline(), captureAt).Sub(now), time.Millisecond))))
		if size, address, err := socket.ReadFromUDPAddrPort(buffer); err == nil {
			agent.HandleDatagram(media.Now(), 0, ports[address], buffer[:size])
		}
	}
}

func (c *testCamera) checkLiveFrame(t *testing.T, frame *client.LiveFrame) {
	c.updateState(func(s *cameraState) {
		if s.lastSequence != 0 {
			assert.Equal(t, s.lastSequence+1+media.Sequence(frame.Gap.Len()), frame.Sequence, "camera %d: order or reported gap", c.id)
		}
		assert.GreaterOrEqual(t, frame.Epoch, s.epoch, "camera %d", c.id)
		s.lastSequence, s.epoch, s.viewedCount = frame.Sequence, frame.Epoch, binary.BigEndian.Uint32(frame.Payload)+1
		s.timeUncertainty = frame.TimeUncertainty
	})
}
