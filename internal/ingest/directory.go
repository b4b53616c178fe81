package ingest

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/google/renameio/v2"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/rpc"
	"example.com/fieldcam/internal/ingest/shard"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

const (
	// These names carry the version of the CameraStatus encoding.
	statusPath      = "/ingest/v1/statuses"
	knownStatusPath = "/ingest/v1/known-statuses"
	statusFileName  = "camera-statuses-v1.cbor"

	statusMaxAge       = time.Second
	statusFetchTimeout = 500 * time.Millisecond
	statusSaveInterval = 15 * time.Second
)

// statusMethod returns the statuses of a node's own cameras, and knownStatusMethod all those of its Directory.
var (
	statusMethod      = rpc.Method[struct{}, []CameraStatus]{Path: statusPath}
	knownStatusMethod = rpc.Method[struct{}, []CameraStatus]{Path: knownStatusPath}
)

// Directory merges the camera statuses of all nodes. It keeps the last status of a camera whose
// owner has gone, also across restarts, so that an offline camera still shows its last contact and
// its backlog. It is safe for concurrent use.
type Directory struct {
	service  *Service
	filePath string

	mutex sync.Mutex // Held during a refresh, and taken before a shard's.
	// statuses is replaced, never modified. Peers read it without the mutex, since their refresh may overlap this node's.
	statuses atomic.Pointer[map[media.CameraID]CameraStatus]
	// syncedLinks maps each mesh.NodeID to the mesh.Link over which its known statuses were last fetched.
	syncedLinks sync.Map
	expiresAt   media.Instant
	// unansweredNodes has the mesh.NodeID of each peer whose statuses the latest refresh lacks.
	unansweredNodes sync.Map
}

// NewDirectory serves service's statuses to peers, and loads those that were saved in stateDirectory.
func NewDirectory(service *Service, stateDirectory string) *Directory {
	d := &Directory{service: service, filePath: filepath.Join(stateDirectory, statusFileName)}
	saved := map[media.CameraID]CameraStatus{}
	d.statuses.Store(&saved)
	data, err := os.ReadFile(d.filePath)
	if err == nil {
		err = cbor.Unmarshal(data, &saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		service.config.Logger.Warn("ignored the saved camera statuses", "file", d.filePath, "error", err)
	}
	statusMethod.Handle(service.config.Mesh.Mux(), func(context.Context, struct{}) ([]CameraStatus, error) { return service.Statuses(), nil })
	knownStatusMethod.Handle(service.config.Mesh.Mux(), func(context.Context, struct{}) ([]CameraStatus, error) {
		return slices.Collect(maps.Values(*d.statuses.Load())), nil
	})
	return d
}

// Statuses returns the status of every camera that has ever connected, at most a second old. The
// caller must not modify the map.
func (d *Directory) Statuses(ctx context.Context) map[media.CameraID]CameraStatus {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if media.Now() >= d.expiresAt {
		now, _ := d.service.config.Mesh.ClusterTime()
		reported, relayed := d.fetchAllStatuses(ctx)
		known := maps.Clone(*d.statuses.Load())
		for _, status := range relayed {
			known[status.Camera] = shard.MergeStatuses(known[status.Camera], status)
		}
		d.statuses.Store(new(mergeStatuses(now, known, reported)))
		d.expiresAt = media.Now().Add(statusMaxAge)
	}
	return *d.statuses.Load()
}

// Status returns one entry of Statuses.
func (d *Directory) Status(ctx context.Context, camera media.CameraID) (CameraStatus, bool) {
	status, exists := d.Statuses(ctx)[camera]
	return status, exists
}

// LacksStatusesOf reports whether node is reachable, from here or from a peer, and its statuses could not be fetched.
// A camera that it owns may then be connected although its status says otherwise.
func (d *Directory) LacksStatusesOf(node mesh.NodeID) bool {
	_, isUnanswered := d.unansweredNodes.Load(node)
	return isUnanswered && (d.service.config.Mesh.IsReachable(node) || mesh.IsReachedByPeer(d.service.config.Mesh.Peers(), node))
}

// ExpiryCheck reports whether a camera's position at a time has expired.
type ExpiryCheck func(media.CameraID, media.Timestamp) bool

// Run saves the statuses, without expired positions, periodically until ctx ends.
func (d *Directory) Run(ctx context.Context, buildExpiryCheck func() ExpiryCheck) error {
	for wait.Sleep(ctx, statusSaveInterval) == nil {
		if err := d.saveStatuses(ctx, buildExpiryCheck()); err != nil {
			d.service.config.Logger.Warn("failed to save the camera statuses", "file", d.filePath, "error", err)
		}
	}
	return nil
}

func (d *Directory) saveStatuses(ctx context.Context, hasExpired ExpiryCheck) error {
	statuses := maps.Clone(d.Statuses(ctx))
	for camera, status := range statuses {
		status.Agent.Fix = nil // Position has it.
		if status.PositionTime != 0 && hasExpired(camera, status.PositionTime) {
			status.Position, status.PositionTime = media.Position{}, 0
		}
		statuses[camera] = status
	}
	data, err := cbor.Marshal(statuses)
	if err != nil {
		return err
	}
	return renameio.WriteFile(d.filePath, data, 0o600, renameio.WithTempDir(filepath.Dir(d.filePath)))
}

// fetchAllStatuses returns the statuses of each node's own cameras as reported. relayed holds all that is known to
// the peers that have connected since the last call, because this node may have missed a camera's whole session.
func (d *Directory) fetchAllStatuses(ctx context.Context) (reported, relayed []CameraStatus) {
	// The result is shared, so it must not depend on one caller's cancellation.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), statusFetchTimeout)
	defer cancel()
	peers := d.service.config.Mesh.Peers()
	results, knownResults := make([][]CameraStatus, len(peers)), make([][]CameraStatus, len(peers))
	var group sync.WaitGroup
	for index, peer := range peers {
		if !peer.Reachable {
			d.unansweredNodes.Store(peer.Member.Node, nil)
			continue
		}
		send := rpc.BindNode(d.service.config.Mesh.SendRequest, peer.Member.Node)
		if synced, _ := d.syncedLinks.Load(peer.Member.Node); synced != peer.GetLink() {
			group.Go(func() {
				if statuses, err := knownStatusMethod.Send(ctx, send, struct{}{}); err == nil {
					knownResults[index] = statuses
					d.syncedLinks.Store(peer.Member.Node, peer.GetLink())
				}
			})
		}
		group.Go(func() {
			statuses, err := statusMethod.Send(ctx, send, struct{}{})
			if results[index] = statuses; err != nil {
				d.service.config.Logger.Debug("failed to fetch camera statuses", "peer", peer.Member.Node, "error", err)
				d.unansweredNodes.Store(peer.Member.Node, nil)
			} else {
				d.unansweredNodes.Delete(peer.Member.Node)
			}
		})
	}
	group.Wait()
	return append(slices.Concat(results...), d.service.Statuses()...), slices.Concat(knownResults...)
}

// mergeStatuses updates merged with reported, in which former owners may repeat a camera, and returns it.
func mergeStatuses(now media.Timestamp, merged map[media.CameraID]CameraStatus, reported []CameraStatus) map[media.CameraID]CameraStatus {
	for camera, status := range merged {
		status.ClampTimes(now)
		status.Connected = status.Connected && now.Sub(status.LastContact) <= shard.ConnectedTimeout
		status.OrphanedBytes, status.OrphanedOn = 0, 0
		merged[camera] = status
	}
	for _, newer := range reported {
		merged[newer.Camera] = shard.MergeStatuses(merged[newer.Camera], newer)
	}
	attributeOrphanedBacklogs(merged)
	return merged
}

func attributeOrphanedBacklogs(statuses map[media.CameraID]CameraStatus) {
	for reporter, status := range statuses {
		if status.Agent.Details == nil {
			continue
		}
		for _, backlog := range status.Agent.Details.OrphanedBacklogs {
			orphan := statuses[backlog.Camera]
			isOutdated := orphan.Spool == backlog.Spool && orphan.AgentReportedAt > status.AgentReportedAt
			if !isOutdated && (orphan.OrphanedOn == 0 || reporter < orphan.OrphanedOn) {
				orphan.Camera, orphan.OrphanedBytes, orphan.OrphanedOn = backlog.Camera, backlog.Bytes, reporter
				statuses[backlog.Camera] = orphan
			}
		}
	}
}
