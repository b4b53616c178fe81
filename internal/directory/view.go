package directory

import (
	"maps"
	"slices"
	"strings"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

// sentUnit is a unit that a console has.
type sentUnit struct {
	name  string
	time  media.Timestamp
	state client.CameraState
	// listing is the last View.listing that had it.
	listing uint64
}

// View computes the updates of one console. Only one goroutine may use it.
type View struct {
	directory *Directory

	// The subscription reads these under its lock.
	request  client.CameraView
	grant    auth.Grant
	sentPage *client.CameraPage

	// sentCameras has the round of each description that the console has.
	sentCameras map[media.CameraID]round
	sentUnits   map[media.CameraID]*sentUnit
	sentGroups  []string
	hasCells    bool
	// sentArea is the area whose changes up to sentRound the console has.
	sentArea  *followedArea
	sentRound round
	// listing counts the passes over the area's units.
	listing uint64
	// checkedRevision is the registry's as of which the rights and names were checked, unless isUnchecked is set.
	checkedRevision control.Revision
	isUnchecked     bool
	// isComplete is set once the console has had all of one request.
	hasRequest, isComplete bool
}

// OpenView returns a View that shows nothing. Close releases it.
func (d *Directory) OpenView() *View {
	view := &View{directory: d, sentCameras: map[media.CameraID]round{}, sentUnits: map[media.CameraID]*sentUnit{}}
	d.subscription.mutex.Lock()
	defer d.subscription.mutex.Unlock()
	d.subscription.views[view] = struct{}{}
	return view
}

// Close ends the view's part in the node's subscription.
func (v *View) Close() {
	s := &v.directory.subscription
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.views, v)
}

// SetRequest makes the view show request, which must be valid, to a caller with the rights of grant.
func (v *View) SetRequest(request client.CameraView, grant auth.Grant) {
	s := &v.directory.subscription
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if v.request, v.grant, v.isUnchecked, v.hasRequest = request, grant, true, true; request.List == nil {
		v.sentPage = nil
	}
	wait.Notify(s.wake)
}

func (v *View) findSearch(s *subscription) (searchKey, *followedSearch) {
	if v.request.List == nil {
		return searchKey{}, nil
	}
	key := searchKey{*v.request.List, strings.Join(v.grant.Groups, "\n")}
	return key, s.searches[key]
}

func (v *View) listCameras() []media.CameraID {
	if v.sentPage == nil {
		return v.request.Cameras
	}
	return slices.Concat(v.request.Cameras, v.sentPage.IDs)
}

// markUsed adds what the view shows to the current round of s, whose write lock the caller holds.
func (v *View) markUsed(s *subscription) {
	ids := v.listCameras()
	if key, search := v.findSearch(s); v.request.List != nil {
		if search == nil {
			search = &followedSearch{request: searchRequest{*v.request.List, v.grant.Groups}}
			s.searches[key] = search
		}
		if search.usedAt = s.round; search.page != nil && search.page != v.sentPage {
			ids = slices.Concat(ids, search.page.IDs)
		}
	}
	for _, id := range ids {
		if s.cameras[id] == nil {
			s.cameras[id] = &followedCamera{}
		}
		s.cameras[id].usedAt = s.round
	}
	if v.request.Area != nil {
		key := newAreaKey(*v.request.Area, v.grant.Groups)
		if s.areas[key] == nil {
			s.areas[key] = &followedArea{request: areaRequest{Area: key.area, Groups: v.grant.Groups}}
		}
		s.areas[key].usedAt = s.round
	}
}

// BuildUpdate returns what has changed since its last call, and a channel that is closed when more may have.
func (v *View) BuildUpdate() (update ViewUpdate, updated <-chan struct{}) {
	s := &v.directory.subscription
	revision, _ := v.directory.changes.getRevisions()
	needsCheck := v.isUnchecked || revision != v.checkedRevision
	v.isUnchecked, v.checkedRevision = false, revision
	if needsCheck && v.request.List != nil {
		v.addGroups(&update)
	}
	// Only the subscription's goroutine reads v.sentPage, under the write lock, so this may set it under the read lock.
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	v.addPage(s, &update)
	v.addCameras(s, &update, needsCheck)
	v.addArea(s, &update, needsCheck)
	if update.Partial = s.isPartial; !v.isComplete && v.hasRequest && v.hasWholeRequest(s) {
		v.isComplete, update.Complete = true, true
	}
	return update, s.updated
}

func (v *View) hasWholeRequest(s *subscription) bool {
	return (v.request.List == nil || v.sentPage != nil) && (v.request.Area == nil || v.sentArea != nil && v.sentArea.changedAt != 0) &&
		!slices.ContainsFunc(v.request.Cameras, s.isLoading)
}

// findAllowed returns nil for a camera that the console may not see. This node's registry decides, since the index node's may lag.
func (v *View) findAllowed(id media.CameraID) *fleet.Camera {
	if camera := v.directory.config.Fleet.GetCamera(id); camera != nil && v.grant.CoversGroup(camera.Group) {
		return camera
	}
	return nil
}

func (v *View) addGroups(update *ViewUpdate) {
	counts := v.directory.config.Fleet.CountByGroup()
	maps.DeleteFunc(counts, func(group string, _ int) bool { return !v.grant.CoversGroup(group) })
	groups := slices.AppendSeq([]string{}, maps.Keys(counts))
	if slices.Sort(groups); v.sentGroups == nil || !slices.Equal(groups, v.sentGroups) {
		v.sentGroups, update.Groups = groups, groups
	}
}

// addPage sends a new page together with the descriptions of its cameras.
func (v *View) addPage(s *subscription, update *ViewUpdate) {
	if _, search := v.findSearch(s); search != nil && search.page != nil && search.page != v.sentPage && !slices.ContainsFunc(search.page.IDs, s.isLoading) {
		v.sentPage, update.Page = search.page, search.page
	}
}

func (v *View) addCameras(s *subscription, update *ViewUpdate, needsCheck bool) {
	ids := v.listCameras()
	isByDistance := v.sentPage != nil && v.sentPage.Search.Near != 0
	for position, id := range ids {
		camera := s.cameras[id]
		if camera == nil || camera.Text == nil {
			continue
		}
		changedAt := camera.changedAt
		if position >= len(v.request.Cameras) && !isByDistance {
			changedAt = camera.rowChangedAt
		}
		if changedAt > v.sentCameras[id] && v.findAllowed(id) != nil {
			v.sentCameras[id], update.cameras = camera.changedAt, append(update.cameras, camera.Text)
		}
	}
	if !needsCheck && update.Page == nil {
		return
	}
	ids = slices.Sorted(slices.Values(ids))
	for id := range v.sentCameras {
		if _, isListed := slices.BinarySearch(ids, id); !isListed || v.findAllowed(id) == nil {
			update.RemovedCameras = append(update.RemovedCameras, id)
			delete(v.sentCameras, id)
		}
	}
}

// addArea leaves the units of the previous area on the console until those of a new one have arrived.
func (v *View) addArea(s *subscription, update *ViewUpdate, needsCheck bool) {
	area := &followedArea{}
	if v.request.Area != nil {
		if area = s.areas[newAreaKey(*v.request.Area, v.grant.Groups)]; area == nil || area.changedAt == 0 {
			return
		}
	}
	isReplaced := area != v.sentArea || area.changedAt > v.sentRound
	if isReplaced && area.cells != nil {
		update.cells, v.hasCells = area.cells, true
	} else if area.cells == nil && v.hasCells {
		update.cells, v.hasCells = []byte("[]"), false
	}
	visitsAll := isReplaced || needsCheck
	v.listing++
	for _, unit := range area.units {
		if visitsAll || unit.changedAt > v.sentRound {
			v.addUnit(unit, update)
		}
	}
	if visitsAll {
		for id, sent := range v.sentUnits {
			if sent.listing != v.listing {
				update.RemovedUnits = append(update.RemovedUnits, id)
				delete(v.sentUnits, id)
			}
		}
	}
	v.sentArea, v.sentRound = area, s.appliedRound
}

func (v *View) addUnit(unit *followedUnit, update *ViewUpdate) {
	camera := v.findAllowed(unit.Camera)
	if camera == nil {
		return
	}
	sent, changed := v.sentUnits[unit.Camera], unit.Unit
	if sent == nil {
		sent = &sentUnit{}
		v.sentUnits[unit.Camera] = sent
	}
	if sent.name != camera.Name {
		changed.Name = camera.Name
	}
	if sent.listing = v.listing; changed.Name != "" || sent.time != unit.Time || sent.state != unit.State {
		sent.name, sent.time, sent.state = camera.Name, unit.Time, unit.State
		update.Units = append(update.Units, changed)
	}
}
