package directory

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/ingest/shard"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/upload"
)

const (
	// partialRowsLifetime is how long a node that is no index node keeps a rowSet after its last use.
	partialRowsLifetime = 30 * time.Second
	// sweepSize is the number of cameras that each tick checks for the inputs that report no change.
	sweepSize = 500
)

// changeSet collects the cameras that have changed in the control state. It is safe for concurrent use.
type changeSet struct {
	mutex sync.Mutex // A leaf lock.
	// cameras is nil while the node has no rowSet.
	cameras          map[media.CameraID]struct{}
	hasPolicyChanged bool
	// registryRevision includes every change of the registry so far. changeRevision is that of the last one since the start, or 0.
	registryRevision, changeRevision control.Revision
}

func (c *changeSet) addCamera(camera media.CameraID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cameras != nil {
		c.cameras[camera] = struct{}{}
	}
}

// takeChanges empties the set. It collects from then on if isCollecting is set.
func (c *changeSet) takeChanges(isCollecting bool) (cameras map[media.CameraID]struct{}, hasPolicyChanged bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cameras, hasPolicyChanged = c.cameras, c.hasPolicyChanged
	if c.cameras, c.hasPolicyChanged = nil, false; isCollecting {
		c.cameras = map[media.CameraID]struct{}{}
	}
	return cameras, hasPolicyChanged
}

func (c *changeSet) getRevisions() (registryRevision, changeRevision control.Revision) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.registryRevision, c.changeRevision
}

// watchControlState must be called after the registry and the ownership records have their watchers, which then run first.
func (d *Directory) watchControlState() (stop func()) {
	addCameras := func(prefix string, update control.Update) {
		for _, changed := range update.Entries {
			if id, err := strconv.ParseUint(strings.TrimPrefix(changed.Key, prefix), 10, 32); err == nil {
				d.changes.addCamera(media.CameraID(id))
			}
		}
	}
	notePolicyChange := func(control.Update) {
		d.changes.mutex.Lock()
		defer d.changes.mutex.Unlock()
		d.changes.hasPolicyChanged = true
	}
	isFirstUpdate := true
	stops := []func(){
		d.config.Store.Watch(fleet.CameraKeyPrefix, func(update control.Update) {
			addCameras(fleet.CameraKeyPrefix, update)
			d.changes.mutex.Lock()
			defer d.changes.mutex.Unlock()
			if d.changes.registryRevision = update.Revision; !isFirstUpdate {
				d.changes.changeRevision = update.Revision
			}
			isFirstUpdate = false
		}),
		d.config.Store.Watch(record.KeyPrefix, func(update control.Update) {
			for _, changed := range update.Entries {
				if camera, err := record.ParseKey(changed.Key); err == nil {
					d.changes.addCamera(camera)
				}
			}
		}),
		d.config.Store.Watch(upload.GroupKeyPrefix, notePolicyChange),
		d.config.Store.Watch(upload.CameraKeyPrefix, notePolicyChange),
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

// maintainRows applies the changes since the last tick.
func (d *Directory) maintainRows() {
	isIndexNode, hasQuorum, now := d.config.Index.IsIndexNode(), d.config.HasQuorum(), d.getClusterTime()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.table.updateHeardProcesses(now)
	d.setConditions(d.buildConditions(isIndexNode, hasQuorum))
	d.applyStatusChanges()
	if !isIndexNode && time.Since(d.rowsUsedAt) > partialRowsLifetime {
		d.rows = nil
		d.changes.takeChanges(false)
		return
	}
	d.refreshRows()
	d.sweepRows()
	d.rows.updateOutages(hasQuorum, time.Now(), now)
}

func (d *Directory) buildConditions(isIndexNode, hasQuorum bool) *conditions {
	next, peers := &conditions{hasQuorum: hasQuorum}, d.config.Mesh.Peers()
	nodes, self := d.config.Nodes.List(), d.config.Mesh.Self().Node
	next.isCutOff = !hasQuorum && len(nodes) > index.NodeCount &&
		!slices.ContainsFunc(d.config.Index.ListIndexNodes(), func(node mesh.NodeID) bool { return node != self && d.config.Mesh.IsReachable(node) })
	// A node that has just started has not reached the others yet.
	mayAllRun := !isIndexNode || next.isCutOff || time.Since(d.createdAt) < shard.ConnectedTimeout
	for _, node := range nodes {
		if !d.table.isHeard(node.ID) && (mayAllRun || d.config.Mesh.IsReachable(node.ID) || mesh.IsReachedByPeer(peers, node.ID)) {
			next.unheardNodes = append(next.unheardNodes, node.ID)
		}
	}
	if !hasQuorum {
		next.runningMembers = []mesh.Member{d.config.Mesh.Self()}
		for _, peer := range d.config.Mesh.ListNodeStates() {
			if peer.Reachable {
				next.runningMembers = append(next.runningMembers, peer.Member)
			}
		}
	}
	return next
}

func (d *Directory) setConditions(next *conditions) {
	previous := d.conditions.Swap(next)
	if d.rows == nil {
		return
	}
	// An index node that lags sees nodes fall silent and return. Visiting the fleet for each would keep it lagging.
	nodes := listDifferences(previous.unheardNodes, next.unheardNodes)
	for _, member := range listDifferences(previous.runningMembers, next.runningMembers) {
		nodes = append(nodes, member.Node)
	}
	if next.hasQuorum != previous.hasQuorum {
		nodes = slices.Collect(maps.Keys(d.rows.memberCameras))
	}
	for _, node := range nodes {
		for camera := range d.rows.memberCameras[node] {
			d.noteStatusChange(camera)
		}
	}
}

// listDifferences returns the elements that are in only one of a and b.
func listDifferences[Element comparable](a, b []Element) []Element {
	return slices.DeleteFunc(slices.Concat(a, b), func(element Element) bool { return slices.Contains(a, element) && slices.Contains(b, element) })
}

// refreshRows builds the rowSet, or updates its outdated rows. The caller holds the write lock.
func (d *Directory) refreshRows() {
	changed, hasPolicyChanged := d.changes.takeChanges(true)
	if d.rows == nil {
		d.rows = newRowSet()
		for _, camera := range d.config.Fleet.ListCameras() {
			d.replaceRow(camera)
		}
		return
	}
	for id := range changed {
		if camera := d.config.Fleet.GetCamera(id); camera != nil {
			d.replaceRow(camera)
		} else {
			d.rows.removeRow(id)
		}
	}
	if hasPolicyChanged {
		d.rows.version++
		d.rows.policyVersion = d.rows.version
	}
}

func (d *Directory) replaceRow(camera *fleet.Camera) {
	owned, _ := d.config.LookupRecord(camera.ID)
	d.rows.setRecord(d.rows.putRow(camera, d.summarizeCamera(camera.ID, owned)), owned)
}

// noteStatusChange is the table's onChange. The parts of one camera arrive together, and are summarized once.
func (d *Directory) noteStatusChange(camera media.CameraID) {
	if count := len(d.changedStatuses); count == 0 || d.changedStatuses[count-1] != camera {
		d.changedStatuses = append(d.changedStatuses, camera)
	}
}

// applyStatusChanges must follow each change of the table, under the same lock, while the parts are in the CPU's cache.
func (d *Directory) applyStatusChanges() {
	for _, camera := range d.changedStatuses {
		if d.rows == nil {
			break
		}
		if known := d.rows.rows[camera]; known != nil {
			d.rows.setSummary(known, d.summarizeCamera(camera, known.owned))
		}
	}
	d.changedStatuses = d.changedStatuses[:0]
}

// sweepRows finds what has no change feed: the footage of a camera with no status, and the suffix that the registry
// gives a camera whose name another has taken in a restore.
func (d *Directory) sweepRows() {
	cameras := d.config.Fleet.ListCameras()
	if d.sweepOffset >= len(cameras) {
		d.sweepOffset = 0
	}
	for _, camera := range cameras[d.sweepOffset:min(d.sweepOffset+sweepSize, len(cameras))] {
		if known := d.rows.rows[camera.ID]; known == nil || known.camera != camera ||
			known.LastContact == 0 && adjustForEndedCall(camera, d.summarizeCamera(camera.ID, known.owned)) != known.Summary {
			d.replaceRow(camera)
		}
	}
	d.sweepOffset += sweepSize
}

// readRows calls read with the current rows, which are sorted if needsOrder is set. read must not call a method of d that locks.
func (d *Directory) readRows(needsOrder bool, read func(*rowSet)) {
	d.mutex.Lock()
	d.rowsUsedAt = time.Now()
	if d.refreshRows(); needsOrder && d.rows.isUnsorted {
		d.rows.sortRows(d.config.Fleet.ListCameras())
	}
	rows := d.rows
	d.mutex.Unlock()
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	read(rows)
}

func (d *Directory) observeLocked(camera media.CameraID, owned *record.Record) (observed Observation) {
	observed.Status, observed.Exists = d.table.getStatus(camera)
	observed.IsUnknown = !observed.Status.Connected && owned != nil && slices.Contains(d.conditions.Load().unheardNodes, owned.Owner.Node)
	return observed
}

func (d *Directory) summarizeCamera(camera media.CameraID, owned *record.Record) Summary {
	observed := d.observeLocked(camera, owned)
	state, _ := d.classifyCamera(camera, &observed, owned, d.conditions.Load())
	status, agent := &observed.Status, &observed.Status.Agent
	result := Summary{
		state: uint8(findStateIndex(state)), BacklogBytes: getBacklogBytes(status), IsSpoolFull: agent.SpoolFull,
		isDeferring: isDeferring(status), overBudget: status.Connected && isOverBudget(status),
		IsConnected: status.Connected, LastContact: status.LastContact,
		spoolMinutes: math.Inf(1), Position: status.Position, PositionTime: status.PositionTime,
	}
	if owned != nil {
		result.NeedsApproval = len(owned.ProvisionalSpools)+len(owned.Withheld) > 0
	}
	if status.Connected && agent.RateLimitKbps > 0 && agent.CaptureKbps > 0 && (agent.SpoolFreeMiB > 0 || agent.SpoolFull) {
		result.spoolMinutes = float64(agent.SpoolFreeMiB) * (8 << 20) / 1000 / float64(agent.CaptureKbps) / 60
	}
	return result
}
