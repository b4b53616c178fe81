// Package rollout is the nodes' side of remote upgrades: it stores signed releases, offers them to the agents in stages, and
// stops when upgrades fail. It holds no key, so it can neither sign nor verify a release.
//
// The control state lists the releases and the rollouts. The files are in each node's state directory, and the agents' progress
// is in the cameras' statuses, so nothing is committed for a single camera.
//
// The package imports client, control, rpc, statedir, media, release and wait. A Service is safe for concurrent use. Run owns one
// goroutine for the offers, one for the files and one for the stages.
package rollout

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

// Mesh is the part of mesh.Mesh that carries the files between the nodes.
type Mesh interface {
	Mux() *http.ServeMux
	IsReachable(node control.NodeID) bool
	SendRequest(ctx context.Context, node control.NodeID, method, path string, body io.Reader, readBody func(io.Reader) error) error
	SendStream(ctx context.Context, node control.NodeID, method, path string, body io.Reader, readBody func(io.Reader) error) error
}

// Config configures a Service. All fields are required.
type Config struct {
	Store     control.Store
	Mesh      Mesh
	Self      control.NodeID
	ListNodes func() []control.NodeInfo
	// StateDirectory gets the files, while HasFreeBytes allows.
	StateDirectory string
	HasFreeBytes   func(byteCount int64) bool
	// Observe reads this node's own table of statuses, which has every camera while IsAuthoritative.
	Observe         func(media.CameraID) Observation
	IsAuthoritative func() bool
	// OnChange receives the cameras whose offer has changed. Run calls it.
	OnChange func([]media.CameraID)
	// RecordEvent audits a step that the rollout has taken by itself.
	RecordEvent func(action, detail string)
	// Now returns the cluster time.
	Now    func() media.Timestamp
	Logger *slog.Logger
}

// Service is one node's view of the releases and the rollouts.
type Service struct {
	config      Config
	releases    *control.Table[[]storedFile]
	rollouts    *control.Table[record]
	assignments atomic.Pointer[assignments]
	isSending   atomic.Bool

	offersChanged, releasesChanged, rolloutsChanged chan struct{}
}

// New returns a Service that follows the control state until Close.
func New(config Config) *Service {
	s := &Service{config: config, offersChanged: make(chan struct{}, 1), releasesChanged: make(chan struct{}, 1), rolloutsChanged: make(chan struct{}, 1)}
	s.releases = control.NewTable(control.TableConfig[[]storedFile]{
		Store: config.Store, Schema: releaseSchema, Logger: config.Logger, OnChange: func([]control.Change[[]storedFile]) {
			wait.Notify(s.offersChanged)
			wait.Notify(s.releasesChanged)
		},
	})
	s.rollouts = control.NewTable(control.TableConfig[record]{
		Store: config.Store, Schema: rolloutSchema, Logger: config.Logger, OnChange: func([]control.Change[record]) { wait.Notify(s.offersChanged) },
	})
	s.assignments.Store(&assignments{})
	s.updateAssignments()
	s.handlePeerRequests()
	return s
}

// Close stops following the control state.
func (s *Service) Close() {
	s.releases.Close()
	s.rollouts.Close()
}

// Run works until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { s.keepFiles(ctx) })
	group.Go(func() { s.runStages(ctx) })
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.offersChanged:
			if changed := s.updateAssignments(); len(changed) > 0 {
				s.config.OnChange(changed)
			}
			wait.Notify(s.rolloutsChanged)
		}
	}
}

// listRows returns the rollouts, the earliest first.
func (s *Service) listRows() []control.Row[record] {
	rows := s.rollouts.Rows()
	slices.SortFunc(rows, compareStartTimes)
	return rows
}

// commitPlan commits the result of plan, which reads the tables, and starts again on a conflict.
func (s *Service) commitPlan(ctx context.Context, plan func() ([]control.Op, error)) error {
	for {
		var ops []control.Op
		err := s.config.Store.Sync(ctx)
		if err == nil {
			ops, err = plan()
		}
		if err == nil {
			_, err = s.config.Store.Commit(ctx, ops...)
		}
		if !errors.Is(err, control.ErrConflict) {
			return err
		}
	}
}
