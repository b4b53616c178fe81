//go:build knownissues

package core

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func TestKnownIssueStalledDiskAndThenARebootForgetTheEpoch(t *testing.T) {
	f := newFixture(t)
	f.config.StartDiskJob = func(*spool.Job) {}
	f.startRun()
	f.advanceTime(2 * time.Second)
	f.owner.AdvanceEpoch()
	f.advanceTime(3 * time.Second)
	require.Len(t, f.sessions, 2)
	f.disk, f.flights = f.disk.CrashClone(vfs.CrashCloneCfg{}), nil
	var highestEpoch media.Epoch
	f.answerHello = func(hello wire.Hello) wire.Welcome {
		highestEpoch = hello.HighestEpoch
		return wire.Welcome{Refusal: wire.RefusalAlreadyConnected}
	}
	f.startRun()
	f.advanceTime(time.Second)
	require.Equal(t, f.sessions[1].Epoch, highestEpoch)
}
