package recording

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/agenttest"
	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
)

const (
	deviceStep          = 20 * time.Millisecond
	deviceFrameInterval = 100 * time.Millisecond
	devicePayloadSize   = 1000
	// deviceSpoolLimit holds about half a minute.
	deviceSpoolLimit = 320 << 10
)

// modelDevice is a real agent core and spool, connected in virtual time to real shards.
type modelDevice struct {
	t      *testing.T
	clock  *virtualClock
	owner  *agenttest.Owner
	config core.Config
	// agent is nil while the device is off.
	agent    *core.Core
	now      media.Instant
	isOnline bool
	replies  []core.Datagram
	// captureTimes has the true time of each frame. A payload starts with its index.
	captureTimes []media.Timestamp
}

func newModelDevice(t *testing.T, seed uint64, origin media.Timestamp) *modelDevice {
	d := &modelDevice{t: t, clock: newVirtualClock(origin), owner: agenttest.NewOwner(t, "node:1")}
	d.owner.Origin = origin
	d.config = core.Config{
		Key:        d.owner.Key.Encode(),
		FS:         vfs.NewMem(),
		Directory:  "spool",
		SpoolLimit: deviceSpoolLimit,
		PathCount:  1,
		MaxBitrate: 1_500_000,
		Random:     rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}),
	}
	return d
}

func (d *modelDevice) trueTime() media.Timestamp { return d.owner.ToClusterTime(d.now) }

func (d *modelDevice) advanceTime(duration time.Duration) {
	d.now = d.now.Add(duration)
	d.clock.advanceTime(duration, 0)
}

func (d *modelDevice) startAgent(wallClockError time.Duration) {
	d.config.WallClock = d.trueTime().Add(wallClockError)
	var err error
	d.agent, err = core.New(d.now, d.config)
	require.NoError(d.t, err)
}

func (d *modelDevice) stopAgent() {
	if err := d.agent.Close(); err != nil {
		require.ErrorContains(d.t, err, "could not be written", "only a full spool may fail")
	}
	d.agent, d.replies = nil, nil
}

func (d *modelDevice) runAgent(duration time.Duration, isCapturing bool) {
	buffer := make([]byte, core.MaxDatagramSize)
	for elapsed := time.Duration(0); elapsed < duration; elapsed += deviceStep {
		if isCapturing && elapsed%deviceFrameInterval == 0 {
			payload := make([]byte, devicePayloadSize)
			binary.BigEndian.PutUint32(payload, uint32(len(d.captureTimes)))
			_, err := d.agent.Capture(d.now, core.Sample{Keyframe: elapsed%time.Second == 0, Captured: d.now, Payload: payload})
			require.NoError(d.t, err)
			d.captureTimes = append(d.captureTimes, d.trueTime())
		}
		d.exchangeDatagrams(buffer)
		d.advanceTime(deviceStep)
	}
}

func (d *modelDevice) exchangeDatagrams(buffer []byte) {
	for _, reply := range d.replies {
		if d.isOnline {
			d.agent.HandleDatagram(d.now, 0, reply.Port, reply.Payload)
		}
	}
	d.replies = nil
	for datagram, ok := d.agent.NextDatagram(d.now, buffer); ok; datagram, ok = d.agent.NextDatagram(d.now, buffer) {
		if d.isOnline {
			d.owner.HandleDatagram(d.now, uint32(datagram.Port), datagram.Payload)
		}
	}
	d.owner.Poll(d.now, func(port uint32, datagram []byte) {
		d.replies = append(d.replies, core.Datagram{Port: bond.PortIndex(port), Payload: datagram})
	})
}
