package agent

import (
	"context"
	"errors"
	"slices"

	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/media"
)

// serveReloads is the only cause of changes to l.config and l.cameras after the start, so it may read them.
func (l *eventLoop) serveReloads(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.config.ReloadSignals:
		}
		if err := l.reloadVehicle(ctx); err != nil {
			l.config.Logger.Error("the reload failed; the configuration is unchanged", "error", err)
		} else {
			l.config.Logger.Info("the configuration is reloaded")
		}
	}
}

func (l *eventLoop) reloadVehicle(ctx context.Context) error {
	previous := l.config.Vehicle
	next, err := l.config.LoadVehicle()
	if err != nil {
		return err
	}
	if err := errors.Join(validateVehicle(next), validateSources(next)); err != nil {
		return err
	}
	if err = l.replaceVehicle(ctx, next); err == nil || ctx.Err() != nil {
		return err
	}
	// Only the attempt shows whether a spool or a socket opens.
	if rollbackError := l.replaceVehicle(ctx, previous); rollbackError != nil {
		l.postEvent(ctx, func(media.Instant) { l.err = rollbackError })
	}
	return err
}

// replaceVehicle restarts the cameras whose settings differ in next. The others do not lose a frame.
func (l *eventLoop) replaceVehicle(ctx context.Context, next config.Vehicle) error {
	isSharedUnchanged := slices.Equal(listModems(next), l.config.Modems) && next.SpoolLimit == l.config.SpoolLimit && next.DSCP == l.config.DSCP
	changed := slices.DeleteFunc(slices.Clone(l.cameras), func(c *camera) bool {
		return isSharedUnchanged && slices.Contains(next.Cameras, c.config)
	})
	for _, c := range changed {
		c.cancel()
	}
	for _, c := range changed {
		c.goroutines.Wait()
	}
	return l.callInLoop(ctx, func(media.Instant) error {
		if err := l.closeCameras(changed); err != nil {
			l.config.Logger.Error("a spool was not closed in order", "error", err)
		}
		return l.startVehicle(ctx, next)
	})
}
