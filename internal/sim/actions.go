package sim

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/scenario"
)

// startActions starts one goroutine in group for each of the plan's actions.
func (r *run) startActions(ctx context.Context, group *errgroup.Group) {
	for _, action := range r.plan.Actions {
		perform := r.prepareAction(action)
		r.pendingActionCount.Add(1)
		group.Go(func() error {
			defer r.pendingActionCount.Add(-1)
			if !r.clock.waitUntil(ctx, action.Start) {
				return nil
			}
			if err := perform(ctx); err != nil {
				return fmt.Errorf("%s event at %v s: %w", action.Type, action.At, err)
			}
			return nil
		})
	}
}

// prepareAction adds the action's records to the history, and returns the function that performs it.
func (r *run) prepareAction(action plan.Action) func(context.Context) error {
	switch action.Type {
	case scenario.Replay:
		replays := r.addReplayRecords(action)
		return func(ctx context.Context) error { return r.runReplayEvent(ctx, action, replays) }
	case scenario.FootageRequest:
		return r.prepareFootageRequests(action)
	case scenario.SettingsChange:
		return r.prepareSettingsChange(action)
	case scenario.KeyRevoke:
		revocation := &history.Revocation{Requested: action.Start, Succeeded: media.Never}
		for _, index := range action.Cameras {
			revocation.Cameras = append(revocation.Cameras, r.history.Cameras[index].ID)
		}
		r.history.Revocations = append(r.history.Revocations, revocation)
		return func(ctx context.Context) error { return r.revokeKeys(ctx, action, revocation) }
	default:
		return func(ctx context.Context) error { return r.target.runFault(ctx, action) }
	}
}

// revokeKeys uses a new client, whose first node is random and may be one that has failed.
func (r *run) revokeKeys(ctx context.Context, action plan.Action, revocation *history.Revocation) error {
	api, err := client.New(r.getClientConfig(action.NodeOrders[0]))
	if err != nil {
		return err
	}
	defer api.Close()
	if err := api.RevokeCameras(ctx, revocation.Cameras...); err != nil {
		r.printProgress("key_revoke at %v s failed: %v", action.At, err)
	} else {
		revocation.Succeeded = r.clock.now()
	}
	return nil
}
