package directory

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
)

func listIDs(rows []*row) []media.CameraID {
	ids := []media.CameraID{}
	for _, listed := range rows {
		ids = append(ids, listed.camera.ID)
	}
	return ids
}

func TestSearchIgnoresCaseAccentsAndPunctuationAndPutsWholeNumbersFirst(t *testing.T) {
	f := newFixture(t, 1)
	f.addCameras("patrol", "Unit-214", "Unit 30", "Unit 4")
	f.addCameras("fire", "Engine 1214", "Cañón drone")
	for words, expected := range map[string][]media.CameraID{
		"214": {1, 4}, "UNIT214": {1}, "#214  fire": {4}, "canon": {5}, "patrol": {3, 2, 1}, "(boat": {}, "": {5, 4, 3, 2, 1},
	} {
		page := f.nodes[0].answerSearch(searchRequest{client.CameraSearch{Words: words, Limit: 10}, allGroups.Groups}).Page
		assert.Equal(t, expected, page.IDs, words)
	}
	page := f.nodes[0].answerSearch(searchRequest{client.CameraSearch{Words: "214", Offset: 1, Limit: 1}, allGroups.Groups}).Page
	assert.Equal(t, []media.CameraID{4}, page.IDs)
	assert.Equal(t, 2, page.MatchCount)
}

// The positions are around the antimeridian.
func TestIndexesAgreeWithAScanAfterAnyChanges(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	drawPosition := func() media.Position {
		return media.Position{Latitude: random.Float64() - 0.5, Longitude: math.Mod(359.5+random.Float64(), 360) - 180}
	}
	rows, cameras := newRowSet(), map[media.CameraID]*fleet.Camera{}
	for step := range 5000 {
		id := media.CameraID(1 + random.IntN(200))
		if cameras[id] == nil || random.IntN(10) == 0 {
			cameras[id] = &fleet.Camera{ID: id, Group: fmt.Sprint(random.IntN(5))}
		}
		next := Summary{state: uint8(random.IntN(len(CameraStates))), BacklogBytes: random.Int64N(3) * random.Int64N(1e9), IsSpoolFull: random.IntN(2) == 0}
		if random.IntN(5) > 0 {
			next.Position, next.PositionTime = drawPosition(), media.Timestamp(step+1)
		}
		if rows.putRow(cameras[id], next); random.IntN(10) == 0 {
			rows.removeRow(id)
			delete(cameras, id)
		}
		if step%10 != 0 {
			continue
		}
		first, second := drawPosition(), drawPosition()
		area := client.Area{West: first.Longitude, South: min(first.Latitude, second.Latitude), East: second.Longitude, North: max(first.Latitude, second.Latitude)}
		rows.sortRows(slices.SortedFunc(maps.Values(cameras), func(a, b *fleet.Camera) int { return cmp.Compare(a.ID, b.ID) }))
		compareWithScan(t, rows, area, [][]string{{"*"}, {"1"}, {"0", "2", "3", "absent"}, {}}[random.IntN(4)], id)
	}
}

func compareWithScan(t *testing.T, rows *rowSet, area client.Area, groups []string, origin media.CameraID) {
	var totals Totals
	allowed := slices.DeleteFunc(slices.Clone(rows.sorted), func(other *row) bool {
		return !slices.Contains(groups, "*") && !slices.Contains(groups, other.camera.Group)
	})
	for _, other := range allowed {
		totals.addSummary(&other.Summary, 1)
	}
	filter := rows.buildGroupFilter(groups)
	require.Equal(t, totals, rows.sumTotals(filter))

	units := slices.DeleteFunc(slices.Clone(allowed), func(other *row) bool { return other.PositionTime == 0 })
	inside := slices.DeleteFunc(slices.Clone(units), func(other *row) bool { return !area.Contains(other.Position) })
	require.ElementsMatch(t, listIDs(inside), listIDs(slices.Collect(rows.listUnits(area, filter))))
	unitCount := 0
	for _, cell := range rows.buildCells(area, filter) {
		unitCount += cell.Count
	}
	require.Equal(t, len(inside), unitCount)

	if center := rows.rows[origin]; slices.Contains(units, center) {
		slices.SortStableFunc(units, func(a, b *row) int {
			return cmp.Compare(center.Position.DistanceTo(a.Position), center.Position.DistanceTo(b.Position))
		})
		page := rows.searchRows(client.CameraSearch{Near: origin, Offset: 2, Limit: 5}, filter)
		require.Equal(t, listIDs(units[min(2, len(units)):min(7, len(units))]), page.IDs)
	}

	allowed = slices.DeleteFunc(allowed, func(other *row) bool { return other.BacklogBytes == 0 })
	slices.SortStableFunc(allowed, func(a, b *row) int { return cmp.Compare(b.BacklogBytes, a.BacklogBytes) })
	require.Equal(t, listIDs(allowed[:min(10, len(allowed))]), listIDs(rows.listLargestBacklogs(filter, 10)))
}

func TestExtentLeavesOutAWrongFix(t *testing.T) {
	rows := newRowSet()
	assert.Nil(t, rows.findExtent(nil))
	for id := range media.CameraID(100) {
		rows.putRow(&fleet.Camera{ID: id}, Summary{Position: []media.Position{{}, depot}[min(id, 1)], PositionTime: 1})
	}
	assert.Equal(t, &client.Area{West: depot.Longitude, South: depot.Latitude, East: depot.Longitude, North: depot.Latitude}, rows.findExtent(nil))
}
