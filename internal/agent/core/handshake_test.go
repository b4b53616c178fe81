package core

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

func TestFramesCapturedDuringTheHandshakeArriveLive(t *testing.T) {
	f := newFixture(t)
	sent := make(map[uint32]media.Sequence)
	f.config.Observer.OnFirstSent = func(_ media.Instant, frame FrameID, sequence media.Sequence, _ media.Epoch) {
		assert.NotContains(t, sent, frame.Index)
		sent[frame.Index] = sequence
	}
	f.startRun()
	f.advanceTime(3 * time.Second)
	f.drainSpool()

	f.requireAllLive(400 * time.Millisecond)
	assert.Equal(t, len(f.frames), f.durableCount)
	for index, frame := range f.frames {
		assert.Equal(t, media.NewSequence(f.sessions[0].Incarnation, uint32(index)), frame.received.Sequence)
		assert.Equal(t, frame.received.Sequence, sent[uint32(index)])
	}
}

func TestFailoverResumesLiveVideoWithoutAGap(t *testing.T) {
	f := newFixture(t)
	f.startRun()
	f.advanceTime(2100 * time.Millisecond)
	f.isOffline = true
	f.advanceTime(500 * time.Millisecond)
	f.owner.AdvanceEpoch()
	f.isOffline = false
	f.advanceTime(2 * time.Second)
	f.drainSpool()

	f.requireAllLive(time.Second)
	require.Len(t, f.sessions, 2)
	assert.Equal(t, SessionInfo{Epoch: 2, Incarnation: f.sessions[0].Incarnation, OwnerNode: 1, OwnerProcess: 1}, f.sessions[1])
}

func TestSlowPathCausesNoSecondHandshake(t *testing.T) {
	f := newFixture(t)
	f.delays[1] = 650 * time.Millisecond
	f.startRun()
	f.advanceTime(5 * time.Second)
	assert.Len(t, f.sessions, 1)
}

func TestNewIncarnationRenumbersOnlyFramesThatWereNeverSent(t *testing.T) {
	f := newFixture(t)
	f.startRun()
	f.advanceTime(2 * time.Second)
	f.isOffline = true
	f.advanceTime(3 * time.Second)
	f.owner.RestartNodes()
	f.isOffline = false
	f.advanceTime(2 * time.Second)
	f.drainSpool()

	assert.Empty(t, f.listMissing())
	assert.Len(t, f.bySequence, len(f.frames), "no frame has two sequences")
	assert.Equal(t, media.Epoch(2), f.frames[len(f.frames)-1].received.Sequence.Incarnation().Epoch())
}

func TestLowerEpochIsRejectedEvenAfterAPowerLoss(t *testing.T) {
	f := newFixture(t)
	f.owner.EditRecord(func(r *record.Record) { r.Epoch = 4 }) // The first assignment starts epoch 5.
	f.startRun()
	f.advanceTime(time.Second)
	f.disk, f.flights = f.disk.CrashClone(vfs.CrashCloneCfg{}), nil
	var highestEpoch media.Epoch
	f.answerHello = func(hello wire.Hello) wire.Welcome {
		highestEpoch = hello.HighestEpoch
		return wire.Welcome{Format: hello.Format, Epoch: 4, Incarnation: media.NewIncarnation(4, 0)}
	}
	f.startRun()
	f.advanceTime(time.Second)

	assert.Len(t, f.sessions, 1)
	assert.Equal(t, media.Epoch(5), highestEpoch)
}

func TestSilentPathTriesTheOtherAddresses(t *testing.T) {
	f := newFixture(t)
	f.delays, f.deadAddresses = f.delays[:1], []string{"a:1", "b:1"}
	f.startRun()
	f.advanceTime(3 * time.Second)
	require.Len(t, f.sessions, 1)

	f.deadAddresses = []string{"b:1", "c:1"}
	f.advanceTime(3 * time.Second)
	f.drainSpool()
	assert.Len(t, f.sessions, 1, "a new address needs no handshake")
}

func TestAnnouncedAddressesSurviveARestart(t *testing.T) {
	f := newFixture(t)
	f.owner.Addresses = []string{"d:1"}
	f.startRun()
	f.advanceTime(time.Second)
	f.deadAddresses = f.owner.Key.Addresses
	f.startRun()
	f.advanceTime(2 * time.Second) // The owner first waits until the earlier run has been silent for 1 s.
	assert.Len(t, f.sessions, 2)
}

func TestRefusalIsReportedAndTheSpoolIsKept(t *testing.T) {
	for expected, breakKey := range map[string]func(*fixture){
		"the stream key is revoked":                      func(f *fixture) { f.owner.EditRecord(func(r *record.Record) { r.Revoked = true }) },
		"the stream key is not the camera's current key": func(f *fixture) { f.owner.RotateKey() },
		wire.RefusalUnsupportedVersion.String(): func(f *fixture) {
			f.answerHello = func(wire.Hello) wire.Welcome { return wire.Welcome{Epoch: 1, Incarnation: media.NewIncarnation(1, 0)} }
		},
		"the stream key belongs to another cluster": func(f *fixture) {
			f.config.Key = wire.NewStreamKey(f.owner.Key.Camera, wire.NewPrivateKey().Public(), f.owner.Key.Addresses).Encode()
		},
	} {
		t.Run(expected, func(t *testing.T) {
			f := newFixture(t)
			breakKey(f)
			f.startRun()
			f.advanceTime(5 * time.Second)

			require.Len(t, f.refusals, 6, "the delay between retries doubles from 125 ms")
			assert.EqualError(t, f.refusals[0], expected)
			assert.EqualError(t, f.core.Status(f.now).Refusal, expected)
			assert.Equal(t, len(f.frames), f.core.PendingFrames())
		})
	}
}

func TestStatusDescribesEachModem(t *testing.T) {
	f := newFixture(t)
	f.config.PathNames = []string{"wwan0", "wwan1"}
	f.startRun()
	f.core.SetPathUp(f.now, 1, false)
	f.advanceTime(4 * time.Second)

	modems := f.owner.Status.Agent.Modems
	require.Len(t, modems, 2)
	assert.Equal(t, "active", modems[0].State)
	assert.InDelta(t, 60, modems[0].RTTMs, 20)
	assert.InDelta(t, 350, modems[0].RateKbps, 100)
	assert.Equal(t, wire.ModemStatus{Name: "wwan1", State: "absent"}, modems[1])
}

func TestBitrateTargetFallsInAStallAndReturnsOffline(t *testing.T) {
	f := newFixture(t)
	f.startRun()
	f.advanceTime(2 * time.Second)
	f.isOffline = true
	f.advanceTime(2 * time.Second)
	assert.Equal(t, f.config.MinBitrate, f.core.BitrateTarget())
	f.advanceTime(40 * time.Second)
	assert.Equal(t, f.config.MaxBitrate, f.core.BitrateTarget())
}
