package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/agent/modem"
	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const cameraDirectoryPrefix = "camera-"

// camera is one Core with its own spool, sockets and local interface.
type camera struct {
	loop           *eventLoop
	config         config.Camera
	key            wire.StreamKey
	logger         *slog.Logger
	spoolDirectory string
	spoolLock      io.Closer
	core           *core.Core
	control        *control.Server
	modems         []*modem.Modem
	reporter       *statusReporter
	// cancel ends goroutines.
	cancel          context.CancelFunc
	goroutines      sync.WaitGroup
	runningJobCount int
	orphanedSpools  []control.OrphanedSpool

	lastCaptured media.Instant
	videoUntil   media.Instant
	finishedAt   media.Instant
	sourceEnded  bool
	sourceError  error
	refusalCount int
}

func (l *eventLoop) startCamera(ctx context.Context, settings config.Camera) error {
	c, err := l.openCamera(settings)
	if err != nil {
		return err
	}
	l.cameras = append(l.cameras, c)
	ctx, c.cancel = context.WithCancel(ctx)
	c.startModems(ctx)
	if err := c.startControl(ctx); err != nil {
		return err
	}
	if !l.config.UploadOnly {
		c.startSources(ctx)
	}
	return nil
}

// closeCameras removes cameras, whose goroutines must have ended, from the loop.
func (l *eventLoop) closeCameras(cameras []*camera) (err error) {
	for _, c := range cameras {
		for c.runningJobCount > 0 {
			(<-l.diskJobs)(readClock())
		}
		err = errors.Join(err, c.core.Close(), c.spoolLock.Close())
		l.cameras = slices.DeleteFunc(l.cameras, func(other *camera) bool { return other == c })
	}
	return err
}

func (l *eventLoop) openCamera(settings config.Camera) (_ *camera, err error) {
	c := &camera{loop: l, config: settings, logger: l.config.Logger, sourceEnded: l.config.UploadOnly}
	if settings.Name != "" {
		c.logger = c.logger.With("name", settings.Name)
	}
	c.reporter, c.control = newStatusReporter(c.logger, readClock()), control.NewServer(settings.MaxBitrateKbps, c.recordMarker)
	if c.key, err = wire.ParseStreamKey(settings.Key); err != nil {
		return nil, err
	}
	c.spoolDirectory = c.selectSpoolDirectory()
	if c.spoolLock, err = spool.Lock(vfs.Default, c.spoolDirectory); err != nil {
		return nil, err
	}
	if c.core, err = core.New(readClock(), c.buildCoreConfig()); err != nil {
		return nil, errors.Join(err, c.spoolLock.Close())
	}
	return c, nil
}

// selectSpoolDirectory finds a spool by the camera's key, so that the backlog and the device's
// identity survive a new name, and the change from the command line to a vehicle file.
func (c *camera) selectSpoolDirectory() string {
	directory := c.loop.config.SpoolDirectory
	if c.config.Name != "" && spool.ReadCamera(vfs.Default, directory) != c.key.DescribeCamera() {
		return filepath.Join(directory, fmt.Sprint(cameraDirectoryPrefix, c.key.Camera))
	}
	return directory
}

func (c *camera) buildCoreConfig() core.Config {
	var names []string
	for _, settings := range c.loop.config.Modems {
		names = append(names, nameModem(settings))
	}
	return core.Config{
		Key:         c.config.Key,
		Version:     c.loop.config.Version,
		FS:          vfs.Default,
		Directory:   c.spoolDirectory,
		Budget:      c.loop.budget,
		PathCount:   len(names),
		PathNames:   names,
		Modems:      c.loop.modems,
		MinBitrate:  c.config.MinBitrateKbps * 1000,
		MaxBitrate:  c.config.MaxBitrateKbps * 1000,
		SourceDelay: c.config.SourceDelay,
		WallClock:   media.NewTimestamp(time.Now()),
		Observer: core.Observer{
			OnSession: func(media.Instant, core.SessionInfo) { c.refusalCount = 0 },
			OnRefusal: func(media.Instant, error) { c.refusalCount++ },
		},
		StartDiskJob: c.startDiskJob,
	}
}

func nameModem(settings config.Modem) string { return cmp.Or(settings.Interface, "default") }

func (c *camera) startDiskJob(job *spool.Job) {
	c.runningJobCount++
	go func() { // closeCameras waits for it
		job.Execute()
		c.loop.diskJobs <- func(now media.Instant) {
			c.runningJobCount--
			c.core.CompleteDiskJob(now, job)
		}
	}()
}

func (c *camera) startControl(ctx context.Context) error {
	listener, err := control.Listen(cmp.Or(c.config.ControlSocket, control.PrepareSocketPath(c.loop.config.SpoolDirectory, c.config.Name)))
	if err != nil && c.config.ControlSocket != "" {
		return err
	}
	c.goroutines.Go(func() {
		if err == nil {
			err = c.control.Serve(ctx, listener)
		}
		if err != nil {
			// A spool on a FAT memory card cannot hold a socket, and video does not depend on one.
			c.logger.Warn("the local interface is unavailable; give another path with --control-socket or control_socket", "error", err)
		}
	})
	return nil
}

func (c *camera) startModems(ctx context.Context) {
	for path, settings := range c.loop.config.Modems {
		added := modem.New(modem.Config{
			Interface:     settings.Interface,
			DSCP:          uint8(c.loop.config.DSCP),
			HostCacheFile: filepath.Join(c.spoolDirectory, "hosts-"+nameModem(settings)+".json"),
			Logger:        c.logger.With("interface", nameModem(settings)),
			OnDatagram: func(port bond.PortIndex, datagram []byte) {
				c.loop.postEvent(ctx, func(now media.Instant) { c.core.HandleDatagram(now, path, port, datagram) })
			},
			OnLinkChange: func(isUp bool) {
				c.loop.postEvent(ctx, func(now media.Instant) { c.core.SetPathUp(now, path, isUp) })
			},
		})
		c.modems = append(c.modems, added)
		c.goroutines.Go(func() { added.Run(ctx) })
	}
}

// flushCore passes the Core's output to the modems and the encoder.
func (c *camera) flushCore(now media.Instant, buffer []byte) {
	for datagram, ok := c.core.NextDatagram(now, buffer); ok; datagram, ok = c.core.NextDatagram(now, buffer) {
		c.modems[datagram.Path].Send(datagram.Port, datagram.Address, datagram.Payload)
	}
	c.control.PublishCommand(control.EncoderCommand{BitrateKbps: c.core.BitrateTarget() / 1000, Keyframe: c.core.TakeKeyframeRequest()})
}
