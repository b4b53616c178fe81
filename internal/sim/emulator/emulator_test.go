package emulator

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/scenario"
	"example.com/fieldcam/internal/wire"
)

const (
	millisecond = media.Instant(time.Millisecond)
	testTimeout = 30 * time.Second
)

// fixture is one modem, with 1,000 bytes per ms and 300 ms of delay, in front of three UDP sockets.
// Tests advance its loop tick by tick, so they do not depend on real time.
type fixture struct {
	*testing.T
	loop  *loop
	modem *modem
	port  bond.PortIndex
	nodes []*net.UDPConn
	// received carries what the sockets read.
	received chan receivedDatagram
}

type receivedDatagram struct {
	node   int
	source netip.AddrPort
}

func newFixture(t *testing.T, isDirect bool, pathFields, events string) *fixture {
	spec, err := scenario.Parse([]byte(`{"warmup_s": 0, "duration_s": 9, "events": [` + events + `], "cameras": [{"group": "g", "count": 1,
		"paths": [{"kbps": 8000, "delay_ms": 300, "jitter_ms": 0, "loss": 0` + pathFields + `}]}]}`))
	require.NoError(t, err)
	f := &fixture{T: t, received: make(chan receivedDatagram, 1000)}
	config := Config{DirectLanding: isDirect}
	for index := range 3 {
		node, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		require.NoError(t, err)
		t.Cleanup(func() { node.Close() })
		f.nodes, config.Nodes = append(f.nodes, node), append(config.Nodes, node.LocalAddr().(*net.UDPAddr).AddrPort())
		go func() {
			for buffer := make([]byte, 2000); ; {
				_, source, err := node.ReadFromUDPAddrPort(buffer)
				if err != nil {
					return
				}
				f.received <- receivedDatagram{index, source}
			}
		}()
	}
	emulator := New(config)
	device := emulator.AddDevice(DeviceConfig{Plan: plan.Build(spec).Cameras[0]})
	device.loop, err = newLoop(emulator, media.Now())
	require.NoError(t, err)
	t.Cleanup(func() { device.loop.network.(loopbackNetwork).Close() })
	f.loop, f.modem = device.loop, &device.modems[0]
	return f
}

// sendPacket gives the modem 1,000 bytes addressed to node 1.
func (f *fixture) sendPacket(now media.Instant) bool {
	buffer := f.loop.allocateBuffer()
	return f.modem.send(now, buffer, &core.Datagram{Port: f.port, Address: f.nodes[1].LocalAddr().String(), Payload: buffer[:972]})
}

// runUplink runs the ticks [start, start+400 ms), and returns the tick at which each packet left.
func (f *fixture) runUplink(start media.Instant) (ticks []media.Instant) {
	for tick := start; tick < start+400*millisecond; tick += tickInterval {
		require.NoError(f, f.loop.sendToNodes(tick))
		for range f.loop.duePackets {
			ticks = append(ticks, tick)
		}
	}
	return ticks
}

func (f *fixture) waitForDatagram() receivedDatagram {
	select {
	case datagram := <-f.received:
		return datagram
	case <-time.After(testTimeout):
		require.FailNow(f, "no datagram arrived")
		return receivedDatagram{}
	}
}

func (f *fixture) exchangePacket(now media.Instant) receivedDatagram {
	require.True(f, f.sendPacket(now))
	f.runUplink(now)
	return f.waitForDatagram()
}

func TestUplinkSendsAtModelledArrivalTimes(t *testing.T) {
	f := newFixture(t, true, `, "duplicate": 1`, "")
	for range 3 {
		require.True(t, f.sendPacket(0))
	}
	assert.Equal(t, []media.Instant{301 * millisecond, 302 * millisecond, 303 * millisecond}, f.runUplink(0))
	for range 6 {
		assert.Equal(t, 1, f.waitForDatagram().node)
	}
}

func TestNewAddressesLandOnAvailableNodes(t *testing.T) {
	f := newFixture(t, false, "", "")
	first := f.exchangePacket(0)
	f.loop.emulator.SetNodeAvailable(first.node, false)
	assert.Equal(t, first, f.exchangePacket(0), "an address in use keeps its node")
	sources, nodeCounts := map[netip.AddrPort]bool{}, map[int]int{}
	for range 60 {
		f.port++
		datagram := f.exchangePacket(0)
		sources[datagram.source] = true
		nodeCounts[datagram.node]++
	}
	assert.Len(t, sources, 60)
	f.sendPacket(media.Instant(bond.OldPortLifetime))
	assert.Len(t, f.loop.modems, 1)
	assert.InDeltaMapValues(t, map[int]int{(first.node + 1) % 3: 30, (first.node + 2) % 3: 30}, nodeCounts, 12)
}

func TestRepliesReachOnlyCurrentAndPreviousAddressAfterDelay(t *testing.T) {
	f := newFixture(t, false, "", `{"at_s": 1, "type": "link_outage", "duration_s": 1}`)
	beforeOutage := f.exchangePacket(0)
	assert.False(t, f.sendPacket(1500*millisecond))
	previous := f.exchangePacket(2000 * millisecond)
	f.port++
	current := f.exchangePacket(2000 * millisecond)

	f.loop.origin -= 3000 * millisecond
	earliest := f.loop.readClock()
	for index, datagram := range []receivedDatagram{beforeOutage, previous, current} {
		_, err := f.nodes[0].WriteToUDPAddrPort([]byte{byte(index)}, datagram.source)
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool {
		f.loop.receiveFromNodes(0)
		return len(f.modem.device.downlink) >= 2
	}, testTimeout, time.Millisecond)
	var delivered []byte
	for _, p := range f.modem.device.downlink {
		assert.GreaterOrEqual(t, p.arrival, earliest+299*millisecond)
		assert.LessOrEqual(t, p.arrival, f.loop.readClock()+300*millisecond)
		delivered = append(delivered, p.data[:p.size]...)
	}
	assert.ElementsMatch(t, []byte{1, 2}, delivered)
}

func TestBatchedAgentSendsAtTheSameTicks(t *testing.T) {
	listSendTicks := func(batchDelay time.Duration) (ticks []media.Instant) {
		f := newFixture(t, false, `, "delay_ms": 20.5`, `{"at_s": 1, "type": "camera_restart", "duration_s": 0.5}`)
		device := f.modem.device
		key := wire.NewStreamKey(1, wire.NewPrivateKey().Public(), []string{f.nodes[0].LocalAddr().String()})
		device.config.StreamKey, device.config.Source = key.Encode(), NewModelSource(device.config.Plan, media.Never)
		device.batchDelay = min(device.batchDelay, batchDelay)
		f.loop.scheduleWakeup(device.vehicle, 0, 0)
		for tick := media.Instant(0); tick < 3000*millisecond; tick += tickInterval {
			require.NoError(t, f.loop.runTick(tick))
			for range f.loop.duePackets {
				ticks = append(ticks, tick)
			}
		}
		return ticks
	}
	unbatched := listSendTicks(0)
	require.Greater(t, len(unbatched), 3)
	assert.Equal(t, unbatched, listSendTicks(time.Hour))
}

func TestSpoolFSKeepsBytesAcrossBlocksRenameAndReuse(t *testing.T) {
	disk := newSpoolFS(&blockPool{})
	defer disk.pool.close()
	for _, text := range []string{"first file", "second"} {
		data := bytes.Repeat([]byte(text), blockSize/2)
		file, err := disk.Create("open", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = io.CopyBuffer(file, io.LimitReader(bytes.NewReader(data), int64(len(data))), make([]byte, 5000))
		require.NoError(t, err)
		require.NoError(t, file.Close())
		require.NoError(t, disk.Rename("open", "sealed"))

		info, err := disk.Stat("sealed")
		require.NoError(t, err)
		assert.EqualValues(t, len(data), info.Size())
		file, err = disk.Open("sealed")
		require.NoError(t, err)
		actual, err := io.ReadAll(file)
		require.NoError(t, err)
		assert.Equal(t, data, actual)
		require.NoError(t, file.Close())
		require.NoError(t, disk.Remove("sealed"))
		assert.Empty(t, disk.contents)
	}
}

func TestSpoolFSReadsBackAnOverwrittenReserveFile(t *testing.T) {
	disk := newSpoolFS(&blockPool{})
	defer disk.pool.close()
	writeFile := func(file vfs.File, err error) func(data []byte) {
		return func(data []byte) {
			require.NoError(t, err)
			_, err = file.Write(data)
			require.NoError(t, errors.Join(err, file.Close()))
		}
	}
	writeFile(disk.Create("reserve", vfs.WriteCategoryUnspecified))(make([]byte, headSize))
	require.NoError(t, disk.Rename("reserve", "events"))
	expected := bytes.Repeat([]byte("alert"), headSize)
	writeFile(disk.OpenReadWrite("events", vfs.WriteCategoryUnspecified))(slices.Clone(expected))
	file, err := disk.Open("events")
	require.NoError(t, err)
	actual, err := io.ReadAll(file)
	require.NoError(t, err)
	assert.Equal(t, expected, actual)
}
