package audit

import (
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.com/fieldcam/internal/wait"
)

const (
	scrubInterval = 24 * time.Hour
	// The scrubber reads at most 50,000 keys per second.
	keysPerScrubStep  = 1000
	scrubStepInterval = 20 * time.Millisecond
)

// runScrubber reads the whole database repeatedly, so that the monitor sees corruption while the peers can still repair it.
func (d *database) runScrubber(ctx context.Context) {
	var nextKey []byte
	for delay := scrubStepInterval; wait.Sleep(ctx, delay) == nil; {
		err := d.scanRange(nextKey, nil, func(_ *pebble.DB, iterator *pebble.Iterator) error {
			iterator.First()
			for count := 0; count < keysPerScrubStep && iterator.Valid(); count++ {
				iterator.Next()
			}
			if nextKey, delay = nil, scrubInterval; iterator.Valid() {
				nextKey, delay = slices.Clone(iterator.Key()), scrubStepInterval
			}
			return nil
		})
		if err != nil {
			d.monitor.ReportFailure(err)
			return
		}
	}
}
