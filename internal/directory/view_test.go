package directory

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

var (
	depotArea = client.Area{West: -94.7, South: 39, East: -94.5, North: 39.2}
	farAway   = media.Position{Latitude: 45, Longitude: -90}
)

func TestConsoleGetsOnlyTheChangesOfWhatItShows(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 5)
	owner, node := f.nodes[3], f.nodes[4]
	f.addCameras("patrol", formatNames("Unit", 5)...)
	for camera, position := range []media.Position{depot, depot, farAway, farAway} {
		f.connectCamera(owner, media.CameraID(camera+1), position)
	}
	console := openConsole(t, node, client.CameraView{Cameras: []media.CameraID{4, 99}, Area: &depotArea, List: &client.CameraSearch{Limit: 2}}, allGroups)
	console.waitUntil("the view is complete", func() bool { return console.isComplete })
	assert.Equal(t, []media.CameraID{1, 2, 4}, slices.Sorted(maps.Keys(console.cameras)))
	assert.Equal(t, client.CameraPage{Search: client.CameraSearch{Limit: 2}, IDs: []media.CameraID{1, 2}, MatchCount: 5, TotalCount: 5}, console.page)
	console.waitUntil("both units are live", func() bool {
		return console.units[1].State == client.CameraLive && console.units[2].State == client.CameraLive && !console.isPartial
	})

	console.unitCount = 0
	owner.moveCamera(2, farAway)
	owner.moveCamera(3, depot)
	owner.moveCamera(4, farAway)
	console.waitForUnits(1, 3)
	assert.Equal(t, 1, console.unitCount)
	assert.Equal(t, "Unit 3", console.units[3].Name)
	assert.Equal(t, depot, console.units[3].Position)

	f.editRecord(1, func(edited *record.Record) { edited.Revoked = true })
	console.waitUntil("the revocation shows", func() bool {
		return console.cameras[1].State == client.CameraRevoked && console.units[1].State == client.CameraRevoked
	})
	f.addCameras("fire", "Engine 1")
	console.waitUntil("the new camera is listed", func() bool { return slices.Equal(console.page.IDs, []media.CameraID{6, 1}) })
	assert.Equal(t, []media.CameraID{1, 4, 6}, slices.Sorted(maps.Keys(console.cameras)))
	assert.Equal(t, []string{"fire", "patrol"}, console.groups)

	console.view.SetRequest(client.CameraView{}, allGroups)
	console.waitUntil("the console and its node hold nothing", func() bool {
		node.subscription.mutex.RLock()
		defer node.subscription.mutex.RUnlock()
		s := &node.subscription
		return len(console.cameras)+len(console.units)+len(s.cameras)+len(s.units)+len(s.areas)+len(s.searches) == 0
	})
}

func TestRowOfTheListIsSentForChangesThatItShows(t *testing.T) {
	camera := client.Camera{ID: 16, State: client.CameraLive, LastContact: 1e6, BacklogBytes: 100, Position: &depot, PositionTime: 1}
	for name, test := range map[string]struct {
		change    func(*client.Camera)
		isChanged bool
	}{
		"next report": {func(c *client.Camera) {
			c.LastContact, c.LastVideo, c.BacklogBytes, c.Position, c.PositionTime = 2e6, 2e6, 200, &farAway, 2
		}, false},
		"later contact": {func(c *client.Camera) { c.LastContact = 11e6 }, true},
		"backlog":       {func(c *client.Camera) { c.BacklogBytes = 3e6 }, true},
		"state":         {func(c *client.Camera) { c.State = client.CameraWeakLink }, true},
		"error":         {func(c *client.Camera) { c.SourceError = "timeout" }, true},
	} {
		changed := camera
		test.change(&changed)
		assert.Equal(t, test.isChanged, encodeDescription(camera).RowDigest != encodeDescription(changed).RowDigest, name)
	}
}

func TestConsoleGetsNoCameraOutsideItsGroups(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 4)
	f.addCameras("patrol", "Unit 1", "Unit 2")
	f.addCameras("narcotics", "Van 3")
	for camera := range media.CameraID(3) {
		f.connectCamera(f.nodes[0], camera+1, depot)
	}
	view := client.CameraView{Cameras: []media.CameraID{1, 3}, Area: &depotArea, List: &client.CameraSearch{Limit: 10}}
	openConsole(t, f.nodes[3], view, allGroups).waitForUnits(1, 2, 3)
	console := openConsole(t, f.nodes[3], view, auth.Grant{Groups: []string{"patrol"}})
	console.waitUntil("the view is complete", func() bool { return console.isComplete })
	console.waitForUnits(1, 2)
	assert.Equal(t, []media.CameraID{1, 2}, slices.Sorted(maps.Keys(console.cameras)))
	assert.Equal(t, 2, console.page.TotalCount)
	assert.Equal(t, []string{"patrol"}, console.groups)

	_, err := f.fleet.UpdateCamera(t.Context(), 1, "", "narcotics", allGroups)
	require.NoError(t, err)
	console.waitUntil("the next update", func() bool { return true })
	assert.NotContains(t, console.cameras, media.CameraID(1))
	assert.NotContains(t, console.units, media.CameraID(1))
	_, err = f.fleet.UpdateCamera(t.Context(), 3, "Unit 3", "patrol", allGroups)
	require.NoError(t, err)
	console.waitUntil("the moved camera shows", func() bool { return console.units[3].Name == "Unit 3" && console.cameras[3].Name == "Unit 3" })
}

func TestFullAreaIsSentAsCells(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 4)
	const unitCount = client.MaxViewUnitCount + 1
	f.addCameras("patrol", formatNames("Unit", unitCount)...)
	for camera := range media.CameraID(unitCount) {
		f.nodes[0].moveCamera(camera+1, depot)
	}
	console := openConsole(t, f.nodes[3], client.CameraView{Area: &depotArea}, allGroups)
	expected := []client.UnitCell{{Latitude: depot.Latitude, Longitude: depot.Longitude, Count: unitCount, ConnectedCount: unitCount}}
	console.waitUntil("a cell stands for all units", func() bool { return slices.Equal(expected, console.cells) })
	assert.Empty(t, console.units)
	f.nodes[0].moveCamera(1, farAway)
	console.waitUntil("the units are sent", func() bool { return len(console.units) == client.MaxViewUnitCount })
	assert.Empty(t, console.cells)
}

func TestConsoleFollowsThroughTheLossOfIndexNodes(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 5)
	owner, node := f.nodes[3], f.nodes[4]
	f.addCameras("patrol", "remote", "local", "late")
	// The console's node keeps the position from when it was the owner.
	node.putStatus(Status{Camera: 1, LastContact: 5e6, Position: depot, PositionTime: 5e6})
	f.connectCamera(owner, 1, depot)
	f.connectCamera(node, 2, depot)
	console := openConsole(t, node, client.CameraView{Cameras: []media.CameraID{1}, Area: &depotArea}, allGroups)
	console.waitForUnits(1, 2)

	for remaining := range 3 {
		cutLinks(node, slices.Delete(slices.Clone(f.nodes[:3]), remaining, remaining+1)...)
		moved := media.Position{Latitude: depot.Latitude, Longitude: depot.Longitude, Speed: float64(remaining)}
		owner.moveCamera(1, moved)
		console.waitUntil("the unit has moved", func() bool { return console.units[1].Position == moved && !console.isPartial })
	}

	cutLinks(node, f.nodes[:4]...)
	f.connectCamera(node, 3, depot)
	console.waitUntil("the node serves what it knows", func() bool {
		return console.isPartial && console.units[3].State == client.CameraLive && console.cameras[1].State == client.CameraUnknown
	})
	assert.Equal(t, client.CameraUnknown, console.units[1].State)
	assert.InDelta(t, 2, console.units[1].Position.Speed, 0)
	assert.Equal(t, client.CameraLive, console.units[2].State)
	summary, err := node.SummarizeFleet(t.Context(), allGroups.Groups)
	require.NoError(t, err)
	assert.True(t, summary.IsPartial)
	require.Eventually(t, func() bool { return node.GetOverview().PartialFor > 0 && node.GetOverview().Totals == nil }, testTimeout, pollInterval)

	owner.moveCamera(1, farAway)
	for _, other := range f.nodes {
		other.mesh.SetCutNodes()
	}
	console.waitForUnits(2, 3)
	assert.False(t, console.isPartial)
}

func FuzzParseUnits(f *testing.F) {
	f.Add(append(depot.Append(make([]byte, 4)), make([]byte, 9)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		for unit, err := range parseUnits(data) {
			if err == nil {
				require.Contains(t, CameraStates, unit.State)
			}
		}
	})
}
