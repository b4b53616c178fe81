package recording

import (
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/store"
)

// Item is one element of a replay: a gap if Gap is not nil, otherwise a frame.
type Item struct {
	Frame media.Frame
	Gap   *footage.Interval
	// GapTrack is the track that Gap describes.
	GapTrack media.Track
}

// Area is a latitude and longitude box.
type Area = store.Area

// Fix is a recorded position.
type Fix = store.Fix

// Sighting summarizes one camera's fixes inside an Area.
type Sighting = store.Sighting
