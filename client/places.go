package client

// MapSettings says which of the operator's map servers a node uses.
type MapSettings struct {
	HasTiles    bool `json:"has_tiles"`
	HasGeocoder bool `json:"has_geocoder"`
	// Attribution is the credit that the map's data requires.
	Attribution string `json:"attribution"`
}

// Place is a match of an address search.
type Place struct {
	Name      string  `json:"name"`
	Latitude  float64 `json:"latitude"`
	Longitude float64 `json:"longitude"`
}

// PlaceList holds the matches of an address search, the best first.
type PlaceList struct {
	Places []Place `json:"places"`
}
