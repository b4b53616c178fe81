package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"golang.org/x/sys/unix"
)

const (
	spaceCheckInterval = 500 * time.Millisecond
	// spaceRetryInterval follows a failure, since each attempt to defragment blocks the member.
	spaceRetryInterval = 10 * time.Second
	// A file is defragmented from fullPercent of the quota, if that shrinks it below shrunkPercent.
	fullPercent   = 90
	shrunkPercent = 80
)

// DatabaseHeadroomBytes is the preallocated space beyond the end of etcd's database. etcd preallocates only its log.
const DatabaseHeadroomBytes = 8 << 20

// PreallocateDatabase lets the member in directory write on for a while after the disk has filled. It does nothing without
// a database, free space or support by the file system.
func PreallocateDatabase(directory string) {
	file, err := os.OpenFile(datadir.ToBackendFileName(directory), os.O_WRONLY, 0)
	if err != nil {
		return
	}
	defer file.Close()
	// fallocate always sets the modification time, which ReplaceLockedFiles takes for a write.
	const blockSize = 512
	var info unix.Stat_t
	if unix.Fstat(int(file.Fd()), &info) == nil && info.Blocks*blockSize < info.Size+DatabaseHeadroomBytes {
		_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, info.Size+DatabaseHeadroomBytes)
	}
}

// maintainSpace runs until the member stops. etcd raises its space alarm when any member's file reaches the
// quota, refuses all writes from then on, and neither shrinks the file nor clears the alarm by itself.
func (m *Member) maintainSpace(logger *slog.Logger) {
	for interval := spaceCheckInterval; ; {
		select {
		case <-time.After(interval):
		case <-m.server.StoppingNotify():
			return
		}
		interval = spaceCheckInterval
		if err := m.reclaimSpace(logger); err != nil && !m.HasStopped() {
			logger.Error("etcd has reached its size quota; retrying", "error", err)
			interval = spaceRetryInterval
		}
	}
}

// reclaimSpace clears the alarms of all members, since the one that raised an alarm may be down or removed.
// A member whose file is still full raises it again.
func (m *Member) reclaimSpace(logger *slog.Logger) error {
	ctx := context.Background() // etcd applies its own timeout to each proposal, and ends it when the member stops.
	alarms := slices.DeleteFunc(m.server.Alarms(), func(alarm *pb.AlarmMember) bool { return alarm.Alarm != pb.AlarmType_NOSPACE })
	if len(alarms) > 0 {
		// The alarm refuses the horizon that Compact writes. No marker is deleted here, so none is needed.
		_, err := m.server.Compact(ctx, &pb.CompactionRequest{Revision: m.server.KV().Rev()})
		if err != nil && !errors.Is(err, mvcc.ErrCompacted) {
			return fmt.Errorf("compact: %w", err)
		}
		m.server.KV().Commit() // Only a commit updates SizeInUse.
	}
	database, quota := m.server.Backend(), m.server.Cfg.QuotaBackendBytes
	if database.Size() >= quota*fullPercent/100 {
		if database.SizeInUse() >= quota*shrunkPercent/100 {
			return nil // The compaction runs in the background.
		}
		if err := m.server.Defragment(); err != nil {
			return fmt.Errorf("defragment: %w", err)
		}
	}
	for _, alarm := range alarms {
		if _, err := m.server.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm}); err != nil {
			return fmt.Errorf("clear the space alarm of member %x: %w", alarm.MemberID, err)
		}
		logger.Warn("freed etcd's history and cleared its space alarm", "database_bytes", database.Size(), "quota_bytes", quota)
	}
	return nil
}
