package media

import "math"

// MetersPerDegree is the length of a degree of latitude, on a sphere with the Earth's mean radius.
const MetersPerDegree = 111_195

// DistanceTo returns the great-circle distance from p to other, in meters, by the haversine formula.
func (p Position) DistanceTo(other Position) float64 {
	const radiansPerDegree = math.Pi / 180
	north := math.Sin((other.Latitude - p.Latitude) * radiansPerDegree / 2)
	east := math.Sin((other.Longitude - p.Longitude) * radiansPerDegree / 2)
	haversine := north*north + east*east*math.Cos(p.Latitude*radiansPerDegree)*math.Cos(other.Latitude*radiansPerDegree)
	return 2 * math.Asin(math.Sqrt(min(haversine, 1))) / radiansPerDegree * MetersPerDegree
}
