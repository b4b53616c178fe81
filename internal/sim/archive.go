package sim

import (
	"cmp"
	"context"
	"sync"
	"time"

	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/s3server"
)

// localArchive is the S3 server of a scenario with an archive.
type localArchive struct {
	*s3server.Server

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

func (r *localRun) configureArchive(_ int, node *config.Node) {
	if r.archive != nil {
		r.archive.ConfigureArchive(&node.Archive)
		// A node does not evict with a local retention of 0.
		node.Archive.LocalRetention = max(r.plan.Scenario.Archive.LocalRetention.Duration(), time.Millisecond)
		node.Archive.ObjectDuration = cmp.Or(r.options.ArchiveObjectDuration, node.Archive.ObjectDuration)
	}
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
