package directory

import (
	"maps"
	"slices"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
)

// Cameras have gone offline together if their last contacts are within outageWindow, and they are at least minOutageCount and
// 1/outageShareDivisor of the cameras that were connected, in their group or in the fleet. See journal/cameras-offline-alarm.md.
const (
	outageWindow       = time.Minute
	minOutageCount     = 10
	outageShareDivisor = 10
	// outageDelay exceeds a takeover, and the time in which cameras return to a cluster that has restarted.
	outageDelay = 10 * time.Second
	// outageLifetime is how long after its last contact a camera counts.
	outageLifetime = 15 * time.Minute
	// The search for outages repeats after outageInterval, and as long again for each camerasPerInterval that it covers.
	outageInterval     = time.Second
	camerasPerInterval = 10_000
)

// unknownState is that of a new row, whose first summary is therefore a change.
var unknownState = uint8(findStateIndex(client.CameraUnknown))

// connections follows the cameras of a rowSet that connect or go offline.
type connections struct {
	changed map[media.CameraID]struct{}
	// offlineAt has the time at which this node saw each camera go offline, until findOutages finds it older than outageLifetime.
	offlineAt map[media.CameraID]time.Time
	// outages is immutable, and was found at checkedAt.
	outages   map[string]int
	checkedAt time.Time
}

// applyState must follow each change of a row's state.
func (c *connections) applyState(camera media.CameraID, previous, next client.CameraState) {
	if previous.IsConnected() == next.IsConnected() && (previous == client.CameraOffline) == (next == client.CameraOffline) {
		return
	}
	if c.changed[camera] = struct{}{}; next == client.CameraOffline {
		c.offlineAt[camera] = time.Now()
	} else {
		delete(c.offlineAt, camera)
	}
}

// TakeConnectionChanges returns the cameras that have connected or gone offline since the last call, on an index node.
func (d *Directory) TakeConnectionChanges() (cameras []media.CameraID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.rows != nil {
		cameras, d.rows.connections.changed = slices.Collect(maps.Keys(d.rows.connections.changed)), map[media.CameraID]struct{}{}
	}
	return cameras
}

// GetConnection returns the state of a camera on an index node, and its last contact.
func (d *Directory) GetConnection(camera media.CameraID) (client.CameraState, media.Timestamp) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if d.rows == nil || d.rows.rows[camera] == nil {
		return client.CameraUnknown, 0
	}
	return d.rows.rows[camera].GetState(), d.rows.rows[camera].LastContact
}

// IsComplete reports whether a camera that this node finds offline is so for the whole cluster, and GetConnection knows every camera.
func (d *Directory) IsComplete() bool {
	d.mutex.RLock()
	hasRows := d.rows != nil
	d.mutex.RUnlock()
	return hasRows && !d.IsPartial() && d.conditions.Load().hasQuorum && d.parts.IsMerged()
}

// updateOutages needs the write lock. A node without a quorum cannot tell the cameras' outage from its own.
func (s *rowSet) updateOutages(hasQuorum bool, localNow time.Time, now media.Timestamp) {
	c := &s.connections
	if !hasQuorum {
		for camera := range c.offlineAt {
			c.offlineAt[camera] = localNow
		}
	}
	if localNow.Sub(c.checkedAt) >= outageInterval*time.Duration(1+len(c.offlineAt)/camerasPerInterval) {
		c.outages, c.checkedAt = s.findOutages(localNow, now), localNow
	}
}

// findOutages returns, by group, the number of cameras that have gone offline together and have not returned.
func (s *rowSet) findOutages(localNow time.Time, now media.Timestamp) map[string]int {
	var offline []*row
	for camera, offlineAt := range s.connections.offlineAt {
		if known := s.rows[camera]; known == nil || known.GetState() != client.CameraOffline ||
			now.Sub(known.LastContact) > outageLifetime || known.camera.GetCallerLink() != nil {
			delete(s.connections.offlineAt, camera)
		} else if localNow.Sub(offlineAt) >= outageDelay {
			offline = append(offline, known)
		}
	}
	if len(offline) < minOutageCount {
		return nil
	}
	slices.SortFunc(offline, func(a, b *row) int { return int(a.LastContact - b.LastContact) })
	counts, byGroup := map[string]int{}, map[*group][]*row{}
	for _, known := range offline {
		byGroup[known.group] = append(byGroup[known.group], known)
	}
	for _, known := range findLargestOutage(offline, s.sumTotals(nil)) {
		counts[known.group.name]++
	}
	for affected, rows := range byGroup {
		if count := len(findLargestOutage(rows, affected.totals)); count > counts[affected.name] {
			counts[affected.name] = count
		}
	}
	return counts
}

// findLargestOutage returns the longest run of offline, which is sorted by last contact, that is an outage among the cameras of totals.
func findLargestOutage(offline []*row, totals Totals) (largest []*row) {
	connectedCount := 0
	for index, state := range CameraStates {
		if state.IsConnected() {
			connectedCount += totals.CountByState[index]
		}
	}
	first := 0
	for last, known := range offline {
		for known.LastContact.Sub(offline[first].LastContact) > outageWindow {
			first++
		}
		// Those that went offline later were still connected then.
		if count := last + 1 - first; count >= max(len(largest), minOutageCount) && count*outageShareDivisor >= connectedCount+len(offline)-first {
			largest = offline[first : last+1]
		}
	}
	return largest
}
