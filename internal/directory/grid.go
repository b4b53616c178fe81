package directory

import (
	"iter"
	"math"
	"slices"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
)

const (
	// cellsPerDegree makes a cell of the grid about 7 km high.
	cellsPerDegree = 16
	// maxCellsAcross limits the rows and the columns of the client.UnitCell that stand for a full area.
	maxCellsAcross = 64
	// minCellDegrees is about 100 m.
	minCellDegrees = 1.0 / 1024
	// outlierShare of the units on each side are outside the extent: one wrong GPS fix must not shrink the county to a dot.
	outlierShare = 0.01
)

var isConnectedByState = func() (result []bool) {
	for _, state := range CameraStates {
		result = append(result, state.IsConnected())
	}
	return result
}()

type cellKey struct{ row, column int32 }

// grid has the rows with a position, by cell.
type grid map[cellKey][]*row

func findCell(position media.Position) cellKey { return findCellOfSize(position, 1.0/cellsPerDegree) }

func findCellOfSize(position media.Position, degrees float64) cellKey {
	return cellKey{int32(math.Floor(position.Latitude / degrees)), int32(math.Floor(position.Longitude / degrees))}
}

// listCandidates returns lists that together have each unit of filter in area once, and as few others as it can find.
func (s *rowSet) listCandidates(area client.Area, filter groupFilter) (lists [][]*row) {
	first := findCell(media.Position{Latitude: area.South, Longitude: area.West})
	last := findCell(media.Position{Latitude: area.North, Longitude: area.East})
	cellCount := int(last.row-first.row+1) * int(last.column-first.column+1)
	if area.West > area.East {
		first.column, last.column, cellCount = math.MinInt32, math.MaxInt32, math.MaxInt
	}
	if filter != nil {
		groupUnitCount := 0
		for allowed := range filter {
			lists, groupUnitCount = append(lists, allowed.units), groupUnitCount+len(allowed.units)
		}
		if groupUnitCount < min(cellCount, len(s.grid)) {
			return lists
		}
		inCells, unitCount := s.grid.listCells(first, last, cellCount)
		if groupUnitCount < unitCount {
			return lists
		}
		return inCells
	}
	lists, _ = s.grid.listCells(first, last, cellCount)
	return lists
}

func (g grid) listCells(first, last cellKey, cellCount int) (lists [][]*row, unitCount int) {
	if cellCount > len(g) {
		for cell, units := range g {
			if first.row <= cell.row && cell.row <= last.row && first.column <= cell.column && cell.column <= last.column {
				lists, unitCount = append(lists, units), unitCount+len(units)
			}
		}
		return lists, unitCount
	}
	for cell := first; cell.row <= last.row; cell.row++ {
		for cell.column = first.column; cell.column <= last.column; cell.column++ {
			if units := g[cell]; units != nil {
				lists, unitCount = append(lists, units), unitCount+len(units)
			}
		}
	}
	return lists, unitCount
}

// listUnits yields the rows of filter in area.
func (s *rowSet) listUnits(area client.Area, filter groupFilter) iter.Seq[*row] {
	return func(yield func(*row) bool) {
		for _, units := range s.listCandidates(area, filter) {
			for _, unit := range units {
				if area.Contains(unit.Position) && filter.allows(unit.group) && !yield(unit) {
					return
				}
			}
		}
	}
}

// buildCells sums the units of area by squares. Their size is a power of two, so that they stay in place while a map is moved.
func (s *rowSet) buildCells(area client.Area, filter groupFilter) []client.UnitCell {
	width := area.East - area.West
	if width < 0 {
		width += 360
	}
	degrees := math.Exp2(math.Ceil(math.Log2(max(width/maxCellsAcross, (area.North-area.South)/maxCellsAcross, minCellDegrees))))
	const stride = maxCellsAcross + 2
	cells, first := make([]client.UnitCell, stride*stride), findCellOfSize(media.Position{Latitude: area.South, Longitude: area.West}, degrees)
	for unit := range s.listUnits(area, filter) {
		position := unit.Position
		if position.Longitude < area.West {
			position.Longitude += 360
		}
		key := findCellOfSize(position, degrees)
		cell := &cells[(key.row-first.row)*stride+key.column-first.column]
		cell.Latitude, cell.Longitude, cell.Count = cell.Latitude+position.Latitude, cell.Longitude+position.Longitude, cell.Count+1
		if isConnectedByState[unit.state] {
			cell.ConnectedCount++
		}
	}
	cells = slices.DeleteFunc(cells, func(cell client.UnitCell) bool { return cell.Count == 0 })
	for slot := range cells {
		cell := &cells[slot]
		computeMean := func(sum float64) float64 { return math.Round(sum/float64(cell.Count)*1e4) / 1e4 }
		cell.Latitude, cell.Longitude = computeMean(cell.Latitude), computeMean(cell.Longitude)
		if cell.Longitude > 180 {
			cell.Longitude -= 360
		}
	}
	return cells
}

// findExtent returns the area of the units of filter without its outliers, or nil if there is no unit.
func (s *rowSet) findExtent(filter groupFilter) *client.Area {
	var latitudes, longitudes []float64
	for unit := range s.listUnits(client.Area{West: -180, South: -90, East: 180, North: 90}, filter) {
		latitudes, longitudes = append(latitudes, unit.Position.Latitude), append(longitudes, unit.Position.Longitude)
	}
	if len(latitudes) == 0 {
		return nil
	}
	slices.Sort(latitudes)
	slices.Sort(longitudes)
	first := int(float64(len(latitudes)) * outlierShare)
	last := len(latitudes) - 1 - first
	return &client.Area{West: longitudes[first], South: latitudes[first], East: longitudes[last], North: latitudes[last]}
}
