package store

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store/storetest"
)

var crashSeedCount = flag.Int("crash-seeds", 12, "number of seeds for TestAcknowledgedFramesSurvivePowerLoss")

// powerSwitch takes a crash image of a file system before one of its write operations, and makes some
// earlier write operations fail.
type powerSwitch struct {
	mutex              sync.Mutex
	fileSystem, image  *vfs.MemFS
	random             *rand.Rand
	operationsLeft     int
	failureProbability float64
}

func (p *powerSwitch) injectFault(op errorfs.Op) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if op.Kind.ReadOrWrite() != errorfs.OpIsWrite || p.image != nil {
		return nil
	}
	if p.operationsLeft--; p.operationsLeft < 0 {
		p.image = p.fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * p.random.IntN(3), RNG: p.random})
	} else if p.random.Float64() < p.failureProbability {
		return syscall.EIO
	}
	return nil
}

func (p *powerSwitch) getImage() *vfs.MemFS {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.image
}

// The workload appends overlapping ranges in any order, indexes, and expires camera 2 around a hold.
func TestAcknowledgedFramesSurvivePowerLoss(t *testing.T) {
	streams := []storetest.Stream{storetest.NewStream(1), storetest.NewStream(2)}
	streams[0].PayloadSize = 1500
	for seed := range uint64(*crashSeedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			fileSystem := vfs.NewCrashableMem()
			required := make([]media.SequenceSet, len(streams))
			for range 4 {
				power := &powerSwitch{fileSystem: fileSystem, random: rand.New(rand.NewPCG(seed, 2)), operationsLeft: random.IntN(200)}
				f := openFixture(t, Config{FS: errorfs.Wrap(fileSystem, errorfs.InjectorFunc(power.injectFault))})
				power.mutex.Lock()
				power.failureProbability = 0.03 * float64(seed%2)
				power.mutex.Unlock()
				for power.getImage() == nil {
					required[0] = media.NewSequenceSet(append(required[0], f.durable[1]...)...)
					required[1] = media.NewSequenceSet(append(required[1], f.durable[2].Intersect(streams[1].Sequences(40, 60))...)...)
					runRandomOperation(f, random, streams)
				}
				_ = f.Close() // closing may fail after injected errors
				fileSystem = power.getImage()
				checkRecovery(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), streams, required)
			}
		})
	}
}

// runRandomOperation ignores errors, which are injected.
func runRandomOperation(f *fixture, random *rand.Rand, streams []storetest.Stream) {
	switch random.IntN(8) {
	case 0:
		_ = f.disks[0].closeAndIndex(func(*unindexedSegment) bool { return true })
	case 1:
		_ = f.expire(map[media.CameraID]Expiry{2: {Before: streams[1].Time(1000), Holds: []media.TimeRange{streams[1].Times(40, 60)}}})
	default:
		for _, stream := range streams {
			start := random.IntN(200)
			for _, frame := range stream.Frames(start, start+random.IntN(15)) {
				_ = f.Append(frame, 1)
			}
		}
		f.Commit()
	}
}

// checkRecovery requires that the store lists the required frames, and can read every frame it lists.
func checkRecovery(t *testing.T, fileSystem vfs.FS, streams []storetest.Stream, required []media.SequenceSet) {
	f := openFixture(t, Config{FS: fileSystem})
	for i, stream := range streams {
		missing := slices.Clone(required[i])
		for _, stored := range f.Sequences(stream.Camera) {
			f.requireFrames(stream, int(stored.Start.Counter()), int(stored.End.Counter()))
			missing.Remove(stored)
		}
		require.Empty(t, missing, "camera %d", stream.Camera)
	}
	require.NoError(t, f.Close())
}
