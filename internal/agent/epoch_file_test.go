package agent

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/agenttest"
	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

// connectAndCrash runs a camera against owner for 2 s of virtual time, and returns the epoch that it has joined. It then
// abandons the camera and undoes its writes to the spool, like a crash while the disk stalls.
func connectAndCrash(t *testing.T, spoolDirectory string, owner *agenttest.Owner) media.Epoch {
	loop := &eventLoop{config: Config{SpoolDirectory: spoolDirectory, Logger: slog.New(slog.DiscardHandler)}, diskJobs: make(chan func(media.Instant), 1)}
	c, err := loop.openCamera(config.Camera{Key: owner.Key.Encode(), MaxBitrateKbps: 1500}, owner.Key)
	require.NoError(t, err)
	t.Cleanup(func() { c.epochFile.close(true) })
	statePath := filepath.Join(spoolDirectory, "state.0")
	state, err := os.ReadFile(statePath)
	require.NoError(t, err)
	buffer, start := make([]byte, core.MaxDatagramSize), readClock()
	for now := start; now.Sub(start) < 2*time.Second; now = now.Add(5 * time.Millisecond) {
		for datagram, ok := c.core.NextDatagram(now, buffer); ok; datagram, ok = c.core.NextDatagram(now, buffer) {
			owner.HandleDatagram(now, uint32(datagram.Port), datagram.Payload)
		}
		owner.Poll(now, func(port uint32, datagram []byte) { c.core.HandleDatagram(now, 0, bond.PortIndex(port), datagram) })
	}
	for range loop.runningJobCount {
		<-loop.diskJobs
	}
	require.NoError(t, os.WriteFile(statePath, state, 0o600))
	require.NoError(t, c.spoolLock.Close())
	return c.core.Status(start).Session.Epoch
}

func TestEpochSurvivesACrashWhileTheSpoolDiskStalls(t *testing.T) {
	spoolDirectory, owner := t.TempDir(), agenttest.NewOwner(t, "127.0.0.1:1")
	joinEpoch := func(epoch media.Epoch) media.Epoch {
		pair := *owner                                                  // Its nodes have not started, so the copies share only the keys.
		pair.EditRecord(func(r *record.Record) { r.Epoch = epoch - 1 }) // The assignment adds one.
		return connectAndCrash(t, spoolDirectory, &pair)
	}
	require.EqualValues(t, 3, joinEpoch(3))
	require.EqualValues(t, 7, joinEpoch(7))
	require.NotEqualValues(t, 3, joinEpoch(3))
}

func TestNewSpoolInTheSameDirectoryInheritsNoEpoch(t *testing.T) {
	spoolDirectory := t.TempDir()
	openFile := func(spool media.SpoolID) *epochFile {
		file, err := openEpochFile(spoolDirectory, spool)
		require.NoError(t, err)
		t.Cleanup(func() { file.close(true) })
		return file
	}
	require.NoError(t, openFile(1).writeEpoch(7))
	require.EqualValues(t, 7, openFile(1).readEpoch())
	require.Zero(t, openFile(2).readEpoch())
}
