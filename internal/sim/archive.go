package sim

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/s3server"
	"example.com/fieldcam/internal/store"
)

const evictionPollInterval = 2 * time.Second

// localArchive is the S3 server of a scenario with an archive.
type localArchive struct {
	*s3server.Server
	secret []byte

	outageMutex sync.Mutex
	// outageCount is the number of outages in effect, since events may overlap.
	outageCount int
}

func (a *localArchive) addOutages(count int) error {
	a.outageMutex.Lock()
	defer a.outageMutex.Unlock()
	if a.outageCount += count; a.outageCount > 0 {
		return a.Pause()
	}
	return a.Resume()
}

func (r *localRun) configureArchive(node *config.Node) {
	if r.archive != nil {
		r.archive.ConfigureArchive(&node.Archive)
		// A node does not evict with a local retention of 0.
		node.Archive.LocalRetention = max(r.plan.Scenario.Archive.LocalRetention.Duration(), time.Millisecond)
		node.Archive.ObjectDuration = cmp.Or(r.options.ArchiveObjectDuration, node.Archive.ObjectDuration)
	}
}

// prepareArchive writes a backup, without which the nodes evict nothing.
func (r *localRun) prepareArchive(ctx context.Context) error {
	if r.archive == nil {
		return nil
	}
	_, backupErr := r.cluster.WriteBackup(ctx)
	secrets, err := r.cluster.ReadSecrets(ctx)
	if err == nil {
		r.archive.secret = secrets.GetArchiveSecret()
	}
	return errors.Join(backupErr, err)
}

// waitForEviction returns once the running nodes have no frame, or the drain has timed out. The cluster's status only
// says when to read the data directories.
func (r *localRun) waitForEviction(ctx context.Context) {
	r.printProgress("drain: waiting for all frames to be archived and evicted")
	r.clock.pollUntil(ctx, r.plan.DrainEnd, evictionPollInterval, func() bool {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		status, err := r.api.GetStatus(ctx)
		isEvicted := err == nil && status.Archive != nil && status.Archive.PendingBytes == 0
		for _, index := range r.listRunningNodes(ctx) {
			if isEvicted && store.ScanFrames(vfs.Default, r.processes[index].DataDirectories, func(media.Frame) { isEvicted = false }) != nil {
				return false
			}
		}
		return isEvicted
	})
}

func (a *localArchive) scanFrames(ctx context.Context, visit func(media.Frame)) error {
	objectStore, err := bucket.New(a.Options)
	if err != nil {
		return err
	}
	defer objectStore.Close()
	return archive.ScanFrames(ctx, objectStore, a.secret, visit)
}

// runArchiveOutage ends the outage with the drain at the latest, since verification reads the bucket.
func (r *localRun) runArchiveOutage(ctx context.Context, action plan.Action) error {
	start := r.clock.now()
	if err := r.archive.addOutages(1); err != nil {
		return err
	}
	r.printProgress("%s at %.1f s", action.Type, start.Sub(r.plan.Measured.Start).Seconds())
	r.clock.waitUntil(ctx, min(start.Add(action.Duration.Duration()), r.plan.DrainEnd))
	return r.archive.addOutages(-1)
}
