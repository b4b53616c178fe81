package store

import "example.com/fieldcam/internal/media"

// Area is a box in degrees, bounds included. West exceeds East if it crosses the antimeridian.
type Area struct {
	West  float64 `json:"west"`
	South float64 `json:"south"`
	East  float64 `json:"east"`
	North float64 `json:"north"`
}

// Fix is a recorded position.
type Fix struct {
	Camera media.CameraID  `json:"camera"`
	Time   media.Timestamp `json:"time"`
	media.Position
}

// Sighting holds the first and the last fix of one camera inside an Area.
type Sighting struct {
	First Fix `json:"first"`
	Last  Fix `json:"last"`
}

// Sightings is the result of a search by area.
type Sightings map[media.CameraID]Sighting

// Add extends the sighting of the fix's camera to include fix.
func (s Sightings) Add(fix Fix) {
	sighting, found := s[fix.Camera]
	if !found || fix.Time < sighting.First.Time {
		sighting.First = fix
	}
	if !found || fix.Time > sighting.Last.Time {
		sighting.Last = fix
	}
	s[fix.Camera] = sighting
}

// intersects reports whether a shares a point with the box between two corners.
func (a Area) intersects(southWest, northEast media.Position) bool {
	if northEast.Latitude < a.South || southWest.Latitude > a.North {
		return false
	}
	if a.West > a.East {
		return northEast.Longitude >= a.West || southWest.Longitude <= a.East
	}
	return northEast.Longitude >= a.West && southWest.Longitude <= a.East
}
