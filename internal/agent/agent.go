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
	"slices"

	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/agent/gpsd"
	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/bond"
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
}

// Run streams until ctx ends, or until every source has ended and its frames are acknowledged.
func Run(ctx context.Context, settings Config) error {
	if err := validateVehicle(settings.Vehicle); err != nil {
		return err
	}
	loop := &eventLoop{
		config:         settings,
		events:         make(chan func(media.Instant), eventsPerCamera*len(settings.Cameras)),
		diskJobs:       make(chan func(media.Instant)),
		cancelWatchers: func() {},
	}
	ctx, cancel := context.WithCancel(ctx)
	err := loop.startVehicle(ctx, settings.Vehicle)
	if err == nil {
		loop.goroutines.Go(func() { loop.serveReloads(ctx) })
		err = loop.processEvents(ctx)
	}
	cancel()
	loop.goroutines.Wait()
	for _, c := range loop.cameras {
		c.goroutines.Wait()
	}
	loop.drainEvents()
	return errors.Join(err, loop.closeCameras(slices.Clone(loop.cameras)))
}

func listModems(vehicle config.Vehicle) []config.Modem {
	if len(vehicle.Modems) == 0 {
		return []config.Modem{{}}
	}
	return vehicle.Modems
}

// startVehicle starts the cameras of vehicle that are not running. If any is, the modems, DSCP and spool limit must be unchanged.
func (l *eventLoop) startVehicle(ctx context.Context, vehicle config.Vehicle) error {
	l.config.Cameras, l.config.GPSDAddress = vehicle.Cameras, vehicle.GPSDAddress
	if len(l.cameras) == 0 {
		l.config.Modems, l.config.SpoolLimit, l.config.DSCP = listModems(vehicle), vehicle.SpoolLimit, vehicle.DSCP
		l.budget, l.modems = spool.NewBudget(int64(vehicle.SpoolLimit)), nil
		for _, modem := range l.config.Modems {
			l.modems = append(l.modems, bond.NewModem(bond.ModemConfig{IsUnmetered: modem.IsUnmetered}))
		}
	}
	for _, settings := range vehicle.Cameras {
		if slices.ContainsFunc(l.cameras, func(c *camera) bool { return c.config == settings }) {
			continue
		}
		if err := l.startCamera(ctx, settings); err != nil {
			return nameError(settings, err)
		}
	}
	if !l.config.UploadOnly {
		l.restartWatchers(ctx)
	}
	return nil
}

func (l *eventLoop) restartWatchers(ctx context.Context) {
	l.cancelWatchers()
	ctx, l.cancelWatchers = context.WithCancel(ctx)
	cameras := slices.Clone(l.cameras)
	l.goroutines.Go(func() { l.watchOrphanedSpools(ctx, cameras) })
	if address := l.config.GPSDAddress; address != "" {
		l.goroutines.Go(func() { l.watchPosition(ctx, address) })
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
