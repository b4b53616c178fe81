// Package agent is the camera's process: it connects a core.Core to a video source, gpsd, the
// modems' sockets, the disk and the local control interface.
//
// One goroutine, the event loop, owns the Core and never blocks on I/O. Each of the other components has
// its own goroutine and reaches the loop through a channel.
package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/agent/gpsd"
	"example.com/fieldcam/internal/agent/modem"
	"example.com/fieldcam/internal/agent/source"
	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
)

// eventQueueLength holds the acks of several hundred milliseconds. A full queue blocks its writers.
const eventQueueLength = 64

// Config configures Run.
type Config struct {
	// Key is the stream key in its text form.
	Key string
	// Source is a source.Config.Location. Without one, Run only uploads the spool's backlog.
	Source string
	Stdin  io.Reader
	Loop   bool
	// Interfaces has one network interface for each path. Without any, one path follows the routing table.
	Interfaces     []string
	SpoolDirectory string
	// SpoolLimit is a core.Config.SpoolLimit.
	SpoolLimit int64
	// MinBitrateKbps and MaxBitrateKbps bound the target that the encoder is given.
	MinBitrateKbps, MaxBitrateKbps int
	// GPSDAddress is the "host:port" of gpsd, or empty to record no position.
	GPSDAddress string
	// ControlSocket is the path of the local interface, or empty for the one in the spool directory.
	ControlSocket string
	Logger        *slog.Logger
}

// ControlSocketPath returns where the local interface listens.
func (c Config) ControlSocketPath() string {
	return cmp.Or(c.ControlSocket, filepath.Join(c.SpoolDirectory, "agent.sock"))
}

// Run streams until ctx ends, or until the source has ended and its frames are acknowledged.
func Run(ctx context.Context, config Config) error {
	if config.MinBitrateKbps < 1 || config.MinBitrateKbps > config.MaxBitrateKbps {
		return fmt.Errorf("minimum bitrate %d kbit/s is outside the range of 1 to the maximum, %d kbit/s", config.MinBitrateKbps, config.MaxBitrateKbps)
	}
	if len(config.Interfaces) == 0 {
		config.Interfaces = []string{""}
	}
	lock, err := spool.Lock(vfs.Default, config.SpoolDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	loop := &eventLoop{
		config:   config,
		events:   make(chan func(media.Instant), eventQueueLength),
		diskJobs: make(chan *spool.Job, 1),
		control:  control.NewServer(config.MaxBitrateKbps),
	}
	if loop.core, err = core.New(readClock(), loop.buildCoreConfig()); err != nil {
		return err
	}
	var goroutines sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	if err = loop.startComponents(ctx, &goroutines); err == nil {
		err = loop.processEvents(ctx)
	}
	cancel()
	goroutines.Wait()
	loop.drainEvents()
	return errors.Join(err, loop.core.Close())
}

func (l *eventLoop) buildCoreConfig() core.Config {
	var names []string
	for _, name := range l.config.Interfaces {
		names = append(names, cmp.Or(name, "default"))
	}
	return core.Config{
		Key:        l.config.Key,
		FS:         vfs.Default,
		Directory:  l.config.SpoolDirectory,
		SpoolLimit: l.config.SpoolLimit,
		PathCount:  len(names),
		PathNames:  names,
		MinBitrate: l.config.MinBitrateKbps * 1000,
		MaxBitrate: l.config.MaxBitrateKbps * 1000,
		WallClock:  media.NewTimestamp(time.Now()),
		Observer: core.Observer{
			OnSession: func(media.Instant, core.SessionInfo) { l.refusalCount = 0 },
			OnRefusal: func(media.Instant, error) { l.refusalCount++ },
		},
		StartDiskJob: func(job *spool.Job) {
			l.isDiskBusy = true
			go func() { // drainEvents waits for it
				job.Execute()
				l.diskJobs <- job
			}()
		},
	}
}

func (l *eventLoop) startComponents(ctx context.Context, goroutines *sync.WaitGroup) error {
	logger := l.config.Logger
	listener, err := control.Listen(l.config.ControlSocketPath())
	if err != nil && l.config.ControlSocket != "" {
		return err
	}
	goroutines.Go(func() {
		if err == nil {
			err = l.control.Serve(ctx, listener)
		}
		if err != nil {
			// A spool on a FAT memory card cannot hold a socket, and video does not depend on one.
			logger.Warn("the local interface is unavailable; give another path with --control-socket", "error", err)
		}
	})
	for path, name := range l.config.Interfaces {
		added := modem.New(modem.Config{
			Interface: name,
			Logger:    logger.With("interface", cmp.Or(name, "default")),
			OnDatagram: func(port bond.PortIndex, datagram []byte) {
				l.postEvent(ctx, func(now media.Instant) { l.core.HandleDatagram(now, path, port, datagram) })
			},
			OnLinkChange: func(isUp bool) {
				l.postEvent(ctx, func(now media.Instant) { l.core.SetPathUp(now, path, isUp) })
			},
		})
		l.modems = append(l.modems, added)
		goroutines.Go(func() { added.Run(ctx) })
	}
	if l.sourceEnded = l.config.Source == ""; l.sourceEnded {
		return nil
	}
	goroutines.Go(func() {
		err := source.Run(ctx, source.Config{
			Location: l.config.Source, Stdin: l.config.Stdin, Loop: l.config.Loop, Now: readClock, Logger: logger,
			Emit: func(frame source.Frame) error {
				l.postEvent(ctx, func(now media.Instant) { l.captureVideo(now, frame) })
				return nil
			},
		})
		if ctx.Err() == nil {
			l.postEvent(ctx, func(media.Instant) { l.endSource(err) })
		}
	})
	if l.config.GPSDAddress != "" {
		goroutines.Go(func() {
			gpsd.Watch(ctx, l.config.GPSDAddress, logger, func(fix gpsd.Fix) {
				l.postEvent(ctx, func(now media.Instant) { l.capturePosition(now, fix) })
			})
		})
	}
	return nil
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
