// Package agent is the vehicle's process: it connects one core.Core for each camera to its sources,
// gpsd, the modems' sockets, the disk and the local control interface.
//
// One goroutine, the event loop, owns the Cores and never blocks on I/O. Each of the other components has
// its own goroutine and reaches the loop through a channel.
package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"

	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/agent/gpsd"
	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/agent/upgrade"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/media"
)

// eventsPerCamera is a queue length that holds the acks of several hundred milliseconds. A full queue
// blocks its writers.
const eventsPerCamera = 64

// Config configures Run.
type Config struct {
	config.Vehicle
	// UploadOnly ignores the sources and only uploads the spools' backlog.
	UploadOnly     bool
	SpoolDirectory string
	Stdin          io.Reader
	Version        string
	Logger         *slog.Logger
	// Each of ReloadSignals replaces Vehicle with the result of LoadVehicle.
	ReloadSignals <-chan os.Signal
	LoadVehicle   func() (config.Vehicle, error)
	// Upgrader, unless nil, follows the offers of releases, and makes Run return upgrade.ErrSwitch.
	Upgrader *upgrade.Upgrader
}

// Run streams until ctx ends, or until every source has ended and its frames are acknowledged.
func Run(ctx context.Context, settings Config) (err error) {
	if err := validateVehicle(settings.Vehicle); err != nil {
		return err
	}
	if settings.UploadOnly {
		if err := checkSpoolExists(settings.SpoolDirectory, settings.Cameras); err != nil {
			return err
		}
	}
	loop := &eventLoop{
		config:   settings,
		events:   make(chan func(media.Instant), eventsPerCamera*len(settings.Cameras)),
		diskJobs: make(chan func(media.Instant)),
		budget:   spool.NewBudget(0),
	}
	stopDiagnosis := loop.startDiagnosis()
	defer func() { stopDiagnosis(err) }()
	loop.config.Vehicle = config.Vehicle{}
	runContext, cancel := context.WithCancel(ctx)
	defer cancel()
	loop.remote = newRemoteSettings(runContext, loop)
	var change *vehicleChange
	err = loop.remote.loadVehicle(settings.Vehicle, func(vehicle config.Vehicle) (err error) {
		change, err = loop.prepareChange(vehicle)
		return err
	})
	if err != nil {
		return err
	}
	control.RemoveStaleSockets(settings.SpoolDirectory)
	loop.applyChange(runContext, readClock(), change)
	loop.remote.publishReports()
	loop.restartWatchers(runContext)
	loop.goroutines.Go(func() { loop.serveReloads(runContext) })
	loop.startUpgrades(runContext)
	err = loop.processEvents(runContext)
	isFinished := err == nil && ctx.Err() == nil
	cancel()
	loop.drainEvents()
	if err = errors.Join(err, closeCameras(loop.cameras)); isFinished {
		err = errors.Join(err, checkOtherSpools(settings, loop.cameras))
	}
	if isFinished && err == nil {
		settings.Logger.Info("every frame is acknowledged")
	}
	return err
}

func listModems(vehicle config.Vehicle) []config.Modem {
	if len(vehicle.Modems) == 0 {
		return []config.Modem{{}}
	}
	return vehicle.Modems
}

// restartWatchers runs outside the event loop, on the goroutine that changes the configuration.
func (l *eventLoop) restartWatchers(ctx context.Context) {
	if stopTasks(l.orphanWatchers); l.config.UploadOnly {
		return
	}
	cameras, address := l.cameras, l.config.GPSDAddress
	l.orphanWatchers = []*task{l.startTask(ctx, func(ctx context.Context) { l.watchOrphanedSpools(ctx, cameras) })}
	if address == l.watchedGPSDAddress {
		return // A new watcher would not know which fixes are late.
	}
	stopTasks(l.positionWatchers)
	if l.positionWatchers, l.watchedGPSDAddress = nil, address; address != "" {
		l.positionWatchers = []*task{l.startTask(ctx, func(ctx context.Context) { l.watchPosition(ctx, address) })}
	}
}

func (l *eventLoop) watchPosition(ctx context.Context, address string) {
	gpsd.Watch(ctx, address, l.config.Logger, func(fix gpsd.Fix) {
		l.postEvent(ctx, func(now media.Instant) {
			for _, c := range l.cameras {
				c.capturePosition(now, fix)
			}
		})
	})
}

// nameError says which camera of a vehicle file err concerns.
func nameError(camera config.Camera, err error) error {
	if err == nil || camera.Name == "" {
		return err
	}
	return fmt.Errorf("camera %q: %w", camera.Name, err)
}

// readClock reads CLOCK_BOOTTIME. Go's monotonic clock stops while the device is suspended, which
// would make old frames look fresh and date later ones too early.
func readClock() media.Instant {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		panic(err) // Every Linux that Go supports has this clock.
	}
	return media.Instant(now.Nano())
}
