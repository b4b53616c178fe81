package agent

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/google/renameio/v2"

	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/settings"
	"example.com/fieldcam/internal/settings/trial"
	"example.com/fieldcam/internal/wait"
	"example.com/fieldcam/internal/wire"
)

// settingsFileName is in the spool directory. The file holds the passwords of source URLs.
const settingsFileName = "settings.json"

// remoteSettings is the trial.Host of an event loop. It belongs to serveReloads, apart from the fields from received on.
type remoteSettings struct {
	loop *eventLoop
	// ctx ends with the event loop.
	ctx     context.Context
	manager *trial.Manager
	// local is the vehicle's own configuration.
	local config.Vehicle

	received  chan struct{}
	isTesting atomic.Bool
	mutex     sync.Mutex // A leaf lock.
	// inbox has the latest document of each camera that the manager has not taken, and effective what each camera runs with.
	inbox     map[*camera]receivedDocument
	effective map[*camera][]settings.Setting
}

type receivedDocument struct {
	revision uint64
	data     []byte
}

func newRemoteSettings(ctx context.Context, l *eventLoop) *remoteSettings {
	r := &remoteSettings{loop: l, ctx: ctx, received: make(chan struct{}, 1), inbox: map[*camera]receivedDocument{}}
	records, err := r.readRecords()
	if err != nil {
		l.config.Logger.Error("the saved remote settings cannot be read; the vehicle's own apply until the cluster sends them again", "error", err)
	}
	r.manager = trial.NewManager(r, records, l.config.Logger)
	// An upload has no video to judge a change by, and may run beside the agent that owns the file.
	if !l.config.UploadOnly {
		l.management.HandleTopic(wire.TopicSettings, r.queueDocument)
	}
	l.management.HandleMethod(settings.ListMethod, r.listSettings)
	return r
}

func (r *remoteSettings) getFilePath() string {
	return filepath.Join(r.loop.config.SpoolDirectory, settingsFileName)
}

func (r *remoteSettings) readRecords() (records trial.Records, err error) {
	data, err := os.ReadFile(r.getFilePath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(data, &records); err != nil {
		return nil, err
	}
	return records, nil
}

// SaveRecords implements trial.Host.
func (r *remoteSettings) SaveRecords(records trial.Records) error {
	data, err := json.Marshal(records)
	if err != nil {
		return err
	}
	return renameio.WriteFile(r.getFilePath(), data, 0o600, renameio.WithTempDir(r.loop.config.SpoolDirectory))
}

// CheckVehicle implements trial.Host.
func (r *remoteSettings) CheckVehicle(vehicle config.Vehicle) error { return validateVehicle(vehicle) }

// ApplyVehicle implements trial.Host.
func (r *remoteSettings) ApplyVehicle(vehicle config.Vehicle) error {
	return r.loop.changeVehicle(r.ctx, vehicle)
}

// ReadHealth implements trial.Host.
func (r *remoteSettings) ReadHealth() (health []trial.Health) {
	r.loop.runInLoop(func(now media.Instant) {
		for _, c := range r.loop.cameras {
			status := c.core.Status(now)
			h := trial.Health{IsWatched: c.core.IsWatched()}
			h.WorkedAt[trial.SignalConnection] = c.core.GetContactTime()
			h.WorkedAt[trial.SignalVideo], h.Errors[trial.SignalVideo] = c.receivedAt[media.TrackVideo], status.Details.SourceError
			h.WorkedAt[trial.SignalLowVideo], h.Errors[trial.SignalLowVideo] = c.receivedAt[media.TrackLowVideo], status.Details.LowSourceError
			if !status.SpoolFull {
				h.WorkedAt[trial.SignalSpool] = now
			}
			health = append(health, h)
		}
	})
	return health
}

// loadVehicle calls apply with local, which is valid, and the remote settings that have passed their trials.
func (r *remoteSettings) loadVehicle(local config.Vehicle, apply func(config.Vehicle) error) error {
	var cameras []string
	for _, camera := range local.Cameras {
		key, err := core.ParseKey(camera.Key)
		if err != nil {
			return nameError(camera, err)
		}
		cameras = append(cameras, key.DescribeCamera())
	}
	err := r.manager.Load(readClock(), local, cameras, apply)
	if err == nil {
		r.mutex.Lock()
		r.local = local
		r.mutex.Unlock()
	}
	return err
}

// getLocal returns the vehicle's own configuration as it was last loaded. Any goroutine may call it.
func (r *remoteSettings) getLocal() config.Vehicle {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.local
}

func (r *remoteSettings) queueDocument(c *camera, _ media.Instant, revision uint64, data []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.inbox[c] = receivedDocument{revision, data}
	wait.Notify(r.received)
}

// pollTrials reports whether it is due again after trial.PollInterval.
func (r *remoteSettings) pollTrials() (isActive bool) {
	r.mutex.Lock()
	inbox := r.inbox
	r.inbox = map[*camera]receivedDocument{}
	r.mutex.Unlock()
	for c, document := range inbox {
		r.manager.Receive(c.key.DescribeCamera(), document.revision, document.data)
	}
	isActive = r.manager.Poll(readClock())
	r.isTesting.Store(r.manager.IsOnTrial())
	r.loop.runInLoop(func(media.Instant) { r.publishReports() })
	return isActive
}

// publishReports runs on the event loop while serveReloads waits, or before both start.
func (r *remoteSettings) publishReports() {
	effective := map[*camera][]settings.Setting{}
	for index, c := range r.loop.cameras {
		c.core.SetReport(wire.TopicSettings, r.manager.GetTopicReport(index))
		effective[c] = r.manager.ListSettings(index)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.effective = effective
}

func (r *remoteSettings) listSettings(_ context.Context, c *camera, _ []byte) ([]byte, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return json.Marshal(r.effective[c])
}

// isOnTrial reports whether remote settings are being tested. Any goroutine may call it.
func (r *remoteSettings) isOnTrial() bool { return r.isTesting.Load() }
