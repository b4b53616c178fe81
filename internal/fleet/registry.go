// Package fleet owns the camera registry: IDs, names, groups, the issue of stream keys, and the
// import of spreadsheets.
//
// It imports control, media, wire and apierror. What fencing needs is in the ownership record,
// which the registry creates in the same commit as the camera. A Registry is safe for concurrent
// use, and its reads need no quorum.
package fleet

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// Camera is one row of the registry. Cameras that a Registry returns are immutable.
type Camera struct {
	ID    media.CameraID `json:"id"`
	Name  string         `json:"name"`
	Group string         `json:"group"`
	// ExternalID is the name of the camera in another system, or "".
	ExternalID string `json:"external_id,omitempty"`
	// CreatedAt is the cluster time of the registration. It is zero for a camera that the first release added.
	CreatedAt media.Timestamp `json:"created_at,omitzero"`
	// RenamedAt is the cluster time of the last rename, or zero if that is unknown.
	RenamedAt media.Timestamp `json:"renamed_at,omitzero"`
	// FormerGroups has the cluster time at which the camera last left each group.
	FormerGroups map[string]media.Timestamp `json:"former_groups,omitempty"`
	// Source is nil unless gateways serve the camera.
	Source *Source `json:"source,omitempty"`

	sortKey, storedNameKey string
}

// CameraKeyPrefix precedes the ID in the control key of each camera.
const CameraKeyPrefix = "fleet/cameras/"

var cameraSchema = control.Schema[Camera]{Prefix: CameraKeyPrefix, Version: 1, Tracking: control.TrackDeletions}

func formatRowName(id media.CameraID) string { return strconv.FormatUint(uint64(id), 10) }

func (c Camera) newPutOp() control.Op { return cameraSchema.PutOp(formatRowName(c.ID), c) }

// ParseCameraOp returns the camera that op writes, or only its ID if op deletes it.
func ParseCameraOp(op control.Op) (camera Camera, isCameraOp bool) {
	name, isCameraKey := strings.CutPrefix(op.Key, CameraKeyPrefix)
	if !isCameraKey || op.Action == control.ActionCheck {
		return Camera{}, false
	}
	if op.Action == control.ActionDelete {
		id, err := strconv.ParseUint(name, 10, 32)
		return Camera{ID: media.CameraID(id)}, err == nil
	}
	camera, err := control.Codec[Camera]{Version: cameraSchema.Version}.Decode(op.Value)
	return camera, err == nil
}

func (c *Camera) moveToGroup(group string, now media.Timestamp) {
	if c.Group != "" && c.Group != group {
		formerGroups := map[string]media.Timestamp{}
		maps.Copy(formerGroups, c.FormerGroups)
		formerGroups[c.Group] = max(now, formerGroups[c.Group])
		c.FormerGroups = formerGroups
	}
	c.Group = group
}

// Config configures a Registry.
type Config struct {
	Store control.Store
	// ClusterKey and IngestAddresses go into each stream key.
	ClusterKey      wire.PublicKey
	IngestAddresses func(media.CameraID) []string
	// ListAlternatives, if set, completes those addresses.
	ListAlternatives func(addresses []string) wire.Alternatives
	// NewRecordOp returns the write of a new camera's ownership record.
	NewRecordOp func(media.CameraID, wire.PublicKey) control.Op
	// Now returns the cluster time. It defaults to the wall clock.
	Now    func() media.Timestamp
	Logger *slog.Logger
}

// Registry is one node's view of the registered cameras.
type Registry struct {
	config    Config
	stopWatch func()
	// retrySemaphore is held by the transaction that repeats after a conflict.
	retrySemaphore *semaphore.Weighted

	mutex        sync.RWMutex
	byID         map[media.CameraID]*Camera
	byName       map[string]*Camera
	rowsByName   map[string][]*Camera
	byExternalID map[string][]*Camera
	countByGroup map[string]int
	// gatewayCameras is the part of byID that has a Source.
	gatewayCameras map[media.CameraID]*Camera
	// highestID is that of any row so far. A camera that returns from the archive may be above the allocator.
	highestID media.CameraID

	// sortMutex is taken before mutex. It is separate so that a sort delays no viewer's lookup.
	sortMutex sync.Mutex
	sorted    []*Camera
	// unsorted has the cameras that have changed since sorted was built. mutex guards it, and hasChanged repeats whether it has any.
	unsorted   map[media.CameraID]struct{}
	hasChanged atomic.Bool
}

// New returns a Registry that follows the control state until Close.
func New(config Config) *Registry {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.Now == nil {
		config.Now = func() media.Timestamp { return media.NewTimestamp(time.Now()) }
	}
	r := &Registry{config: config, byID: map[media.CameraID]*Camera{}, byName: map[string]*Camera{}, countByGroup: map[string]int{}}
	r.rowsByName, r.unsorted, r.gatewayCameras = map[string][]*Camera{}, map[media.CameraID]struct{}{}, map[media.CameraID]*Camera{}
	r.byExternalID, r.retrySemaphore = map[string][]*Camera{}, semaphore.NewWeighted(1)
	r.stopWatch = config.Store.Watch(cameraSchema.Prefix, r.applyUpdate)
	return r
}

// Close stops following the control state.
func (r *Registry) Close() { r.stopWatch() }

func (r *Registry) applyUpdate(update control.Update) {
	for _, entry := range update.Entries {
		row, err := cameraSchema.DecodeEntry(entry)
		if err != nil {
			r.config.Logger.Error("ignoring a camera that cannot be decoded", "error", err)
		}
		id, _ := strconv.ParseUint(row.Name, 10, 32)
		var camera *Camera
		if row.Exists() {
			camera = new(row.Value)
			camera.sortKey, camera.storedNameKey = computeSortKey(camera.Name), foldName(camera.Name)
		}
		r.replaceCamera(media.CameraID(id), camera)
	}
}

// replaceCamera updates the indexes. A nil camera deletes the row.
func (r *Registry) replaceCamera(id media.CameraID, camera *Camera) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.indexExternalID(r.byID[id], camera)
	if old := r.byID[id]; old != nil {
		r.unindexCamera(id)
		r.indexRows(old.storedNameKey, slices.DeleteFunc(r.rowsByName[old.storedNameKey], func(row *Camera) bool { return row.ID == id }))
		if r.countByGroup[old.Group]--; r.countByGroup[old.Group] == 0 {
			delete(r.countByGroup, old.Group)
		}
	}
	if camera != nil {
		r.indexRows(camera.storedNameKey, append(r.rowsByName[camera.storedNameKey], camera))
		r.countByGroup[camera.Group]++
		r.highestID = max(r.highestID, id)
	}
	r.hasChanged.Store(true)
}

// indexRows indexes the rows whose folded name is nameKey. Only the merge after a restore stores several.
// The highest ID then has the name, and each other camera has its ID as a suffix.
func (r *Registry) indexRows(nameKey string, rows []*Camera) {
	if r.rowsByName[nameKey] = rows; len(rows) == 0 {
		delete(r.rowsByName, nameKey)
	}
	slices.SortFunc(rows, func(a, b *Camera) int { return cmp.Compare(b.ID, a.ID) })
	for index, camera := range rows {
		if index > 0 {
			camera = new(*camera)
			camera.Name = normalizeText(fmt.Sprintf("%.*s (camera %d)", maxNameLength-len(" (camera 4294967295)"), camera.Name, camera.ID))
			camera.sortKey = computeSortKey(camera.Name)
		}
		r.unindexCamera(camera.ID)
		r.byID[camera.ID], r.byName[foldName(camera.Name)] = camera, camera
		if camera.Source != nil {
			r.gatewayCameras[camera.ID] = camera
		}
	}
}

func (r *Registry) unindexCamera(id media.CameraID) {
	// Another camera may have the name already.
	if old := r.byID[id]; old != nil && r.byName[foldName(old.Name)] == old {
		delete(r.byName, foldName(old.Name))
	}
	delete(r.byID, id)
	delete(r.gatewayCameras, id)
	r.unsorted[id] = struct{}{}
}

// GetCamera returns the camera with the given ID, or nil.
func (r *Registry) GetCamera(id media.CameraID) *Camera {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.byID[id]
}

// FindCamera returns the camera with the given name, in any letter case, or nil.
func (r *Registry) FindCamera(name string) *Camera {
	key := foldName(normalizeText(name))
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.byName[key]
}

// ListCameras returns all cameras by name, with numbers in numeric order. The slice is shared and
// must not be modified.
func (r *Registry) ListCameras() []*Camera {
	r.sortMutex.Lock()
	defer r.sortMutex.Unlock()
	if !r.hasChanged.Swap(false) {
		return r.sorted
	}
	r.mutex.Lock()
	changed := r.unsorted
	r.unsorted = map[media.CameraID]struct{}{}
	var added []*Camera
	for id := range changed {
		if camera := r.byID[id]; camera != nil {
			added = append(added, camera)
		}
	}
	r.mutex.Unlock()
	slices.SortFunc(added, compareCameras)
	merged := make([]*Camera, 0, len(r.sorted)+len(added))
	for _, camera := range r.sorted {
		if _, isChanged := changed[camera.ID]; isChanged {
			continue
		}
		for len(added) > 0 && compareCameras(added[0], camera) < 0 {
			merged, added = append(merged, added[0]), added[1:]
		}
		merged = append(merged, camera)
	}
	merged = append(merged, added...)
	r.sorted = merged
	return r.sorted
}

func compareCameras(a, b *Camera) int {
	return cmp.Or(strings.Compare(a.sortKey, b.sortKey), cmp.Compare(a.ID, b.ID))
}

func (r *Registry) countCameras() int {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return len(r.byID)
}

// CountByGroup returns a new map with the number of cameras in each group.
func (r *Registry) CountByGroup() map[string]int {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return maps.Clone(r.countByGroup)
}

// NewStreamKey draws a key for a camera. The caller stores its public half in the ownership record.
func (r *Registry) NewStreamKey(id media.CameraID) wire.StreamKey {
	key := wire.NewStreamKey(id, r.config.ClusterKey, r.config.IngestAddresses(id))
	if r.config.ListAlternatives != nil {
		key.Alternatives = r.config.ListAlternatives(key.Addresses)
	}
	return key
}
