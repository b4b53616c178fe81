package upload

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

// maxChangedCameras is the number of changed cameras from which it is cheaper for a node to read those of its own again.
const maxChangedCameras = 4096

// Config configures a Service. All fields are required.
type Config struct {
	Store control.Store
	// FindGroup returns the group of a registered camera.
	FindGroup func(media.CameraID) (group string, exists bool)
	// OnChange receives the cameras whose Directive may have changed, or nil for all. Run calls it.
	OnChange func([]media.CameraID)
	// IsUploaded reports whether this node owns the camera and knows that it has no footage of the request left.
	IsUploaded func(media.CameraID, Request) bool
	// IsLeader selects the node that removes expired requests and the rows of deleted cameras.
	IsLeader func() bool
	// Now returns the cluster time.
	Now    func() media.Timestamp
	Logger *slog.Logger
}

// Service is one node's view of the policies and requests.
type Service struct {
	config            Config
	groups, overrides *control.Table[Settings]
	requests          *control.Table[[]Request]
	changed           chan struct{}

	mutex            sync.Mutex // A leaf lock.
	retentionByGroup map[string]time.Duration
	holds            map[string]hold
	heldTimes        map[media.CameraID][]media.TimeRange
	// openCameras have an open request.
	openCameras    map[media.CameraID]struct{}
	changedCameras map[media.CameraID]struct{}
	haveAllChanged bool
}

// New returns a Service that follows the control state until Close.
func New(config Config) *Service {
	s := &Service{
		config: config, changed: make(chan struct{}, 1), retentionByGroup: map[string]time.Duration{}, holds: map[string]hold{},
		heldTimes: map[media.CameraID][]media.TimeRange{}, openCameras: map[media.CameraID]struct{}{}, changedCameras: map[media.CameraID]struct{}{},
	}
	s.groups = control.NewTable(control.TableConfig[Settings]{
		Store: config.Store, Schema: groupSchema, Logger: config.Logger, OnChange: func([]control.Change[Settings]) { s.markAllChanged() },
	})
	s.overrides = control.NewTable(control.TableConfig[Settings]{
		Store: config.Store, Schema: cameraSchema, Logger: config.Logger, OnChange: func(changes []control.Change[Settings]) {
			for _, change := range changes {
				s.MarkChanged(parseRowName(change.New.Name))
			}
		},
	})
	s.requests = control.NewTable(control.TableConfig[[]Request]{
		Store: config.Store, Schema: requestSchema, Logger: config.Logger, OnChange: s.applyRequests,
	})
	return s
}

// Close stops following the control state.
func (s *Service) Close() {
	s.groups.Close()
	s.overrides.Close()
	s.requests.Close()
}

func formatRowName(camera media.CameraID) string { return strconv.FormatUint(uint64(camera), 10) }

func parseRowName(name string) media.CameraID {
	id, _ := strconv.ParseUint(name, 10, 32) // No camera has ID 0.
	return media.CameraID(id)
}

func (s *Service) applyRequests(changes []control.Change[[]Request]) {
	for _, change := range changes {
		camera := parseRowName(change.New.Name)
		s.mutex.Lock()
		if s.openCameras[camera] = (struct{}{}); !slices.ContainsFunc(change.New.Value, Request.IsOpen) {
			delete(s.openCameras, camera)
		}
		s.mutex.Unlock()
		s.MarkChanged(camera)
	}
}

func (s *Service) listOpenCameras() []media.CameraID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.openCameras))
}

// MarkChanged makes Run report cameras, such as those that may have moved to another group.
func (s *Service) MarkChanged(cameras ...media.CameraID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.haveAllChanged = s.haveAllChanged || len(s.changedCameras)+len(cameras) > maxChangedCameras; !s.haveAllChanged {
		for _, camera := range cameras {
			s.changedCameras[camera] = struct{}{}
		}
	}
	wait.Notify(s.changed)
}

func (s *Service) markAllChanged() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.haveAllChanged = true
	wait.Notify(s.changed)
}

// Run reports changes, and maintains the requests, until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { s.runMaintenance(ctx) })
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.changed:
			s.reportChanges()
		}
	}
}

func (s *Service) reportChanges() {
	s.mutex.Lock()
	cameras, haveAllChanged := slices.Collect(maps.Keys(s.changedCameras)), s.haveAllChanged
	clear(s.changedCameras)
	s.haveAllChanged = false
	s.mutex.Unlock()
	if haveAllChanged {
		s.config.OnChange(nil)
	} else if len(cameras) > 0 {
		s.config.OnChange(cameras)
	}
}
