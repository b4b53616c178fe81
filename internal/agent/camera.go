package agent

import (
	"cmp"
	"errors"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// camera is one Core with its own spool, sockets and local interface.
type camera struct {
	loop   *eventLoop
	config config.Camera
	// key is the camera's first key. Later ones are for the same camera of the same cluster.
	key            wire.StreamKey
	logger         *slog.Logger
	spoolDirectory string
	spoolLock      io.Closer
	epochFile      *epochFile
	core           *core.Core
	control        *control.Server
	speech         speechOutput
	modems         []*cameraModem
	reporter       *statusReporter
	orphanedSpools []control.OrphanedSpool
	upgrade        cameraUpgrade
	isRemoved      bool

	modemTasks []*task
	// sources is indexed by video track, and sockets by path.
	sources  map[media.Track]runningSource
	sockets  map[string]*task
	diskJobs sync.WaitGroup
	// keyringMutex orders the reads and writes of the rotated keys. Its holder may wait for the event loop.
	keyringMutex sync.Mutex

	lastCaptured  media.Instant
	nextCaptureAt [media.TrackCount]media.Instant
	// receivedAt is when the source gave the latest frame of each track.
	receivedAt [media.TrackCount]media.Instant
	videoUntil media.Instant
	finishedAt media.Instant
	// statesAtReload has the state of each track when a reload last stopped the main source.
	statesAtReload [media.TrackCount]trackState
	sourceEnded    bool
	sourceError    error
	// hasPlayedFile says that the source that has ended is a regular file, so that no restart would record anything new.
	hasPlayedFile bool
	refusalCount  int
}

// openCamera returns a camera that shares nothing with the event loop until applyChange.
func (l *eventLoop) openCamera(settings config.Camera, key wire.StreamKey) (_ *camera, err error) {
	c := &camera{
		loop: l, key: key, reporter: newStatusReporter(readClock()), sourceEnded: l.config.UploadOnly,
		spoolDirectory: selectSpoolDirectory(l.config.SpoolDirectory, settings.Name, key),
		sources:        map[media.Track]runningSource{}, sockets: map[string]*task{},
	}
	c.setConfig(settings)
	c.control = control.NewServer(settings.MaxBitrateKbps, readClock, c.recordMarker)
	c.speech.camera = c
	if c.spoolLock, err = spool.Lock(vfs.Default, c.spoolDirectory); err != nil {
		return nil, err
	}
	if c.core, err = core.New(readClock(), c.buildCoreConfig()); err != nil {
		return nil, errors.Join(err, c.spoolLock.Close())
	}
	c.restoreEpoch()
	c.restoreKeyring()
	return c, nil
}

// closeCameras closes cameras that the event loop does not use any more. It waits for the disk.
func closeCameras(cameras []*camera) error {
	var cores []*core.Core
	for _, c := range cameras {
		c.diskJobs.Wait()
		cores = append(cores, c.core)
	}
	err := core.CloseAll(cores...)
	isSaved := err == nil
	for _, c := range cameras {
		c.epochFile.close(isSaved)
		err = errors.Join(err, c.spoolLock.Close())
	}
	return err
}

func (c *camera) setConfig(settings config.Camera) {
	if settings.Key != c.config.Key {
		c.refusalCount = 0
	}
	if c.config, c.logger = settings, c.loop.config.Logger; settings.Name != "" {
		c.logger = c.logger.With("name", settings.Name)
	}
	c.reporter.logger = c.logger
}

func (c *camera) buildCoreConfig() core.Config {
	return core.Config{
		Key:          c.config.Key,
		Version:      c.loop.config.Version,
		FS:           vfs.Default,
		Directory:    c.spoolDirectory,
		PathCount:    1,
		MinBitrate:   c.config.MinBitrateKbps * 1000,
		MaxBitrate:   c.config.MaxBitrateKbps * 1000,
		SourceDelay:  c.config.SourceDelay,
		IsUploadOnly: c.loop.config.UploadOnly,
		WallClock:    media.NewTimestamp(time.Now()),
		Observer: core.Observer{
			OnSession: func(_ media.Instant, session core.SessionInfo) {
				c.refusalCount = 0
				c.logEpochFileError(c.epochFile.writeEpoch(session.Epoch))
			},
			OnRefusal:       c.noteRefusal,
			OnKeyringChange: c.noteKeyringChange,
			OnDurable:       c.upgrade.noteDurable,
		},
		SpeechOutput: &c.speech,
		Manager:      c.getManager(),
		StartDiskJob: c.startDiskJob,
	}
}

func (c *camera) noteRefusal(now media.Instant, _ error) {
	if c.loop.onRefusal == nil {
		c.refusalCount++
		c.startKeyringTask(c.reloadKeyring)
		return
	}
	// The host finds and logs the cause. A node has answered, and the next handshake is due within this time.
	c.reporter.nextOfflineLogAt = now.Add(2 * contactTimeout)
	c.loop.onRefusal()
}

// buildSharedCoreConfig adds the budget and the modems, which only the event loop may use.
func (c *camera) buildSharedCoreConfig() core.Config {
	settings := c.buildCoreConfig()
	settings.Budget, settings.Modems, settings.PathCount = c.loop.budget, c.loop.modems, len(c.loop.modems)
	for _, modem := range c.loop.config.Modems {
		settings.PathNames = append(settings.PathNames, nameModem(modem))
	}
	return settings
}

func nameModem(settings config.Modem) string { return cmp.Or(settings.Interface, "default") }

func (c *camera) startDiskJob(job *spool.Job) {
	c.loop.runningJobCount++
	c.diskJobs.Add(1)
	go func() { // closeCameras waits for it
		job.Execute()
		c.loop.diskJobs <- func(now media.Instant) {
			c.core.CompleteDiskJob(now, job)
			c.loop.runningJobCount--
			c.diskJobs.Done()
		}
	}()
}

// flushCore passes the Core's output to the modems and the encoder.
func (c *camera) flushCore(now media.Instant, buffer []byte) {
	c.core.SendDatagrams(now, buffer)
	c.control.PublishCommand(control.EncoderCommand{BitrateKbps: c.core.BitrateTarget() / 1000, Keyframe: c.core.TakeKeyframeRequest()})
}
