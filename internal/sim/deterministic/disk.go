package deterministic

import (
	"log/slog"
	"math/rand/v2"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

var dataDirectories = []string{"/data"}

// disk is a node's file system. The fault fields count overlapping faults.
type disk struct {
	fileSystem *vfs.MemFS
	// reported holds every frame that a store on this node has reported as synced.
	reported map[media.CameraID]media.SequenceSet
	// hasLostData is set once the disk has been emptied or rolled back.
	hasLostData bool

	stalls, fullFaults, syncFaults int
}

func newDisk() disk {
	return disk{fileSystem: vfs.NewCrashableMem(), reported: map[media.CameraID]media.SequenceSet{}}
}

// cloneAfterCrash keeps all unsynced writes or none. Pebble chooses a part of them in map order,
// which would not replay; the store's own tests cover torn writes.
func cloneAfterCrash(fileSystem *vfs.MemFS, isPowerLoss bool) *vfs.MemFS {
	if isPowerLoss {
		return fileSystem.CrashClone(vfs.CrashCloneCfg{})
	}
	return fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

func (p *process) openStore() (*store.Store, error) {
	return store.Open(store.Config{
		FS: errorfs.Wrap(p.node.disk.fileSystem, errorfs.InjectorFunc(p.injectDiskError)), Directories: dataDirectories,
		OnCommit: p.handleCommit, Logger: slog.New(slog.DiscardHandler),
	})
}

// injectDiskError spares recovery, whose index uses goroutines.
func (p *process) injectDiskError(op errorfs.Op) error {
	switch d := &p.node.disk; {
	case !p.isCommitting.Load():
		return nil
	case d.fullFaults > 0 && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt):
		return syscall.ENOSPC
	case d.syncFaults > 0 && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData):
		return syscall.EIO
	default:
		return nil
	}
}

func (p *process) commitStore() {
	if p.node.disk.stalls == 0 {
		p.committedAt = p.sim.now
		p.isCommitting.Store(true)
		p.store.Commit()
		p.isCommitting.Store(false)
	}
}

func (p *process) handleCommit(commits []store.Commit, err error) {
	for _, commit := range commits {
		if reported := p.node.disk.reported[commit.Camera]; err == nil {
			reported.Add(commit.Range)
			p.node.disk.reported[commit.Camera] = reported
		}
	}
	p.shards.HandleCommit(commits, err)
}

func (p *process) appendFrame(frame media.Frame, epoch media.Epoch) error {
	p.sim.getCamera(frame.Camera).checkRelease(&frame, epoch, "stored")
	p.sim.getCamera(frame.Camera).checkFootageIsListed(p.node)
	return p.store.Append(frame, epoch)
}
