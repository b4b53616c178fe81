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
}

// Run streams until ctx ends, or until every source has ended and its frames are acknowledged.
func Run(ctx context.Context, settings Config) error {
	if len(settings.Modems) == 0 {
		settings.Modems = []config.Modem{{}}
	}
	if err := settings.validate(); err != nil {
		return err
	}
	loop := &eventLoop{
		config:   settings,
		budget:   spool.NewBudget(int64(settings.SpoolLimit)),
		events:   make(chan func(media.Instant), eventsPerCamera*len(settings.Cameras)),
		diskJobs: make(chan func(media.Instant), len(settings.Cameras)),
	}
	for _, modem := range settings.Modems {
		loop.modems = append(loop.modems, bond.NewModem(bond.ModemConfig{IsUnmetered: modem.IsUnmetered}))
	}
	ctx, cancel := context.WithCancel(ctx)
	err := loop.startCameras(ctx)
	if err == nil {
		err = loop.processEvents(ctx)
	}
	cancel()
	loop.goroutines.Wait()
	loop.drainEvents()
	for _, c := range loop.cameras {
		err = errors.Join(err, c.core.Close(), c.spoolLock.Close())
	}
	return err
}

func (c Config) validate() error {
	for index, modem := range c.Modems {
		if slices.ContainsFunc(c.Modems[:index], func(other config.Modem) bool { return other.Interface == modem.Interface }) {
			return fmt.Errorf("interface %q is given twice", modem.Interface)
		}
	}
	isStdinUsed := false
	for _, camera := range c.Cameras {
		for _, location := range []string{camera.Source, camera.LowSource} {
			if location == "-" && isStdinUsed {
				return errors.New(`only one source can be "-", the standard input`)
			}
			isStdinUsed = isStdinUsed || location == "-"
		}
	}
	return nil
}

func (l *eventLoop) startCameras(ctx context.Context) error {
	for _, settings := range l.config.Cameras {
		c, err := l.openCamera(settings)
		if err != nil {
			return nameError(settings, err)
		}
		l.cameras = append(l.cameras, c)
	}
	for _, c := range l.cameras {
		if err := c.startControl(ctx); err != nil {
			return nameError(c.config, err)
		}
		c.startModems(ctx)
		if !l.config.UploadOnly {
			c.startSources(ctx)
		}
	}
	if l.config.GPSDAddress != "" && !l.config.UploadOnly {
		l.goroutines.Go(func() { l.watchPosition(ctx) })
	}
	return nil
}

func (l *eventLoop) watchPosition(ctx context.Context) {
	gpsd.Watch(ctx, l.config.GPSDAddress, l.config.Logger, func(fix gpsd.Fix) {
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
