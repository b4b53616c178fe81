package cluster

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/cluster/member"
	"example.com/fieldcam/internal/cluster/statedir"
	"example.com/fieldcam/internal/wait"
)

const (
	diskStallTimeout = 5 * time.Second
	// A failed write leaks the member (member.ErrFailed). A member therefore stops below minRunningBytes of free space, while its
	// preallocated files still have room. A new member needs minJoiningBytes, which includes those files.
	minRunningBytes = member.DatabaseHeadroomBytes
	minJoiningBytes = 5 * minRunningBytes
)

var errDiskStalled = errors.New("a write to state_directory has stalled")

// stateDisk monitors the disk of the control directory.
type stateDisk struct {
	directory *statedir.Directory
	// writeStartedAt is nil between writes.
	writeStartedAt atomic.Pointer[time.Time]
	writeError     atomic.Pointer[error]
}

func (d *stateDisk) probePeriodically(ctx context.Context) {
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, saveInterval) {
		d.writeStartedAt.Store(new(time.Now()))
		d.writeError.Store(new(d.probeDisk()))
		d.writeStartedAt.Store(nil)
	}
}

func (d *stateDisk) probeDisk() error {
	member.PreallocateDatabase(d.directory.EtcdPath())
	if err := d.directory.WriteProbe(); err != nil {
		return fmt.Errorf("write to state_directory: %w", err)
	}
	if !d.directory.HasFreeBytes(minJoiningBytes) {
		return fmt.Errorf("state_directory has under %d MiB free", minJoiningBytes>>20)
	}
	return nil
}

// isStalled makes the node silent to probes. Its member cannot vote, and would go on reporting its last leader.
func (d *stateDisk) isStalled() bool {
	startedAt := d.writeStartedAt.Load()
	return startedAt != nil && time.Since(*startedAt) > diskStallTimeout
}

func (d *stateDisk) getError() error {
	if d.isStalled() {
		return errDiskStalled
	}
	if err := d.writeError.Load(); err != nil {
		return *err
	}
	return nil
}

// GetDiskError returns the reason for which state_directory cannot hold an etcd member, or nil. It does no I/O.
func (c *Cluster) GetDiskError() error { return c.supervisor.local.disk.getError() }
