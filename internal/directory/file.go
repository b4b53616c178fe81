package directory

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/google/renameio/v2"

	"example.com/fieldcam/internal/media"
)

const (
	// statusFileName carries the version of the Status encoding.
	statusFileName = "camera-statuses-v1.cbor"
	saveInterval   = 15 * time.Second
	// unregisteredLifetime is how long after its last contact a camera that the registry lacks keeps its status. The registry may lag.
	unregisteredLifetime = time.Minute
)

var fileDecoding, _ = cbor.DecOptions{MaxMapPairs: math.MaxInt32}.DecMode()

func (d *Directory) getFilePath() string {
	return filepath.Join(d.config.StateDirectory, statusFileName)
}

// loadStatuses publishes the saved statuses, which only a node that is no index node then drops.
func (d *Directory) loadStatuses() error {
	data, err := os.ReadFile(d.getFilePath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var saved map[media.CameraID]Status
	if err == nil {
		err = fileDecoding.Unmarshal(data, &saved)
	}
	var entries []partEntry
	var keys []partKey
	now := d.getClusterTime()
	for camera, status := range saved {
		status.Camera, status.Connected = camera, false
		status.ClampTimes(now)
		entries, keys = new(publisher).appendChangedParts(entries, &status, &Status{}), appendPartKeys(keys, camera)
	}
	d.parts.PutEntries(entries...)
	d.parts.ReleaseKeys(keys...)
	return err
}

// saveStatuses deletes the expired positions and the statuses of deleted cameras, and writes the statuses if any has changed.
func (d *Directory) saveStatuses() error {
	isChanged := d.isUnsaved.Swap(false)
	d.mutex.RLock()
	entries := make(map[media.CameraID]entry, len(d.table.entries))
	for camera, known := range d.table.entries {
		entries[camera] = *known
	}
	d.mutex.RUnlock()

	hasExpired := d.config.BuildExpiryCheck()
	deletedBefore := d.getClusterTime().Add(-unregisteredLifetime)
	for camera, known := range entries {
		if contact := known.parts[partContact]; contact != nil && contact.Time < deletedBefore && d.config.Fleet.GetCamera(camera) == nil {
			delete(entries, camera)
			d.deleteParts(appendPartKeys(nil, camera)...)
			isChanged = true
		} else if fix := known.parts[partPosition]; fix != nil && hasExpired(camera, fix.Time) {
			known.parts[partPosition], isChanged = nil, true
			entries[camera] = known
			d.deleteParts(newPartKey(camera, partPosition))
		}
	}
	if !isChanged {
		return nil
	}
	statuses := make(map[media.CameraID]*Status, len(entries))
	for camera, known := range entries {
		statuses[camera] = new(known.parts.joinStatus(camera))
		statuses[camera].LastVideo, statuses[camera].Agent.Modems = known.lastVideo, known.parts.decodeModems()
	}
	data, err := cbor.Marshal(statuses)
	if err == nil {
		err = renameio.WriteFile(d.getFilePath(), data, 0o600, renameio.WithTempDir(d.config.StateDirectory))
	}
	if err != nil {
		d.isUnsaved.Store(true)
	}
	return err
}

func (d *Directory) deleteParts(keys ...partKey) {
	d.parts.DeleteKeys(keys...)
	d.dropParts(keys)
}
