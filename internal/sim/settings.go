package sim

import (
	"context"
	"fmt"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/plan"
)

// settingsPollInterval is that of `fieldcam fleet settings set --wait`.
const settingsPollInterval = time.Second

// prepareSettingsChange adds the history's records for a settings_change event, and returns the function that performs it.
func (r *run) prepareSettingsChange(action plan.Action) func(context.Context) error {
	change := client.SettingsChange{Set: action.Settings, Interrupt: action.MayInterrupt}
	records := map[media.CameraID]*history.SettingsChange{}
	for _, index := range action.Cameras {
		camera, record := r.history.Cameras[index], &history.SettingsChange{Requested: action.Start, Applied: media.Never}
		change.Cameras, camera.SettingsChanges, records[camera.ID] = append(change.Cameras, camera.ID), append(camera.SettingsChanges, record), record
	}
	return func(ctx context.Context) error {
		var result client.SettingsChangeResult
		err := retryRequest(ctx, func(ctx context.Context) (err error) {
			result, err = r.api.ChangeSettings(ctx, change)
			return err
		})
		if err != nil {
			return fmt.Errorf("change the settings of %d cameras: %w", len(change.Cameras), err)
		}
		r.printProgress("settings_change at %v s: stored for %d cameras after %v", action.At, len(result.Changed), r.clock.now().Sub(action.Start).Round(time.Millisecond))
		revisions := map[media.CameraID]uint32{}
		for _, changed := range result.Changed {
			revisions[changed.ID] = changed.Revision
		}
		// A trial needs video, so none ends after the capture.
		r.clock.pollUntil(ctx, r.plan.Measured.End, settingsPollInterval, func() bool {
			list, _ := r.api.ListSettingsStatuses(ctx) // The next poll repeats it.
			for _, camera := range list.Cameras {
				if revision, isOpen := revisions[camera.ID]; isOpen && camera.Settings != nil && camera.Settings.AppliedRevision >= revision {
					records[camera.ID].Applied = r.clock.now()
					delete(revisions, camera.ID)
				}
			}
			return len(revisions) == 0
		})
		return nil
	}
}
