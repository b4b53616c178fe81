package client

import (
	"context"
	"fmt"
)

// FeatureCollection is a GeoJSON (RFC 7946) collection of camera positions.
type FeatureCollection struct {
	Type     string    `json:"type"`
	Features []Feature `json:"features"`
	// Incomplete lists the cameras that may have recorded positions in the period which the result lacks.
	Incomplete []IncompleteCamera `json:"incomplete,omitempty"`
	// IncompleteCounts has the number of such cameras for each reason, in a search that names only the nearest.
	IncompleteCounts map[string]int `json:"incomplete_counts,omitempty"`
	// Partial means that the node reaches no index node, and lacks the latest positions of the other nodes' cameras.
	Partial bool `json:"partial,omitempty"`
}

// PositionExtent tells a map where the cameras are.
type PositionExtent struct {
	// Area has the latest positions except the outermost 1% on each side. It is nil if no camera has a position.
	Area *Area `json:"area,omitempty"`
}

// IncompleteCamera is a camera of which a search could not read all positions.
type IncompleteCamera struct {
	Camera CameraID `json:"camera"`
	Name   string   `json:"name"`
	// Reason is "not_uploaded" for a backlog in the period, "no_contact" if the camera has not reported since
	// the end of the period, "expired", "lost" or "unavailable".
	Reason string `json:"reason"`
}

// Feature is one position of one camera.
type Feature struct {
	Type       string            `json:"type"`
	Geometry   Point             `json:"geometry"`
	Properties FeatureProperties `json:"properties"`
}

// Point is a GeoJSON point.
type Point struct {
	Type string `json:"type"`
	// Coordinates are the longitude and the latitude, in that order.
	Coordinates [2]float64 `json:"coordinates"`
}

// FeatureProperties describe the camera and the fix of a Feature.
type FeatureProperties struct {
	Camera CameraID `json:"camera"`
	Name   string   `json:"name"`
	Group  string   `json:"group"`
	// State is set in the list of latest positions.
	State CameraState `json:"state,omitempty"`
	Time  Timestamp   `json:"time"`
	// LastKnown is set in the list of latest positions as Camera.PositionLastKnown is. The position, speed
	// and heading are then those of AgeSeconds ago.
	LastKnown  bool  `json:"last_known,omitempty"`
	AgeSeconds int64 `json:"age_s,omitempty"`
	// FirstTime is set in a search: it is the camera's first fix in the area, and Time is its last.
	FirstTime Timestamp `json:"first_time,omitzero"`
	// ClosestDistanceMeters and ClosestTime are set in a search of a circle: the closest approach to its center.
	ClosestDistanceMeters *float64  `json:"closest_distance_m,omitempty"`
	ClosestTime           Timestamp `json:"closest_time,omitzero"`
	Speed                 float64   `json:"speed_mps"`
	Heading               float64   `json:"heading_degrees"`
}

// ListPositions returns the latest position of each camera that has one.
func (c *Client) ListPositions(ctx context.Context) (FeatureCollection, error) {
	return fetchJSON[FeatureCollection](ctx, c, newQuery("/positions", nil))
}

// ListCameraPositions returns the recorded positions of one camera, in time order.
func (c *Client) ListCameraPositions(ctx context.Context, camera CameraID, period TimeRange) (FeatureCollection, error) {
	return fetchJSON[FeatureCollection](ctx, c, newQuery(formatCameraPath(camera, "/positions"), encodePeriod(period)))
}

// FindCamerasNear returns the cameras that, during period, were within radiusMeters of a point, the closest first.
func (c *Client) FindCamerasNear(ctx context.Context, latitude, longitude, radiusMeters float64, period TimeRange) (FeatureCollection, error) {
	query := encodePeriod(period)
	query.Set("latitude", fmt.Sprint(latitude))
	query.Set("longitude", fmt.Sprint(longitude))
	query.Set("radius_m", fmt.Sprint(radiusMeters))
	return fetchJSON[FeatureCollection](ctx, c, newQuery("/positions/search", query))
}
