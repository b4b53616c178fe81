package client

import (
	"encoding/json"
	"fmt"
	"strconv"
	"time"
)

// The limits of a CameraView.
const (
	MaxViewCameraCount = 1000
	MaxViewPageSize    = 200
	// MaxViewUnitCount is the most cameras of an area that are sent one by one. A fuller area is sent as cells.
	MaxViewUnitCount = 2000

	// consolePageSize is the page that the console's list requests at its top.
	consolePageSize = 40
)

// Area is a rectangle in degrees. West exceeds East if it crosses the antimeridian.
type Area struct {
	West  float64 `json:"west"`
	South float64 `json:"south"`
	East  float64 `json:"east"`
	North float64 `json:"north"`
}

// Contains reports whether position is inside a or on its border.
func (a Area) Contains(position Position) bool {
	isEastOfWest, isWestOfEast := position.Longitude >= a.West, position.Longitude <= a.East
	return a.South <= position.Latitude && position.Latitude <= a.North &&
		(isEastOfWest && isWestOfEast || a.West > a.East && (isEastOfWest || isWestOfEast))
}

// CameraView selects what a console shows. Cameras outside the caller's groups are left out.
type CameraView struct {
	// Cameras are followed wherever they are, such as those on the wall.
	Cameras []CameraID `json:"cameras,omitempty"`
	// List is a page of a search. Its cameras are followed too.
	List *CameraSearch `json:"list,omitempty"`
	// Area is the part of the map whose cameras are followed as units.
	Area *Area `json:"area,omitempty"`
}

// NewConsoleView returns the view of a console that shows the top of the camera list, area on its map, and wall.
func NewConsoleView(area Area, wall []CameraID) CameraView {
	return CameraView{Cameras: wall, List: &CameraSearch{Limit: consolePageSize}, Area: &area}
}

// CameraSearch selects a page of cameras. They are ordered by name, except that names with the whole numbers of Words come first.
type CameraSearch struct {
	// Words must each occur in the name or the group. Case, accents and punctuation are ignored.
	Words string      `json:"words,omitempty"`
	Group string      `json:"group,omitempty"`
	State CameraState `json:"state,omitempty"`
	// MinBacklogBytes selects cameras with at least this backlog.
	MinBacklogBytes int64 `json:"min_backlog_bytes,omitempty"`
	// Near selects the cameras that have a position, and orders them by their distance from this camera, if it has one.
	Near   CameraID `json:"near,omitempty"`
	Offset int      `json:"offset,omitempty"`
	Limit  int      `json:"limit"`
}

// CameraPage is the result of a CameraSearch.
type CameraPage struct {
	Search CameraSearch `json:"search"`
	IDs    []CameraID   `json:"ids"`
	// MatchCount counts the matches on all pages, and TotalCount all cameras of the caller's groups.
	MatchCount int `json:"match_count"`
	TotalCount int `json:"total_count"`
}

// Unit is a camera on the map. In JSON it is an array of its fields, with Time in Unix milliseconds:
//
//	[camera, latitude, longitude, speed_mps, heading_degrees, time, state, name]
type Unit struct {
	Camera   CameraID
	Position Position
	// Time is the capture time of Position.
	Time  Timestamp
	State CameraState
	// Name is sent when the unit enters the area or is renamed, and is otherwise empty.
	Name string
}

// MarshalJSON implements json.Marshaler.
func (u Unit) MarshalJSON() ([]byte, error) {
	text := strconv.AppendUint(append(make([]byte, 0, 96), '['), uint64(u.Camera), 10)
	for _, value := range []float64{u.Position.Latitude, u.Position.Longitude, u.Position.Speed, u.Position.Heading} {
		text = strconv.AppendFloat(append(text, ','), value, 'f', -1, 64)
	}
	text = strconv.AppendInt(append(text, ','), u.Time.Time().UnixMilli(), 10)
	text = append(append(append(text, `,"`...), u.State...), '"')
	if u.Name != "" {
		name, err := json.Marshal(u.Name)
		return append(append(append(text, ','), name...), ']'), err
	}
	return append(text, ']'), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (u *Unit) UnmarshalJSON(text []byte) error {
	var timeMs int64
	*u = Unit{}
	position := &u.Position
	fields := []any{&u.Camera, &position.Latitude, &position.Longitude, &position.Speed, &position.Heading, &timeMs, &u.State, &u.Name}
	if err := json.Unmarshal(text, &fields); err != nil {
		return fmt.Errorf("parse unit: %w", err)
	}
	u.Time = NewTimestamp(time.UnixMilli(timeMs))
	return nil
}

// UnitCell stands for the cameras in one small square of the map. In JSON it is an array of its fields.
type UnitCell struct {
	// Latitude and Longitude are the mean of their positions.
	Latitude, Longitude   float64
	Count, ConnectedCount int
}

// MarshalJSON implements json.Marshaler.
func (c UnitCell) MarshalJSON() ([]byte, error) {
	return json.Marshal([4]float64{c.Latitude, c.Longitude, float64(c.Count), float64(c.ConnectedCount)})
}

// UnmarshalJSON implements json.Unmarshaler.
func (c *UnitCell) UnmarshalJSON(text []byte) error {
	return json.Unmarshal(text, &[]any{&c.Latitude, &c.Longitude, &c.Count, &c.ConnectedCount})
}

// CameraViewUpdate is one message of a view's stream. It has only what changed. One without changes is a heartbeat.
type CameraViewUpdate struct {
	// Cameras are those of CameraView.Cameras and of the page that are new or have changed.
	Cameras []Camera `json:"cameras,omitempty"`
	// RemovedCameras have left the view or the caller's groups, or were deleted.
	RemovedCameras []CameraID `json:"removed_cameras,omitempty"`
	// SharedCameras, unless nil, replaces the list of those of CameraView.Cameras that a share link shows. That starts empty.
	SharedCameras []CameraID `json:"shared_cameras,omitzero"`
	// Page replaces the previous page.
	Page *CameraPage `json:"page,omitempty"`
	// Groups, unless nil, replaces the names of the caller's groups. It is sent for a view with a List.
	Groups []string `json:"groups,omitzero"`
	// Units have entered the area or changed, and RemovedUnits have left it.
	Units        []Unit     `json:"units,omitempty"`
	RemovedUnits []CameraID `json:"removed_units,omitempty"`
	// Cells, unless nil, replaces the previous cells. It is empty while the area has at most MaxViewUnitCount cameras.
	Cells []UnitCell `json:"cells,omitzero"`
	// Complete is set once, in the update with which the console has all that its view selects.
	Complete bool `json:"complete,omitempty"`
	// Partial is set in every update while the node reaches no index node. Only its own cameras are then current.
	Partial bool `json:"partial,omitempty"`
	// NoQuorum is set in every update while the node has no quorum.
	NoQuorum bool `json:"no_quorum,omitempty"`
}
