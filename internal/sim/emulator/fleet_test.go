package emulator

import (
	"crypto/rand"
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/bond/receiver"
	"example.com/fieldcam/internal/eventloop/udpsocket"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/scenario"
	"example.com/fieldcam/internal/wire"
)

// fleet runs real agents on one loop, in lock step with an owner that stores nothing.
type fleet struct {
	testing.TB
	loop      *loop
	tick      media.Instant
	loopTime  time.Duration // CPU time of the loop alone.
	socket    *udpsocket.Socket
	responder *wire.Responder
	sessions  []ownerSession // By camera index.
	onFrame   func(media.Delivery)
}

type ownerSession struct {
	handshake *wire.Handshake
	session   *wire.Session
	receiver  *receiver.Receiver
	endpoints [wire.MaxPaths]udpsocket.Endpoint
	received  media.SequenceSet
}

// lockStepNetwork stamps each datagram with the fleet's tick, so that no result depends on real time.
type lockStepNetwork struct {
	network
	fleet *fleet
}

func (n lockStepNetwork) Receive() []udpsocket.Datagram {
	datagrams := n.network.Receive()
	for i := range datagrams {
		datagrams[i].ArrivedAt = n.fleet.loop.origin + n.fleet.tick
	}
	return datagrams
}

func newFleet(t testing.TB, cameraCount int, paths, events string, observer Observer) *fleet {
	const template = `{"warmup_s": 2, "duration_s": 30, "cameras": [{"group": "g", "count": %d, "paths": [%s]}], "events": [%s]}`
	spec, err := scenario.Parse(fmt.Appendf(nil, template, cameraCount, paths, events))
	require.NoError(t, err)
	sockets, err := udpsocket.Listen(udpsocket.Config{Network: "udp4", Address: "127.0.0.1:0", Count: 1, MaxDatagramSize: wire.MaxDatagramSize})
	require.NoError(t, err)
	clusterKey := wire.NewPrivateKey()
	f := &fleet{TB: t, socket: sockets[0], responder: wire.NewResponder(clusterKey, rand.Reader), sessions: make([]ownerSession, cameraCount), onFrame: func(media.Delivery) {}}
	emulator := New(Config{Nodes: []netip.AddrPort{f.socket.Address()}})
	f.loop, err = newLoop(emulator, 0)
	require.NoError(t, err)
	f.loop.network = lockStepNetwork{f.loop.network, f}
	t.Cleanup(func() {
		f.socket.Close()
		f.loop.network.Close()
		assert.NoError(t, emulator.spoolMemory.close())
	})
	for index, camera := range plan.Build(spec).Cameras {
		key := wire.NewStreamKey(media.CameraID(index+1), clusterKey.Public(), []string{f.socket.Address().String()})
		device := emulator.AddDevice(DeviceConfig{StreamKey: key.Encode(), Plan: camera, Source: NewModelSource(camera, media.Never), Observer: observer})
		device.loop = f.loop
		f.loop.scheduleWakeup(device.vehicle, 0, 0)
	}
	return f
}

func readThreadTime() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &reading)
	return time.Duration(reading.Nano())
}

func (f *fleet) runFor(duration time.Duration) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for end := f.tick.Add(duration); f.tick < end; f.tick += tickInterval {
		start := readThreadTime()
		err := f.loop.runTick(f.tick)
		f.loopTime += readThreadTime() - start
		require.NoError(f, err)
		f.loop.origin = media.Now() - f.tick
		f.receivePackets()
		if f.tick%(4*tickInterval) == 0 {
			f.sendAcks()
		}
	}
}

func (f *fleet) receivePackets() {
	buffer := make([]byte, wire.MaxDatagramSize)
	for datagrams := f.socket.Receive(); len(datagrams) > 0; datagrams = f.socket.Receive() {
		for _, datagram := range datagrams {
			header, _ := wire.ParseHeader(datagram.Data)
			s := &f.sessions[header.Camera-1]
			s.endpoints[header.Path] = datagram.From
			if header.Type == wire.TypeHello {
				if s.handshake == nil || !s.handshake.Matches(datagram.Data) {
					f.acceptHello(s, datagram.Data)
				}
				f.socket.Send(&datagram.From, s.handshake.AppendWelcome(nil, header.Path))
			} else if packet, err := s.session.Decrypt(buffer, datagram.Data); err != nil || s.receiver.HandlePacket(f.tick, packet) != nil {
				f.Fatalf("camera %d sent an invalid packet: %v", header.Camera, err)
			}
		}
	}
}

func (f *fleet) acceptHello(s *ownerSession, datagram []byte) {
	var err error
	s.handshake, err = f.responder.ReadHello(datagram)
	require.NoError(f, err)
	s.session, err = s.handshake.Answer(wire.Welcome{
		Format: wire.LatestFormat, Epoch: 1, Incarnation: media.NewIncarnation(1, 0), ClusterTime: media.NewTimestamp(time.Now()),
	})
	require.NoError(f, err)
	s.receiver = receiver.New(f.tick, receiver.Config{Budget: receiver.NewBudget(1 << 30), Deliver: func(delivery media.Delivery) {
		s.received.AddSequence(delivery.Sequence)
		f.onFrame(delivery)
	}})
}

// sendAcks sends transport acks, and durable acks twice a second.
func (f *fleet) sendAcks() {
	plaintext, sealed := make([]byte, wire.MaxPlaintextSize), make([]byte, 0, wire.MaxDatagramSize)
	for index := range f.sessions {
		s := &f.sessions[index]
		if f.tick%(500*tickInterval) == 0 {
			for _, sequences := range s.received {
				s.receiver.MarkDurable(f.tick, sequences)
			}
			s.received = nil
		}
		for s.receiver != nil && s.receiver.Deadline() <= f.tick {
			packet, ok := s.receiver.NextPacket(f.tick, plaintext)
			if !ok {
				break
			}
			datagram, _ := s.session.Encrypt(sealed, packet)
			f.socket.Send(&s.endpoints[packet.Path], datagram)
		}
	}
	f.socket.Flush()
}

func TestAgentsAreLimitedByLinkCapacity(t *testing.T) {
	var durableCount, deliveredBytes int
	observer := Observer{Observer: core.Observer{OnDurable: func(media.Instant, core.FrameID, media.Sequence, media.Epoch) { durableCount++ }}}
	f := newFleet(t, 2, `{"kbps": 300, "loss": 0}, {"kbps": 500, "loss": 0}`, "", observer)
	f.runFor(5 * time.Second)
	f.onFrame = func(delivery media.Delivery) { deliveredBytes += len(delivery.Payload) }
	f.runFor(20 * time.Second)
	kbpsPerCamera := deliveredBytes * 8 / 1000 / 20 / 2
	assert.Less(t, kbpsPerCamera, 800)
	assert.Greater(t, kbpsPerCamera, 400)
	assert.Positive(t, durableCount)
}

func TestBatchingChangesNoEventTime(t *testing.T) {
	const paths = `{"kbps": 1200, "delay_ms": 20.5, "jitter_ms": 0}, {"kbps": 900, "delay_ms": 45}`
	const events = `{"type": "link_outage", "at_s": 3, "duration_s": 2},
		{"type": "link_change", "at_s": 8, "duration_s": 3, "extra_delay_ms": 70, "capacity_factor": 0.5, "loss": 0.05},
		{"type": "camera_restart", "at_s": 20, "duration_s": 1}`
	recordEventTimes := func(batchDelay time.Duration) map[string][]media.Instant {
		times := map[string][]media.Instant{}
		record := func(kind string, now media.Instant) { times[kind] = append(times[kind], now) }
		f := newFleet(t, 1, paths, events, Observer{
			Observer:  core.Observer{OnDurable: func(now media.Instant, _ core.FrameID, _ media.Sequence, _ media.Epoch) { record("ack", now) }},
			OnCapture: func(_ core.FrameID, sample core.Sample) { record("capture", sample.Captured) },
			OnUplink:  func(now media.Instant, _ int) { record("uplink", now) },
		})
		f.onFrame = func(media.Delivery) { record("delivery", f.tick) }
		vehicle := f.loop.emulator.vehicles[0]
		vehicle.batchDelay = min(vehicle.batchDelay, batchDelay)
		f.runFor(30 * time.Second)
		for kind := range times { // The last batch ends up to MaxBatchDelay before or after f.tick.
			times[kind] = slices.DeleteFunc(times[kind], func(at media.Instant) bool { return at.Add(MaxBatchDelay) >= f.tick })
		}
		return times
	}
	expected := recordEventTimes(0)
	require.Greater(t, slices.Max(expected["ack"]), media.Instant(25*time.Second), "the restarted agent has no session")
	assert.Equal(t, expected, recordEventTimes(time.Hour))
}

func BenchmarkLoop(b *testing.B) {
	const cameraCount, path = 250, `{"walk": {"step_ms": 100, "step_kbps": 150}, "delay_ms": [30, 60]}`
	f := newFleet(b, cameraCount, path+","+path+","+path, "", Observer{})
	f.runFor(4 * time.Second)
	f.loopTime = 0
	for b.Loop() {
		f.runFor(time.Second)
	}
	b.ReportMetric(float64(f.loopTime.Microseconds())/float64(b.N*cameraCount), "loop-µs/camera-second")
}
