package directory

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/ingest/shard"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

const (
	// minCallInterval limits the calls that changes of views cause.
	minCallInterval = 20 * time.Millisecond
	// descriptionInterval is the period of the descriptions and the overview. Units are followed in every tick.
	descriptionInterval = 700 * time.Millisecond
	cellInterval        = 1400 * time.Millisecond
)

// followedCamera is a camera that some view lists.
type followedCamera struct {
	// Text is nil if the index node knows no such camera. It is replaced, never modified.
	description
	// changedAt is the round of the last change, or 0 before the first response. rowChangedAt is that of the last change of RowDigest.
	changedAt, rowChangedAt, usedAt round
}

// followedUnit is a camera in an area that some view shows.
type followedUnit struct {
	client.Unit
	changedAt, usedAt round
}

// followedArea is an area that some view shows. It has either units or cells.
type followedArea struct {
	request areaRequest
	units   []*followedUnit
	// lastKnown has the units that the area had when the node lost the index nodes.
	lastKnown []*followedUnit
	cells     []byte
	fetchedAt time.Time
	// changedAt is the round of the last change of its cells or of its set of units, or 0 before the first response.
	changedAt, usedAt round
}

// round numbers the calls of a subscription from 1.
type round uint64

// subscription holds what this node's views show, each thing once, as the last response of an index node had it.
type subscription struct {
	wake     chan struct{}
	overview atomic.Pointer[Overview]

	mutex    sync.RWMutex // Taken before the registry's.
	views    map[*View]struct{}
	cameras  map[media.CameraID]*followedCamera
	units    map[media.CameraID]*followedUnit
	areas    map[areaKey]*followedArea
	searches map[searchKey]*followedSearch
	// round is that of the last request, and appliedRound that of the last response.
	round, appliedRound round
	// updated is closed and replaced after each response.
	updated                   chan struct{}
	identity                  uint64
	unitCursor, cameraCursor  version
	describedAt, partialSince time.Time
	isPartial                 bool
}

func (s *subscription) initialize() {
	s.wake, s.updated = make(chan struct{}, 1), make(chan struct{})
	s.views, s.cameras, s.units = map[*View]struct{}{}, map[media.CameraID]*followedCamera{}, map[media.CameraID]*followedUnit{}
	s.areas, s.searches = map[areaKey]*followedArea{}, map[searchKey]*followedSearch{}
	s.overview.Store(&Overview{SpoolMinutes: math.Inf(1)})
}

func (d *Directory) runSubscription(ctx context.Context) {
	s := &d.subscription
	var searches sync.WaitGroup
	defer searches.Wait()
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		request, areas := s.buildRequest(time.Now())
		d.startSearches(ctx, &searches)
		if request.NeedsOverview || len(request.NewCameras)+len(areas) > 0 {
			response, err := callOrAnswer(ctx, d.calls.follow, d.answerFollow, request)
			if err != nil {
				return
			}
			if err := s.applyResponse(&request, areas, &response, d.getClusterTime()); err != nil {
				d.config.Logger.Error("ignored a part of an index node's response", "error", err)
			}
		}
		s.notifyViews()
		answeredAt := time.Now()
		select {
		case <-ticker.C:
		case <-s.wake:
		case <-ctx.Done():
		}
		if wait.Sleep(ctx, minCallInterval-time.Since(answeredAt)) != nil {
			return
		}
	}
}

func (s *subscription) isLoading(camera media.CameraID) bool {
	return s.cameras[camera] == nil || s.cameras[camera].changedAt == 0
}

func (s *subscription) notifyViews() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.updated)
	s.updated = make(chan struct{})
}

// buildRequest starts a round. It follows what the views show now, and forgets the rest. areas is indexed like request.Areas.
func (s *subscription) buildRequest(now time.Time) (request followRequest, areas []*followedArea) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.round++
	for view := range s.views {
		view.markUsed(s)
	}
	request = followRequest{
		Identity: s.identity, UnitCursor: s.unitCursor, CameraCursor: s.cameraCursor, NeedsOverview: now.Sub(s.describedAt) >= descriptionInterval,
	}
	for id, camera := range s.cameras {
		switch {
		case camera.usedAt != s.round:
			delete(s.cameras, id)
		case camera.changedAt == 0:
			request.NewCameras = append(request.NewCameras, id)
		case request.NeedsOverview:
			request.Cameras = append(request.Cameras, id)
		}
	}
	if request.NeedsOverview {
		s.describedAt = now
	}
	for key, area := range s.areas {
		if area.usedAt != s.round {
			delete(s.areas, key)
		} else if area.cells == nil || now.Sub(area.fetchedAt) >= cellInterval {
			request.Areas, areas, area.fetchedAt = append(request.Areas, area.request), append(areas, area), now
		}
	}
	return request, areas
}

func (s *subscription) applyResponse(request *followRequest, areas []*followedArea, response *followResponse, now media.Timestamp) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.appliedRound = s.round; response.IsPartial != s.isPartial {
		s.setPartial(response.IsPartial)
	}
	if response.Identity != s.identity {
		s.identity, s.cameraCursor = response.Identity, 0
	}
	if s.unitCursor = response.Version; response.Overview != nil {
		s.cameraCursor = response.Version
		s.storeOverview(response.Overview)
	}
	for _, id := range slices.Concat(request.NewCameras, request.Cameras) {
		camera := s.cameras[id]
		if next := response.Descriptions[id]; camera.changedAt == 0 || next.Text != nil && !bytes.Equal(next.Text, camera.Text) {
			if next.RowDigest != camera.RowDigest {
				camera.rowChangedAt = s.round
			}
			camera.description, camera.changedAt = next, s.round
		}
	}
	for unit, parseErr := range parseUnits(response.Units) {
		if err = parseErr; err != nil {
			break
		}
		s.storeUnit(unit, now)
	}
	for position, area := range areas[:min(len(areas), len(response.Areas))] {
		s.applyArea(area, &response.Areas[position], request.Identity == response.Identity)
	}
	s.dropUnusedUnits()
	return err
}

// storeUnit keeps the later position, since the node that answers now may know less than the one before it.
func (s *subscription) storeUnit(unit client.Unit, now media.Timestamp) {
	known := s.units[unit.Camera]
	if known == nil {
		known = &followedUnit{}
		s.units[unit.Camera] = known
	}
	if known.Time > unit.Time && known.Time.Sub(now) <= shard.ConnectedTimeout {
		unit.Position, unit.Time = known.Position, known.Time
	}
	known.Unit, known.changedAt = unit, s.round
}

// storeOverview keeps the other subclusters' last reports while this node has none.
func (s *subscription) storeOverview(overview *Overview) {
	if s.isPartial {
		overview.Totals, overview.PartialFor, overview.Reports = nil, time.Since(s.partialSince), slices.Clone(s.overview.Load().Reports)
		for position := range overview.Reports {
			overview.Reports[position].IsOutdated = true
		}
	}
	s.overview.Store(overview)
}

// setPartial keeps the units on the map at their last known positions while the node has only its own.
func (s *subscription) setPartial(isPartial bool) {
	s.isPartial, s.partialSince = isPartial, time.Now()
	for _, area := range s.areas {
		if area.lastKnown = nil; isPartial {
			area.lastKnown = area.units
		}
		for _, unit := range area.lastKnown {
			if unit.State.IsConnected() {
				unit.State, unit.changedAt = client.CameraUnknown, s.round
			}
		}
	}
}

func (s *subscription) applyArea(area *followedArea, response *areaResponse, isContinued bool) {
	if response.Cells == nil && response.Digest == area.request.Digest && isContinued {
		return
	}
	area.request.Digest, area.cells, area.changedAt = response.Digest, response.Cells, s.round
	area.units = make([]*followedUnit, 0, len(response.IDs))
	for _, id := range response.IDs {
		if unit := s.units[id]; unit != nil {
			area.units = append(area.units, unit)
		}
	}
	for _, unit := range area.lastKnown {
		if !slices.Contains(response.IDs, unit.Camera) {
			area.units = append(area.units, unit)
		}
	}
}

func (s *subscription) dropUnusedUnits() {
	for _, area := range s.areas {
		for _, unit := range area.units {
			unit.usedAt = s.round
		}
	}
	for id, unit := range s.units {
		if unit.usedAt != s.round {
			delete(s.units, id)
		}
	}
}
