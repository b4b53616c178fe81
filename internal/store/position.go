package store

import (
	"cmp"
	"fmt"
	"math"

	"example.com/fieldcam/internal/media"
)

// Area is a box in degrees, bounds included. West exceeds East if it crosses the antimeridian.
type Area struct {
	West  float64 `json:"west"`
	South float64 `json:"south"`
	East  float64 `json:"east"`
	North float64 `json:"north"`
	// RadiusMeters, if set, limits the box to the circle around Center.
	RadiusMeters float64        `json:"radius_m,omitempty"`
	Center       media.Position `json:"center,omitzero"`
}

const (
	metersPerDegree  = 111_195 // on a sphere with the Earth's mean radius
	radiansPerDegree = math.Pi / 180
)

// NewCircle returns the area within radiusMeters of center.
func NewCircle(center media.Position, radiusMeters float64) Area {
	halfHeight := radiusMeters / metersPerDegree
	area := Area{
		West:         -180,
		South:        max(center.Latitude-halfHeight, -90),
		East:         180,
		North:        min(center.Latitude+halfHeight, 90),
		RadiusMeters: radiusMeters,
		Center:       center,
	}
	if halfWidth := halfHeight / math.Cos(max(-area.South, area.North)*radiansPerDegree); halfWidth < 180 {
		area.West, area.East = math.Remainder(center.Longitude-halfWidth, 360), math.Remainder(center.Longitude+halfWidth, 360)
	}
	return area
}

func (a Area) contains(position media.Position) bool {
	return a.intersects(position, position) && a.MeasureDistance(position) <= a.RadiusMeters
}

// MeasureDistance returns the meters from the center of a circle to position. It is 0 for a box.
func (a Area) MeasureDistance(position media.Position) float64 {
	if a.RadiusMeters == 0 {
		return 0
	}
	return computeDistance(a.Center, position)
}

// boundDistance returns a lower bound of MeasureDistance over the box between two corners.
func (a Area) boundDistance(southWest, northEast media.Position) float64 {
	halfHeight, halfWidth := (northEast.Latitude-southWest.Latitude)/2, (northEast.Longitude-southWest.Longitude)/2
	middle := media.Position{Latitude: southWest.Latitude + halfHeight, Longitude: southWest.Longitude + halfWidth}
	return max(a.MeasureDistance(middle)-math.Hypot(halfHeight, halfWidth)*metersPerDegree, 0)
}

// computeDistance returns the great-circle distance in meters.
func computeDistance(a, b media.Position) float64 {
	computeHaversine := func(degrees float64) float64 { return math.Pow(math.Sin(degrees*radiansPerDegree/2), 2) }
	cosineProduct := math.Cos(a.Latitude*radiansPerDegree) * math.Cos(b.Latitude*radiansPerDegree)
	haversine := computeHaversine(a.Latitude-b.Latitude) + cosineProduct*computeHaversine(a.Longitude-b.Longitude)
	return 2 * math.Asin(math.Sqrt(min(haversine, 1))) / radiansPerDegree * metersPerDegree
}

func (a Area) String() string {
	if a.RadiusMeters != 0 {
		return fmt.Sprintf("within %.0f m of %.6f, %.6f", a.RadiusMeters, a.Center.Latitude, a.Center.Longitude)
	}
	return fmt.Sprintf("bbox %.6f,%.6f,%.6f,%.6f", a.West, a.South, a.East, a.North)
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
	// Closest is a fix with the least distance to the center of a circle. It is zero for a box.
	Closest Fix `json:"closest,omitzero"`
}

// Sightings is the result of a search by area.
type Sightings map[media.CameraID]Sighting

// Add extends the sighting of the fix's camera to include fix, if that is inside area, and reports whether it is.
func (s Sightings) Add(area Area, fix Fix) bool {
	if !area.contains(fix.Position) {
		return false
	}
	sighting, found := s[fix.Camera]
	if area.RadiusMeters != 0 {
		byDistance := cmp.Compare(area.MeasureDistance(fix.Position), area.MeasureDistance(sighting.Closest.Position))
		if !found || cmp.Or(byDistance, cmp.Compare(fix.Time, sighting.Closest.Time)) < 0 {
			sighting.Closest = fix
		}
	}
	if !found || fix.Time < sighting.First.Time {
		sighting.First = fix
	}
	if !found || fix.Time > sighting.Last.Time {
		sighting.Last = fix
	}
	s[fix.Camera] = sighting
	return true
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
