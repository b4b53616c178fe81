package agent

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/settings/trial"
)

// vehicleChange is a configuration whose spools and sockets are open, so that applying it cannot fail.
type vehicleChange struct {
	vehicle config.Vehicle
	// cameras has the running or newly opened camera of each of vehicle.Cameras.
	cameras     []*camera
	socketPaths map[*camera][]string
	// listeners has the new control sockets by path.
	listeners    map[string]net.Listener
	hasNewModems bool
}

// serveReloads is the only cause of changes to l.config, l.cameras and the cameras' settings after the start, so it may read them.
func (l *eventLoop) serveReloads(ctx context.Context) {
	for nextPoll := (<-chan time.Time)(nil); ; {
		select {
		case <-ctx.Done():
			return
		case <-l.config.ReloadSignals:
			if err := l.reloadVehicle(); err != nil {
				l.config.Logger.Error("the reload failed; the configuration is unchanged", "error", err)
			} else {
				l.config.Logger.Info("the configuration is reloaded")
			}
		case <-l.remote.received:
		case <-nextPoll:
		}
		if nextPoll = nil; l.remote.pollTrials() {
			nextPoll = time.After(trial.PollInterval)
		}
	}
}

func (l *eventLoop) reloadVehicle() error {
	next, err := l.config.LoadVehicle()
	if err != nil {
		return err
	}
	if err := errors.Join(validateVehicle(next), validateNewSources(next, l.remote.local)); err != nil {
		return err
	}
	return l.remote.loadVehicle(next, l.remote.ApplyVehicle)
}

// changeVehicle restarts only the sources and sockets whose settings have changed. A camera that stays keeps its Core, and
// the spools of the others open and close outside the event loop.
func (l *eventLoop) changeVehicle(ctx context.Context, next config.Vehicle) error {
	change, err := l.prepareChange(next)
	if err != nil {
		return err
	}
	removed := subtractCameras(l.cameras, change.cameras)
	var obsolete []*task
	l.runInLoop(func(now media.Instant) { obsolete = l.takeObsoleteTasks(now, change) })
	stopTasks(obsolete)
	l.openReleasedSockets(change)
	l.runInLoop(func(now media.Instant) { l.applyChange(ctx, now, change) })
	if err := closeCameras(removed); err != nil {
		l.config.Logger.Error("a spool was not closed in order", "error", err)
	}
	l.restartWatchers(ctx)
	return nil
}

func subtractCameras(cameras, excluded []*camera) []*camera {
	return slices.DeleteFunc(slices.Clone(cameras), func(c *camera) bool { return slices.Contains(excluded, c) })
}

// prepareChange does all that can fail or wait for a disk, and does not affect the running cameras.
func (l *eventLoop) prepareChange(vehicle config.Vehicle) (*vehicleChange, error) {
	vehicle.Modems = listModems(vehicle)
	change := &vehicleChange{
		vehicle: vehicle, socketPaths: map[*camera][]string{}, listeners: map[string]net.Listener{},
		hasNewModems: !slices.Equal(vehicle.Modems, l.config.Modems) || vehicle.DSCP != l.config.DSCP,
	}
	for _, settings := range vehicle.Cameras {
		c, err := l.findOrOpenCamera(settings)
		if err == nil {
			change.cameras = append(change.cameras, c)
			err = l.openSockets(change, settings)
		}
		if err != nil {
			for _, listener := range change.listeners {
				listener.Close()
			}
			return nil, errors.Join(nameError(settings, err), closeCameras(subtractCameras(change.cameras, l.cameras)))
		}
	}
	return change, nil
}

func (l *eventLoop) findOrOpenCamera(settings config.Camera) (*camera, error) {
	key, err := core.ParseKey(settings.Key)
	if err != nil {
		return nil, err
	}
	for _, c := range l.cameras {
		if c.key.DescribeCamera() == key.DescribeCamera() {
			return c, nil
		}
		if settings.Name == "" {
			return nil, fmt.Errorf("the stream key is for %s, but the spool is in use for %s; restart the agent to change its camera",
				key.DescribeCamera(), c.key.DescribeCamera())
		}
	}
	return l.openCamera(settings, key)
}

// takeObsoleteTasks returns the tasks that must end before change is applied.
func (l *eventLoop) takeObsoleteTasks(now media.Instant, change *vehicleChange) (obsolete []*task) {
	for _, c := range l.cameras {
		var settings config.Camera
		index := slices.Index(change.cameras, c)
		if index >= 0 {
			settings = change.vehicle.Cameras[index]
		}
		if index < 0 || change.hasNewModems {
			obsolete, c.modemTasks = append(obsolete, c.modemTasks...), nil
		}
		obsolete = slices.Concat(obsolete, c.takeObsoleteSources(now, settings, change.vehicle.Modems), c.takeObsoleteSockets(change.socketPaths[c]))
	}
	return obsolete
}

// applyChange starts whatever of change is not running.
func (l *eventLoop) applyChange(ctx context.Context, now media.Instant, change *vehicleChange) {
	for _, c := range subtractCameras(l.cameras, change.cameras) {
		c.isRemoved = true
		c.core.Detach()
	}
	l.config.Vehicle, l.cameras = change.vehicle, change.cameras
	l.budget.SetMaxLimit(int64(l.config.SpoolLimit))
	if change.hasNewModems {
		l.modems = nil
		for _, modem := range l.config.Modems {
			l.modems = append(l.modems, bond.NewModem(bond.ModemConfig{IsUnmetered: modem.IsUnmetered, MonthlyBudgetBytes: int64(modem.MonthlyBudget)}))
		}
	}
	for index, c := range l.cameras {
		c.setConfig(l.config.Cameras[index])
		l.err = errors.Join(l.err, nameError(c.config, c.core.Reconfigure(now, c.buildSharedCoreConfig())))
		c.startModems(ctx)
		c.serveSockets(ctx, change)
		if !l.config.UploadOnly {
			c.startSources(ctx)
		}
	}
}
