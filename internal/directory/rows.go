package directory

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

// version numbers the changes of one rowSet.
type version uint64

// Summary is what searches, totals and maps need of one camera.
type Summary struct {
	// state is an index of CameraStates.
	state uint8
	// IsConnected is the owner's word, which a state such as revoked overrules.
	IsConnected, IsSpoolFull bool
	// NeedsApproval means that the camera has a provisional device or withheld footage.
	NeedsApproval           bool
	isDeferring, overBudget bool
	BacklogBytes            int64
	LastContact             media.Timestamp
	// spoolMinutes is the time in which the spool of a rate-limited camera would fill with no upload, or +Inf.
	spoolMinutes float64
	// Position is valid if PositionTime is not zero.
	Position     media.Position
	PositionTime media.Timestamp
}

// GetState returns the camera's state.
func (s *Summary) GetState() client.CameraState { return CameraStates[s.state] }

// row is one registered camera in a rowSet.
type row struct {
	Summary
	camera *fleet.Camera
	group  *group
	// owned is the ownership record, or nil. It saves each change of the status a lookup.
	owned *record.Record
	// searchKey is the result of buildSearchKey.
	searchKey string
	// version is that of the last change of the camera's description, and unitVersion that of its client.Unit.
	version, unitVersion version
	// gridSlot and groupSlot are its indexes in the grid's cell and in group.units, while it has a position.
	gridSlot, groupSlot int
}

// group holds the totals and the units of one camera group.
type group struct {
	name, searchKey string
	totals          Totals
	cameraCount     int
	units           []*row
}

// Totals sums the cameras of some groups.
type Totals struct {
	// CountByState is indexed like CameraStates.
	CountByState [10]int
	// DeferredBytes is the part of BacklogBytes that is on the DeferringCount cameras that defer their uploads.
	FullSpoolCount, DeferringCount int
	BacklogBytes, DeferredBytes    int64
}

// addSummary adds a camera if sign is 1, and subtracts it if sign is -1.
func (t *Totals) addSummary(camera *Summary, sign int) {
	t.CountByState[camera.state] += sign
	t.BacklogBytes += int64(sign) * camera.BacklogBytes
	if camera.IsSpoolFull {
		t.FullSpoolCount += sign
	}
	if camera.isDeferring {
		t.DeferringCount += sign
		t.DeferredBytes += int64(sign) * camera.BacklogBytes
	}
}

func (t *Totals) addTotals(other *Totals) {
	for state, count := range other.CountByState {
		t.CountByState[state] += count
	}
	t.FullSpoolCount, t.DeferringCount = t.FullSpoolCount+other.FullSpoolCount, t.DeferringCount+other.DeferringCount
	t.BacklogBytes, t.DeferredBytes = t.BacklogBytes+other.BacklogBytes, t.DeferredBytes+other.DeferredBytes
}

// rowSet has a row for each registered camera, with the indexes that answer a console without a scan of the fleet. It does no I/O.
type rowSet struct {
	// identity tells the versions of this set from those of any other.
	identity uint64
	version  version
	// policyVersion is that of the last change of an upload policy, which may change any description.
	policyVersion version
	rows          map[media.CameraID]*row
	groups        map[string]*group
	grid          grid
	// memberCameras has the cameras whose record names each node.
	memberCameras cameraIndex[mesh.NodeID]
	// limited has the rows with a finite spoolMinutes, and overBudget those with a modem past its budget.
	limited, overBudget map[*row]struct{}
	// sorted has the rows in the order of the registry's list.
	sorted []*row
	// current is sorted without the ended calls.
	current     []*row
	isUnsorted  bool
	connections connections
}

func newRowSet() *rowSet {
	return &rowSet{
		identity: rand.Uint64(), rows: map[media.CameraID]*row{}, groups: map[string]*group{}, grid: grid{},
		memberCameras: cameraIndex[mesh.NodeID]{}, limited: map[*row]struct{}{}, overBudget: map[*row]struct{}{},
		connections: connections{changed: map[media.CameraID]struct{}{}, offlineAt: map[media.CameraID]time.Time{}},
	}
}

// putRow adds or replaces the row of camera.
func (s *rowSet) putRow(camera *fleet.Camera, next Summary) *row {
	known := s.rows[camera.ID]
	if known != nil && known.camera != camera {
		s.removeRow(camera.ID)
		known = nil
	}
	if known == nil {
		known = s.addRow(camera)
	}
	s.setSummary(known, next)
	return known
}

func (s *rowSet) setSummary(known *row, next Summary) {
	next = adjustForEndedCall(known.camera, next)
	s.version++
	known.group.totals.addSummary(&known.Summary, -1)
	known.group.totals.addSummary(&next, 1)
	if next.PositionTime != known.PositionTime || next.state != known.state {
		known.unitVersion = s.version
	}
	if next.state != known.state {
		s.connections.applyState(known.camera.ID, known.GetState(), next.GetState())
	}
	isMoved := (known.PositionTime == 0) != (next.PositionTime == 0) || findCell(known.Position) != findCell(next.Position)
	if isMoved {
		s.removeUnit(known)
	}
	if known.Summary, known.version = next, s.version; isMoved {
		s.addUnit(known)
	}
	setMembership(s.limited, known, !math.IsInf(next.spoolMinutes, 1))
	setMembership(s.overBudget, known, next.overBudget)
}

// setRecord replaces the ownership record of known. owned may be nil.
func (s *rowSet) setRecord(known *row, owned *record.Record) {
	for _, member := range listMembers(known.owned) {
		s.memberCameras.removeCamera(member.Node, known.camera.ID)
	}
	known.owned = owned
	for _, member := range listMembers(owned) {
		s.memberCameras.addCamera(member.Node, known.camera.ID)
	}
}

func listMembers(owned *record.Record) []mesh.Member {
	if owned == nil {
		return nil
	}
	return owned.ListMembers()
}

func setMembership(set map[*row]struct{}, member *row, isMember bool) {
	if isMember {
		set[member] = struct{}{}
	} else {
		delete(set, member)
	}
}

func (s *rowSet) addRow(camera *fleet.Camera) *row {
	s.version++
	if s.groups[camera.Group] == nil {
		s.groups[camera.Group] = &group{name: camera.Group, searchKey: normalizeText(camera.Group)}
	}
	added := &row{camera: camera, group: s.groups[camera.Group], searchKey: buildSearchKey(camera), unitVersion: s.version}
	added.state = unknownState
	added.group.cameraCount++
	added.group.totals.addSummary(&added.Summary, 1)
	s.rows[camera.ID], s.isUnsorted = added, true
	return added
}

func (s *rowSet) removeRow(camera media.CameraID) {
	removed := s.rows[camera]
	if removed == nil {
		return
	}
	s.removeUnit(removed)
	s.setRecord(removed, nil)
	removed.group.totals.addSummary(&removed.Summary, -1)
	if removed.group.cameraCount--; removed.group.cameraCount == 0 {
		delete(s.groups, removed.group.name)
	}
	delete(s.limited, removed)
	delete(s.overBudget, removed)
	delete(s.rows, camera)
	s.isUnsorted = true
}

func (s *rowSet) addUnit(unit *row) {
	if unit.PositionTime != 0 {
		cell := findCell(unit.Position)
		unit.gridSlot, unit.groupSlot = len(s.grid[cell]), len(unit.group.units)
		s.grid[cell], unit.group.units = append(s.grid[cell], unit), append(unit.group.units, unit)
	}
}

func (s *rowSet) removeUnit(unit *row) {
	if unit.PositionTime == 0 {
		return
	}
	cell := findCell(unit.Position)
	if s.grid[cell] = removeSlot(s.grid[cell], unit, func(other *row) *int { return &other.gridSlot }); len(s.grid[cell]) == 0 {
		delete(s.grid, cell)
	}
	unit.group.units = removeSlot(unit.group.units, unit, func(other *row) *int { return &other.groupSlot })
}

// removeSlot moves the last of rows to the slot of removed.
func removeSlot(rows []*row, removed *row, getSlot func(*row) *int) []*row {
	last := rows[len(rows)-1]
	rows[*getSlot(removed)], *getSlot(last) = last, *getSlot(removed)
	return slices.Delete(rows, len(rows)-1, len(rows))
}

func (s *rowSet) sortRows(cameras []*fleet.Camera) {
	s.sorted, s.isUnsorted = make([]*row, 0, len(cameras)), false
	for _, camera := range cameras {
		if known := s.rows[camera.ID]; known != nil {
			s.sorted = append(s.sorted, known)
		}
	}
	s.current = slices.DeleteFunc(slices.Clone(s.sorted), func(known *row) bool { return known.camera.IsEndedCall() })
}

// groupFilter is the set of the groups that a caller may see. It is nil for all groups.
type groupFilter map[*group]struct{}

func (s *rowSet) buildGroupFilter(names []string) groupFilter {
	if slices.Contains(names, auth.AllGroups) {
		return nil
	}
	filter := groupFilter{}
	for _, name := range names {
		if allowed := s.groups[name]; allowed != nil {
			filter[allowed] = struct{}{}
		}
	}
	return filter
}

func (f groupFilter) allows(candidate *group) bool {
	_, isAllowed := f[candidate]
	return f == nil || isAllowed
}

func (s *rowSet) sumTotals(filter groupFilter) (totals Totals) {
	for _, candidate := range s.groups {
		if filter.allows(candidate) {
			totals.addTotals(&candidate.totals)
		}
	}
	return totals
}
