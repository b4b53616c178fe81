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
	// etcd ends the process if a write fails. A member therefore stops below minRunningBytes of free space, while its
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
	for wait.Sleep(ctx, saveInterval) == nil {
		d.writeStartedAt.Store(new(time.Now()))
		member.PreallocateDatabase(d.directory.EtcdPath())
		d.writeError.Store(new(d.directory.WriteProbe()))
		d.writeStartedAt.Store(nil)
	}
}

// isStalled makes the node silent to probes. Its member cannot vote, and would go on reporting its last leader.
func (d *stateDisk) isStalled() bool {
	startedAt := d.writeStartedAt.Load()
	return startedAt != nil && time.Since(*startedAt) > diskStallTimeout
}

// GetDiskError returns the reason for which state_directory cannot hold an etcd member, or nil.
func (c *Cluster) GetDiskError() error {
	disk := c.supervisor.local.disk
	switch err := disk.writeError.Load(); {
	case disk.isStalled():
		return errDiskStalled
	case !c.directory.HasFreeBytes(minJoiningBytes):
		return fmt.Errorf("state_directory has under %d MiB free", minJoiningBytes>>20)
	case err != nil && *err != nil:
		return fmt.Errorf("write to state_directory: %w", *err)
	}
	return nil
}
