// Package retention decides which footage expires, and deletes it from this node's store. It owns the retention periods, the legal
// holds, the clock by which footage expires, and the confirmation of any change that would delete footage.
//
// It imports media, store, mesh, control, footage and peercall. All methods of Service are safe for concurrent use. Run owns the
// goroutines that delete footage and save the clock's checkpoint.
package retention

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/peercall"
	"example.com/fieldcam/internal/store"
)

// DefaultInterval is the default of Config.RetentionInterval.
const DefaultInterval = 10 * time.Second

// Footage answers the questions of retention about what the cluster has recorded.
type Footage interface {
	// ListEstimates and GetExpiredBefore answer from the last comparison of this subcluster's inventories.
	ListEstimates(media.CameraID) store.Estimates
	GetExpiredBefore(media.CameraID) media.Timestamp
	// FetchExcerpts returns a function that gives what all subclusters know of any of cameras.
	FetchExcerpts(ctx context.Context, cameras ...media.CameraID) func(media.CameraID) footage.Excerpt
	ListStoredFootage(context.Context) StoredFootage
	ListArchived(context.Context, media.CameraID) (store.CameraSummary, error)
	// FindKeyframeBound returns a time at or before the keyframe that the picture at start needs, and whether it can still change.
	FindKeyframeBound(ctx context.Context, camera media.CameraID, start media.Timestamp) (bound media.Timestamp, isFinal bool)
}

// Config configures a Service. All fields are required. recording.Config describes those that it also has.
type Config struct {
	Store               *store.Store
	Control             control.Store
	Peers               *peercall.Caller
	Footage             Footage
	FindCamera          func(media.CameraID) (footage.Camera, bool)
	ReadClocks          func() ClockReading
	ReadUptime          func() (bootID string, uptime time.Duration)
	ListWaitingBacklogs func(context.Context) iter.Seq2[media.CameraID, footage.Backlog]
	ListIndexNodes      func() []mesh.NodeID
	RetentionInterval   time.Duration
	Logger              *slog.Logger
}

// Service is one node's access to the cluster's retention policy.
type Service struct {
	config               Config
	self                 mesh.NodeID
	peers                *peercall.Caller
	rules                *control.Table[Rule]
	cutoffs              *control.Table[media.Timestamp]
	holds                *holdTable
	clock                *deletionClock
	stopRestoreWatch     func()
	isRestoreUnconfirmed atomic.Bool
	keyframes            keyframeCache
	lastDeletionPolicy   atomic.Pointer[store.Policy]
	endpoints            struct {
		backlogDeletion peercall.Endpoint[deletionRequest, DeletionPart]
		deletion        peercall.SubclusterEndpoint[deletionRequest, DeletionPart]
	}
}

// New returns a Service that follows the control state until Close. It does not call config.Footage.
func New(config Config) *Service {
	s := &Service{
		config: config, self: config.Peers.GetSelf(), peers: config.Peers,
		rules:     control.NewTable(control.TableConfig[Rule]{Store: config.Control, Schema: RuleSchema, Logger: config.Logger}),
		cutoffs:   control.NewTable(control.TableConfig[media.Timestamp]{Store: config.Control, Schema: cutoffSchema, Logger: config.Logger}),
		holds:     newHoldTable(config.Control),
		keyframes: keyframeCache{bounds: map[media.CameraID]map[media.Timestamp]keyframeBound{}},
	}
	s.clock = &deletionClock{
		store: config.Control, readClocks: config.ReadClocks, readUptime: config.ReadUptime, nodeKey: fmt.Sprint(s.self), rules: s.rules,
		checkpoints: control.NewTable(control.TableConfig[clockCheckpoint]{Store: config.Control, Schema: checkpointSchema, Logger: config.Logger}),
		bootAnchors: control.NewTable(control.TableConfig[bootAnchor]{Store: config.Control, Schema: bootAnchorSchema, Logger: config.Logger}),
	}
	s.stopRestoreWatch = config.Control.Watch(control.RestoreSchema.Prefix, func(update control.Update) {
		for _, entry := range update.Entries {
			s.isRestoreUnconfirmed.Store(entry.Exists())
		}
	})
	return s
}

// RegisterEndpoints adds the routes of s to the mesh. Config.Footage must be ready.
func (s *Service) RegisterEndpoints() {
	s.endpoints.backlogDeletion = peercall.RegisterEndpoint(s.peers, "backlog-deletion", peercall.SearchTimeout, s.handleBacklogDeletion)
	s.endpoints.deletion = peercall.RegisterSubclusterEndpoint(s.peers, "deletion", peercall.DelegationTimeout, s.handleDeletion)
}

// Run deletes expired footage until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { s.runRetention(ctx) })
	group.Go(func() { s.runCheckpoints(ctx) })
	group.Wait()
}

// Close ends the watches of the control state.
func (s *Service) Close() {
	s.rules.Close()
	s.cutoffs.Close()
	s.holds.stopWatch()
	s.clock.checkpoints.Close()
	s.clock.bootAnchors.Close()
	s.stopRestoreWatch()
}

// GetClusterTime returns the cluster time of Config.ReadClocks.
func (s *Service) GetClusterTime() media.Timestamp { return s.config.ReadClocks().ClusterTime }

// SaveCheckpoint makes the present reading of the deletion clock durable. Run calls it every CheckpointInterval.
func (s *Service) SaveCheckpoint(ctx context.Context) error { return s.clock.saveCheckpoint(ctx) }
